"""Checks a record against every promise."""

from .admin import check_processes
from .answers import AnswerChecker
from .ledger import Ledger
from .record import Record, Report
from .stream_answers import check_streams
from .timing import check_resume_times


def check_record(record: Record, clock_skew_ms: int = 0) -> Report:
    report = Report()
    for event in record.events["error"]:
        report.require(False, "run_error", event["at_ms"], event["message"])
    is_complete = record.events["end"] and len(record.events["export"]) == len(record.blocks)
    report.require(is_complete, "run_error", "the record is incomplete")
    ledger = Ledger(record, report)
    ledger.replay_blocks()
    AnswerChecker(record, ledger, report, clock_skew_ms).check_answers()
    check_streams(record, report)
    check_resume_times(record, report)
    check_processes(record, report)
    return report
