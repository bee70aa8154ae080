"""Checks statements and subscriptions against the replayed chain."""

from .ledger import ENTRY_FIELDS, Entry, Ledger
from .payments import Json
from .record import Report


def list_entries(answer: Json) -> list[tuple[object, ...]]:
    return [tuple(entry[name] for name in ENTRY_FIELDS) for entry in answer["entries"]]


def check_statement(event: Json, ledger: Ledger, report: Report) -> None:
    """Requires every entry up to the answer's height, in order, and no gap."""
    answer, kind = event["answer"], event["kind"]
    entries = ledger.by_account[event["address"]]
    entries = [entry for entry in entries if entry.block["height"] <= answer["height"]]
    actual, expected = list_entries(answer), [entry.get_fields() for entry in entries]
    difference = sorted(set(actual) ^ set(expected), key=str)
    report.require(not answer["gaps"], "history_gap", event["at_ms"], answer["gaps"])
    if report.require(actual == expected, kind, event["at_ms"], answer["height"], difference):
        check_running_balance(event, entries, report)
    report.statistics[f"{kind}s"] += 1


def check_running_balance(event: Json, entries: list[Entry], report: Report) -> None:
    """An indexer that is still loading its state omits these fields.

    Only a statement that was read after the faults must have them.
    """
    answer = event["answer"]
    comparisons = [
        (item, {"fee": entry.fee, "change": entry.change, "balance": entry.balance})
        for item, entry in zip(answer["entries"], entries, strict=True)
    ]
    if entries:
        opening, closing = entries[0].balance - entries[0].change, entries[-1].balance
        comparisons.append((answer, {"opening_balance": opening, "closing_balance": closing}))
    for item, fields in comparisons:
        for name, expected in fields.items():
            if (actual := item.get(name)) is not None or event.get("is_after_faults"):
                details = event["at_ms"], event["address"], name, actual, "expected", expected
                report.require(actual == str(expected), "statement_balance", *details)
