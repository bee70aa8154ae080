"""Tests the checker: each alteration of a record must add a violation of its kind."""

from collections.abc import Callable, Iterator
from pathlib import Path

from .admin import ALARMS
from .checker import check_record
from .payments import Json
from .record import Record, load_record


def list_slots(record: Record) -> Iterator[list[Json]]:
    for block in (block for blocks in record.blocks for block in blocks):
        yield from (slot["messages"] for group in block["groups"] for slot in group["slots"])


def find_credits(record: Record) -> list[Json]:
    """Returns a slot that starts with two credits."""
    slots = list_slots(record)
    return next(s for s in slots if [m["outcome"] for m in s[:2]] == ["credited"] * 2)


def find_message(record: Record, outcome: str) -> Json:
    return next(m for slot in list_slots(record) for m in slot if m["outcome"] == outcome)


def find_result(record: Record, status: str) -> Json:
    return next(e for e in record.events["result"] if e["answer"].get("status") == status)


def find_answer(record: Record, kind: str) -> Json:
    answers: Iterator[Json] = (event["answer"] for event in record.events[kind])
    fields = ("entries", "balance", "supply")
    return next(a for a in answers if any(a.get(name) not in (None, [], "0") for name in fields))


def find_page(record: Record, kind: str) -> Json:
    return next(event for event in record.events[kind] if event["entries"])


def change_final_answer(record: Record) -> None:
    event = find_result(record, "expired")
    record.events["result"].append({**event, "answer": {**event["answer"], "status": "superseded"}})


def undo_settlement(record: Record) -> None:
    event = find_result(record, "settled")
    answer = {**event["answer"], "status": "debited"}
    record.events["result"].append(
        {
            **event,
            "request": "status",
            "wait": None,
            "sent_ms": event["at_ms"] + 1,
            "answer": answer,
        }
    )


def settle_backlog_early(record: Record) -> None:
    """Reports a backlogged payment as settled one master block before its last credit."""
    for block in (block for blocks in record.blocks for block in blocks):
        backlogged = {item["account"] for item in block["position"]["open_ranges"]}
        for slot in (slot for group in block["groups"] for slot in group["slots"]):
            if slot["account"] in backlogged:
                payment_id = slot["messages"][-1]["source"].get("transfer", {}).get("payment_id")
                for event in record.events["result"]:
                    if event["id"] == payment_id and event["answer"].get("status") == "settled":
                        event["answer"]["settled_master_height"] = block["master_height"] - 1
                        return


def read_stale_account(record: Record) -> None:
    start = record.events["start"][0]
    event = next(
        e
        for e in record.events["balance"]
        if e["answer"].get("next_sequence") and e["address"] in start["balances"]
    )
    event["answer"].update(
        height=0, next_sequence=0, balance=str(start["balances"][event["address"]])
    )


def read_lower_height(record: Record) -> None:
    """Repeats a shard's first read in the session of its last."""
    reads = [event for event in record.events["account"] if event["code"] == 200]
    last = reads[-1]
    first = next(event for event in reads if event["answer"]["shard"] == last["answer"]["shard"])
    record.events["account"].append({**first, "session": last["session"]})


def stall_shard(record: Record) -> None:
    """Includes 6 s before the traffic, because a short record has no long period without faults."""
    record.events["traffic"][0]["at_ms"] -= 6000
    for block in record.blocks[0]:
        block["certified_at_ms"] = 1


def halve_cadence(record: Record) -> None:
    record.events["fault"].clear()
    for block in record.blocks[0][::2]:
        block["header"]["chain_time_ms"] = 0


def add_revision(record: Record) -> None:
    record.events["revision"].append({"master_height": 20, "fee": 9, "max_open_ranges": 0})


def forget_result(record: Record) -> None:
    event = find_result(record, "settled")
    record.events["result"].append({**event, "sent_ms": 2**62, "answer": {"status": "unknown"}})


def refuse_genuine_payment(record: Record) -> None:
    refusals = (e for e in record.events["result"] if e["answer"].get("reason") == "bad_signature")
    genuine = {event["payment"]["id"] for event in record.events["payment"] if event["expected"]}
    next(event for event in refusals if event["id"] in genuine)["is_forged"] = False


def find_stream(record: Record) -> Json:
    """Returns a complete ordered stream."""
    return next(s for s in record.events["stream"] if s["is_ordered"] and s["code"] == "OK")


def swap_stream_results(record: Record) -> None:
    """Gives a stream's expired payment the result of a settled one."""
    results = [event for event in record.events["result"] if event["request"] == "stream"]
    expired, settled = (
        next(event for event in results if event["answer"]["status"] == status)
        for status in ("expired", "settled")
    )
    expired["answer"] = settled["answer"]


def alter_hash(name: str) -> tuple[str, Callable[[Record], object]]:
    return name, lambda record: record.blocks[0][-1]["header"].update({name: "11" * 32})


def raise_alarm(metric: str) -> tuple[str, Callable[[Record], object]]:
    return ALARMS[metric], lambda record: record.events["alarm"].append({"metric": metric})


ALTERATIONS: list[tuple[str, Callable[[Record], object]]] = [
    ("exactly_once", lambda r: find_credits(r).append(find_credits(r)[0])),
    ("message_lost", lambda r: find_credits(r).pop(0)),
    ("order", lambda r: find_credits(r).insert(0, find_credits(r).pop(1))),
    ("expiry", lambda r: find_message(r, "executed")["source"]["payment"].update(expires_at_ms=1)),
    (
        "signature",
        lambda r: find_message(r, "executed")["source"]["payment"].update(signature="11" * 64),
    ),
    (
        "execution",
        lambda r: find_message(r, "forwarded")["emitted"][0]["transfer"].update(amount="0"),
    ),
    ("logical_time", lambda r: r.blocks[0][-1]["header"].update(end_lt=1)),
    ("header_chain", lambda r: r.blocks[0][5]["header"].update(parent_hash="00")),
    ("block_changed", lambda r: r.events["export"][0]["blocks"][3].reverse()),
    ("answer_changed", change_final_answer),
    ("answer_changed", undo_settlement),
    ("answer_false", lambda r: find_result(r, "settled")["answer"].update(status="expired")),
    ("answer_false", lambda r: find_result(r, "failed")["answer"].update(status="settled")),
    ("settled_early", settle_backlog_early),
    ("settled_early", lambda r: find_result(r, "settled").update(at_ms=1)),
    ("result_lost", forget_result),
    ("balance", lambda r: find_answer(r, "account").update(balance="1")),
    ("conservation", lambda r: find_answer(r, "balance").update(balance="0")),
    ("stale_read", read_stale_account),
    ("stale_read", read_lower_height),
    ("read_age", lambda r: r.events["account"][-1].update(sent_ms=2**62)),
    ("read_age", lambda r: find_answer(r, "account").update(chain_time_ms=2**62)),
    ("supply", lambda r: find_answer(r, "supply").update(minted="1")),
    ("answer_false", lambda r: find_result(r, "settled")["answer"].update(fee="1")),
    ("statement", lambda r: find_answer(r, "statement")["entries"].pop()),
    ("trace", lambda r: find_answer(r, "trace")["entries"][0].update(amount="0")),
    ("proof", lambda r: r.events["proof"][0].update(is_altered_valid=True)),
    ("block_resume", stall_shard),
    ("cadence", halve_cadence),
    ("memory", lambda r: r.events["memory"][0].update(resident_bytes=2**32)),
    ("header_totals", add_revision),
    ("position", add_revision),
    ("epoch_order", lambda r: r.blocks[0][-9]["header"].update(epoch=1)),
    ("members", lambda r: r.events["members"].append({"leaving": ["gateway-0"]})),
    ("members", lambda r: r.events["end"][0]["status"].update(has_pending_epoch=True)),
    ("refusal", refuse_genuine_payment),
    ("subscription", lambda r: find_answer(r, "subscription")["entries"].pop(0)),
    ("feed", lambda r: find_page(r, "feed")["entries"].pop()),
    ("feed", lambda r: r.events["feed"].append(find_page(r, "feed"))),
    ("feed", lambda r: find_page(r, "feed").update(complete_before_ms=2**62)),
    ("relay", lambda r: r.events["relay"].append({"entries": [], "retracted_height": 0})),
    ("throttle", lambda r: r.blocks[0][-1]["header"]["progress"].update(is_shard_congested=True)),
    ("stream_results", lambda r: find_stream(r)["results"].pop()),
    ("stream_results", lambda r: find_stream(r)["results"].append(find_stream(r)["results"][0])),
    ("stream_results", lambda r: find_stream(r)["results"][0].update(status="debited")),
    ("stream_order", lambda r: find_stream(r)["results"][0].update(status="superseded")),
    ("answer_false", swap_stream_results),
    *map(raise_alarm, ALARMS),
    ("bounce_false", lambda r: find_result(r, "bounced")["answer"].update(status="settled")),
    ("bounce_false", lambda r: find_result(r, "bounced")["answer"]["bounced_transfers"].pop()),
    ("bounce_bound", lambda r: r.blocks[0][-1]["header"].update(last_bounce_master_height=0)),
    ("statement_balance", lambda r: find_answer(r, "statement")["entries"][0].update(change="0")),
    ("statement_balance", lambda r: find_answer(r, "statement").update(closing_balance="-1")),
    ("history_gap", lambda r: find_answer(r, "statement")["gaps"].append([1, 2])),
    alter_hash("bounces_root"),
    ("unready", lambda r: r.events["readiness"][-1].update(is_ready=False)),
    *map(alter_hash, ["state_root", "groups_hash", "externals_hash", "outcomes_root", "diff_root"]),
]


def check_alterations(directory: Path) -> bool:
    """Returns whether the checker detects every alteration of the record in `directory`."""

    def load_with_all_rules() -> Record:
        record = load_record(directory)
        record.events["traffic"][0]["is_short"] = False
        return record

    baseline = check_record(load_with_all_rules()).violations
    missed_count = 0
    for kind, alter_record in ALTERATIONS:
        record = load_with_all_rules()
        alter_record(record)
        is_detected = len(check_record(record).violations[kind]) > len(baseline[kind])
        print(f"{kind}: {'detected' if is_detected else 'MISSED'}", flush=True)
        missed_count += not is_detected
    return missed_count == 0
