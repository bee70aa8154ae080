"""Checks each `Submit` stream as a whole. `answers.py` checks the truth of each of its results."""

from .payments import Json, get_shard
from .record import FINAL_STATUSES, Record, Report


def check_streams(record: Record, report: Report) -> None:
    for stream in record.events["stream"]:
        check_stream_results(stream, len(record.blocks), report)
        report.statistics[f"streams_{stream['code'].lower()}"] += 1
        report.statistics["stream_results"] += len(stream["results"])
        if not stream["is_ordered"]:
            continue
        is_overtaken = any(result["status"] == "superseded" for result in stream["results"])
        report.require(not is_overtaken, "stream_order", stream["sent_ms"], stream["results"])
        report.statistics["streams_order_checked"] += 1


def check_stream_results(stream: Json, shard_count: int, report: Report) -> None:
    """Requires one result per payment: a refusal, or final at the requested wait level."""
    senders, context = stream["senders"], f"stream from {stream['sent_ms']}:"
    indices = sorted(result["index"] for result in stream["results"])
    expected = [i for i in range(len(senders)) if stream["code"] == "OK" or i in indices]
    if not report.require(indices == expected, "stream_results", context, indices, expected):
        return
    for result in stream["results"]:
        status = result["status"]
        if (sender := senders[result["index"]]) is None:
            is_valid = (status, result["reason"]) == ("refused", "malformed")
        elif status in FINAL_STATUSES:
            is_valid = result["shard"] == get_shard(sender, shard_count)
            is_valid &= status != "debited" or stream["wait"] == "debited"
        else:
            is_valid = status in ("refused", "pruned")
        report.require(is_valid, "stream_results", context, result)
