"""Checks a record against every promise."""

from .admin import check_alarms, check_readiness
from .answers import AnswerChecker
from .feed import check_feeds
from .ledger import Ledger
from .record import Record, Report
from .stream_answers import check_streams
from .timing import check_cadence, check_resume_times


def check_record(record: Record, clock_skew_ms: int = 0) -> Report:
    report = Report()
    for event in record.events["error"]:
        report.require(False, "run_error", event["at_ms"], event["message"])
    export_count = len(record.blocks) * record.events["start"][0]["gateway_count"]
    is_complete = record.events["end"] and len(record.events["export"]) == export_count
    report.require(is_complete, "run_error", "the record is incomplete")
    for event in record.events["end"]:
        report.require(event["status"].get("has_pending_epoch") is False, "members", event)
    for event in record.events["floods"]:
        report.statistics.update({f"flood_{name}": n for name, n in event["counts"].items()})
    ledger = Ledger(record, report)
    ledger.replay_blocks()
    AnswerChecker(record, ledger, report, clock_skew_ms).check_answers()
    check_feeds(record, ledger, report)
    check_streams(record, report)
    check_alarms(record, report)
    if not record.events["traffic"][0]["is_short"]:
        check_resume_times(record, report)
        check_cadence(record, report)
        check_readiness(record, report)
    return report
