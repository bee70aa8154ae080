"""Checks the order of a block: its three phases, and their logical times."""

from .payments import Json, list_transfers
from .record import Report


def check_phases(block: Json, parent_end_lt: int, report: Report) -> None:
    header = block["header"]
    messages = [m for group in block["groups"] for slot in group["slots"] for m in slot["messages"]]
    internals = [message for message in messages if message["source"]["type"] == "internal"]
    externals = [message for message in messages if message["source"]["type"] == "external"]
    externals.sort(key=lambda message: message["source"]["input_index"])
    leading_count = header["leading_external_count"]
    next_lt = parent_end_lt + 1
    for phase in (externals[:leading_count], internals, externals[leading_count:]):
        next_lt = max([next_lt, *(m["source"].get("emitted_lt", 0) + 1 for m in phase)])
        for message in phase:
            report.require(message["lt"] == next_lt, "logical_time", "expected", next_lt, message)
            payment = message["source"].get("payment")
            next_lt += 1 + (len(list_transfers(payment)) if payment else 1)
    report.require(header["end_lt"] == next_lt, "logical_time", "expected", next_lt, header)
