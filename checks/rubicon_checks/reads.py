"""Checks each read's block and age, and the supply. See docs/integration/proofs.md."""

from collections.abc import Mapping

from .ledger import Ledger
from .payments import Json, get_shard
from .record import Report

MAX_STATE_AGE_MS = 30_000


def check_reads(events: Mapping[str, list[Json]], ledger: Ledger, report: Report) -> None:
    max_age_ms = MAX_STATE_AGE_MS + events["traffic"][0]["max_clock_lag_ms"]
    # By session and shard: the highest height that was read.
    heights: dict[tuple[int, int], int] = {}
    for event in events["account"] + events["balance"]:
        answer = event["answer"]
        if event["code"] != 200:
            report.statistics[f"reads_failed_{event['code']}"] += 1
        else:
            shard = get_shard(event["address"], ledger.shard_count)
            block = ledger.get_block(shard, answer["height"])
            time_ms = block["header"]["chain_time_ms"] if block else event["sent_ms"]
            age_ms = event["sent_ms"] - time_ms
            is_true = not block or answer.get("chain_time_ms") == time_ms
            report.require(is_true and age_ms <= max_age_ms, "read_age", age_ms, event)
            report.track_maximum("max_read_age_ms", age_ms)
            key = event["session"], shard
            heights[key] = max(heights.get(key, 0), answer["height"])
            report.require(heights[key] == answer["height"], "stale_read", heights[key], event)
    for event in events["supply"]:
        if event["code"] == 200 and "block" in event["answer"]:
            check_supply(event["answer"], ledger, report)


def check_supply(answer: Json, ledger: Ledger, report: Report) -> None:
    address = ledger.genesis["money"]["issuer"]["address"]
    issuer = ledger.get_account(address, answer["block"]["height"])
    expected = [ledger.supply + issuer.minted - issuer.burned, issuer.minted, issuer.burned]
    actual = [int(answer[name]) for name in ("supply", "minted", "burned")]
    report.require(actual == expected, "supply", answer, "expected", expected)
    report.statistics["supplies"] += 1
