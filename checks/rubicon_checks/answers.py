"""Checks what clients were told against the replayed chain."""

import math
from collections import defaultdict

from .ledger import Entry, Ledger
from .payments import Json, get_invalid_reason, get_shard, list_transfers
from .reads import check_reads
from .record import DEBITED_STATUSES, FINAL_STATUSES, Record, Report
from .statements import check_statement, list_entries
from .timing import compute_max_slew_ms

# A process that restarts with a stepped wall clock estimates chain time from its peers' answers.
MAX_CLOCK_ESTIMATE_ERROR_MS = 100
GRPC_REQUESTS = ("stream", "grpc_status")
HTTP_CODES = {"settled": 200, **dict.fromkeys(["bounced", "failed", "expired", "superseded"], 422)}
REFUSAL_CODES = {
    **dict.fromkeys(["bad_signature", "sequence_too_high", "unsafe_address"], 400),
    **dict.fromkeys(["fee_too_high", "not_permitted", "account_frozen"], 400),
    **dict.fromkeys(["unknown_sender", "sequence_gap", "insufficient_funds", "expiring"], 409),
    **dict.fromkeys(["destination_congested", "overloaded"], 429),
}


def awaits_credit(event: Json) -> bool:
    """Whether the request of `event` asks for more than the debit."""
    return event.get("request") != "debited" and event.get("wait") != "debited"


class AnswerChecker:
    def __init__(self, record: Record, ledger: Ledger, report: Report, clock_skew_ms: int) -> None:
        self.events = record.events
        self.ledger = ledger
        self.report = report
        self.require = report.require
        self.clock_skew_ms = clock_skew_ms
        # By payment: its first final answer, or the first that followed `debited`.
        self.final_answers: dict[str, Json] = {}
        # By gateway and account: (when a change of the account was reported, that change's height).
        self.reported_heights: defaultdict[tuple[str, str], list[tuple[int, int]]]
        self.reported_heights = defaultdict(list)

    def check_answers(self) -> None:
        for event in self.events["result"]:
            self.check_result(event)
        self.check_expectations()
        for event in self.events["account"] + self.events["balance"]:
            if event["code"] == 200:
                self.check_account(event)
        check_reads(self.events, self.ledger, self.report)
        for event in self.events["proof"]:
            self.check_proof(event)
        for event in self.events["statement"] + self.events["subscription"]:
            check_statement(event, self.ledger, self.report)
        for event in self.events["trace"]:
            if event["code"] == 200:
                self.check_trace(event)
        self.check_conservation()
        self.check_history_is_kept()

    def check_result(self, event: Json) -> None:
        answer = event["answer"]
        status = answer.get("status", "none")
        reason = f"_{answer['reason']}" if status == "refused" else ""
        self.report.statistics[f"answer_{status}{reason}"] += 1
        if status == "refused" and event["request"] != "status":
            self.check_refusal(event)
        if event["request"] not in GRPC_REQUESTS:
            self.check_http_format(event, status)
        if status not in FINAL_STATUSES:
            return
        self.check_stability(event)
        for entry in self.check_truth(event["id"], answer, event["at_ms"]):
            heights = self.reported_heights[event["gateway"], entry.account]
            heights.append((event["at_ms"], entry.block["height"]))

    def check_http_format(self, event: Json, status: str) -> None:
        answer = event["answer"]
        if status not in FINAL_STATUSES:
            self.require(answer.get("is_debited") is None, "answer_format", event)
            return
        is_debited = status in DEBITED_STATUSES
        expected_code = HTTP_CODES.get(status, 200 if event["request"] == "debited" else 504)
        is_valid = (answer["id"], answer["is_debited"]) == (event["id"], is_debited)
        is_valid &= event["code"] == (200 if event["request"] == "status" else expected_code)
        self.require(is_valid, "answer_format", event)

    def check_refusal(self, event: Json) -> None:
        """Only a forged or invalid payment may be refused without a retry hint."""
        answer, signed = event["answer"], self.ledger.payments[event["id"]]
        is_valid = event["request"] in GRPC_REQUESTS
        is_valid = is_valid or event["code"] == REFUSAL_CODES.get(answer["reason"])
        if answer["reason"] in ("bad_signature", "not_permitted", "account_frozen"):
            is_valid &= event["is_forged"] or signed["expected"] in ([], ["optional"])
        elif answer["reason"] == "fee_too_high":
            is_valid &= not signed["expected"]
        elif answer["reason"] != get_invalid_reason(signed["payment"]):
            is_valid &= answer.get("retry_after_ms") is not None
        self.require(is_valid, "refusal", event)

    def check_stability(self, event: Json) -> None:
        """Only `debited` may turn into another status, `settled` or `bounced`, and never back."""
        first = self.final_answers.setdefault(event["id"], event)
        statuses = {first["answer"]["status"], event["answer"]["status"]}
        is_stable = len(statuses) == 1 or {"debited"} < statuses < set(DEBITED_STATUSES)
        if statuses > {event["answer"]["status"]} == {"debited"} and awaits_credit(event):
            # Another gateway may lag, and on a busy machine so may a restarted one.
            is_later = event["gateway"] == first["gateway"] and event["sent_ms"] > first["at_ms"]
            is_stable &= not is_later or self.events["traffic"][0]["is_short"]
        self.require(is_stable, "answer_changed", first, "then", event)
        if first["answer"]["status"] == "debited":
            self.final_answers[event["id"]] = event

    def check_truth(self, payment_id: str, answer: Json, at_ms: int) -> list[Entry]:
        """Checks a final answer. Returns the entries that it reports as final."""
        payment, status = self.ledger.payments[payment_id]["payment"], answer["status"]
        entries = self.ledger.by_payment.get(payment_id, [])
        shard = get_shard(payment["from"], self.ledger.shard_count)
        if status in ("expired", "superseded"):
            block = self.ledger.get_block(shard, answer["height"])
            if status == "expired":
                is_true = block and block["header"]["chain_time_ms"] > payment["expires_at_ms"]
            else:
                account = self.ledger.get_account(payment["from"], answer["height"])
                is_true = account.get_next_sequence(payment) > payment["sequence"]
            self.require(is_true and not entries, "answer_false", payment_id, answer)
            return []
        outcome = "executed"
        if status == "failed":
            # A receipt has no reason.
            failures = (entry.outcome for entry in entries if entry.outcome != "executed")
            outcome = answer.get("reason") or next(failures, "insufficient_funds")
        actual = [
            (entry.outcome, entry.block["height"], entry.block["master_height"])
            for entry in entries
            if entry.kind in ("debit", "mint", "burn")
        ]
        expected = [(outcome, answer["height"], answer["master_height"])]
        if not self.require(actual == expected, "answer_false", payment_id, answer, actual):
            return []
        reported = entries[:1]
        if answer.get("fee") is not None:
            self.require(int(answer["fee"]) == entries[0].fee, "answer_false", payment_id, answer)
            self.report.statistics["fees"] += 1
        if status in ("settled", "bounced"):
            reported += [entry for entry in entries if entry.kind == "credit"]
            is_complete = len(reported) == 1 + len(list_transfers(payment))
            self.require(is_complete, "settled_lost", payment_id, answer)
            self.check_bounced_transfers(answer, reported[0], reported[1:])
            last_height = max(entry.block["master_height"] for entry in reported)
            is_covered = answer.get("settled_master_height", last_height) >= last_height
            self.require(is_covered, "settled_early", payment_id, answer, "credited", last_height)
        certified_at_ms = max(entry.block["certified_at_ms"] for entry in reported)
        slew_ms = math.ceil(compute_max_slew_ms(self.events["clock_step"], at_ms))
        slew_ms += MAX_CLOCK_ESTIMATE_ERROR_MS * bool(self.events["clock_step"])
        self.report.track_maximum("max_certificate_lead_ms", certified_at_ms - at_ms)
        is_after = at_ms + self.clock_skew_ms + slew_ms >= certified_at_ms
        self.require(is_after, "settled_early", payment_id, answer, at_ms, "<", certified_at_ms)
        return list({entry.account: entry for entry in reported}.values())

    def check_bounced_transfers(self, answer: Json, debit: Entry, credits: list[Entry]) -> None:
        """Requires `answer` to name exactly the transfers that their recipients did not take."""
        bounces = (credit for credit in credits if credit.outcome == "bounced")
        expected = sorted(credit.emitted_lt - debit.lt - 1 for credit in bounces)
        is_true = answer["status"] == ("bounced" if expected else "settled")
        is_true &= answer.get("bounced_transfers", []) == expected
        is_true &= not answer.get("is_credit_unproved")
        self.require(is_true, "bounce_false", debit.payment_id, answer, "expected", expected)

    def check_expectations(self) -> None:
        """Requires a final result that the payment's traffic shape permits, or else no effect."""
        for payment_id, event in self.ledger.payments.items():
            first = self.final_answers.get(payment_id)
            statuses = [first["answer"]["status"].replace("debited", "settled")] if first else []
            if event["expected"] == ["optional"]:
                continue
            if event["expected"]:
                is_expected = statuses and statuses[0] in event["expected"]
                self.require(is_expected, "unexpected_result", statuses, event)
            else:
                self.require(payment_id not in self.ledger.by_payment, "forgery", event)
        self.report.statistics["payments"] = len(self.ledger.payments)

    def check_balance(self, address: str, height: int, claim: Json) -> None:
        account = self.ledger.get_account(address, height)
        expected = account.exists, str(account.balance), account.next_sequence, account.is_closed
        fields = claim["balance"], claim["next_sequence"], claim["is_closed"]
        is_equal = (claim.get("exists", not claim.get("is_absent")), *fields) == expected
        self.require(is_equal, "balance", claim, "expected", account)
        for name in claim.keys() & {"key_set", "next_key_sequence"}:
            is_equal = claim[name] == getattr(account, name)
            self.require(is_equal, "balance", claim, "expected", account)
        if block := self.ledger.get_block(get_shard(address, self.ledger.shard_count), height):
            available = account.compute_available(block["header"]["chain_time_ms"])
            actual = claim.get("available", claim["balance"]), claim.get("freeze")
            is_equal = actual == (str(available), account.delegations.freeze)
            self.require(is_equal, "balance", claim, "expected", account)
        self.report.statistics["balances"] += 1

    def check_account(self, event: Json) -> None:
        address, height = event["address"], event["answer"]["height"]
        self.check_balance(address, height, event["answer"])
        for at_ms, reported_height in reversed(self.reported_heights[event["gateway"], address]):
            if at_ms <= event["sent_ms"] and reported_height > height:
                self.require(False, "stale_read", event, "after", reported_height, "at", at_ms)
                break

    def check_proof(self, event: Json) -> None:
        claim, block = event["claim"], event["block"]
        self.require(event["is_valid"] and not event["is_altered_valid"], "proof", event)
        subject = claim["address"] if claim["kind"] == "balance" else claim["payment"]["id"]
        self.require(subject in event["path"], "proof", event)
        if claim["kind"] == "balance":
            self.check_balance(subject, block["height"], claim)
        else:
            self.check_truth(subject, {**block, **claim}, event["at_ms"])
        self.report.statistics["proofs"] += 1

    def check_trace(self, event: Json) -> None:
        answer = event["answer"]
        expected = {entry.get_fields() for entry in self.ledger.by_payment.get(event["id"], [])}
        actual = list_entries(answer)
        is_valid = set(actual) <= expected and len(set(actual)) == len(actual)
        is_valid &= not answer["is_complete"] or set(actual) == expected
        self.require(is_valid, "trace", event["id"], set(actual) ^ expected)
        if answer["result"]["status"] in FINAL_STATUSES:
            self.check_stability({**event, "answer": answer["result"]})
            self.check_truth(event["id"], answer["result"], event["at_ms"])
        self.report.statistics["traces"] += 1

    def check_conservation(self) -> None:
        """Adds up the balances that the gateway reported once the chain was idle."""
        reads = [event["answer"] for event in self.events["balance"] if event["code"] == 200]
        balances = {read["address"]: int(read["balance"]) for read in reads}
        opening = sum(self.ledger.get_account(address, 0).balance for address in balances)
        fees = sum(block["header"]["fees"] for blocks in self.ledger.blocks for block in blocks)
        total = self.ledger.supply - opening + sum(balances.values()) + fees
        accounts = (history[-1][1] for history in self.ledger.history.values())
        total -= sum(account.minted - account.burned for account in accounts)
        self.require(total == self.ledger.supply, "conservation", total, "!=", self.ledger.supply)

    def check_history_is_kept(self) -> None:
        """After the faults, blocks are unchanged and every decided payment has its result."""
        for event in self.events["export"]:
            blocks = self.ledger.blocks[event["shard"]][: event["height"]]
            expected = [[block["hash"], block["master_height"]] for block in blocks]
            self.require(
                event["blocks"] == expected, "block_changed", event["shard"], event["error"]
            )
        executed = self.ledger.by_payment
        for marker in self.events["final_reads"]:
            for event in self.events["result"]:
                if event["sent_ms"] >= marker["at_ms"] and event["id"] in self.final_answers:
                    status = event["answer"].get("status")
                    is_kept = status in FINAL_STATUSES and status != "debited"
                    self.require(is_kept, "result_lost", event)
            for event in self.events["proof_error"]:
                if event["at_ms"] >= marker["at_ms"]:
                    self.require(event["path"].split("/")[3] not in executed, "receipt_lost", event)
