"""One account's holds, grants and freeze, by the rules of docs/internals/protocol.md.

An account's earlier states share these values, so a change returns a new one.
"""

import struct
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from .payments import Json, decode_address, get_signatures, list_transfers

NO_EXPIRY = 2**64 - 1
MAX_HOLDS, MAX_GRANTS, SPARE_SLOT_COUNT = 64, 32, 16


@dataclass(frozen=True)
class Record:
    """A hold or a grant. `terms` is the JSON of the action."""

    id: str
    terms: Json
    expires_at_ms: int
    next_sequence: int = 0
    period_start_ms: int = 0
    spent: int = 0

    def advance_period(self, time_ms: int) -> "Record":
        period_ms = 1000 * self.terms["period_s"]
        elapsed_ms = (time_ms - self.period_start_ms) // period_ms * period_ms
        start_ms = self.period_start_ms + elapsed_ms
        return replace(self, period_start_ms=start_ms, spent=0 if elapsed_ms else self.spent)

    def compute_allowance(self, time_ms: int) -> int:
        return max(0, int(self.terms["limit"]) - self.advance_period(time_ms).spent)


Slots = Mapping[int, Record]


def list_active(records: Slots, time_ms: int) -> dict[int, Record]:
    return {slot: r for slot, r in sorted(records.items()) if time_ms <= r.expires_at_ms}


def choose_slot(records: Slots, limit: int, time_ms: int, lifetime_ms: int) -> int | None:
    active = list_active(records, time_ms)
    if len(active) >= limit:
        return None
    ended = sorted((r.expires_at_ms, slot) for slot, r in records.items() if slot not in active)
    free_slots = set(range(limit + SPARE_SLOT_COUNT)) - records.keys()
    if not free_slots or (ended and time_ms - ended[0][0] > 2 * lifetime_ms):
        return ended[0][1]
    return min(free_slots)


def is_signed_by(payment: Json, key_set: Json | None, only_key: str | None = None) -> bool:
    """Whether enough of `key_set` have signed, or without one, `only_key`."""
    key_set, signers = key_set or {"threshold": 1, "keys": [only_key]}, set(get_signatures(payment))
    return len(signers) >= key_set["threshold"] and signers <= set(key_set["keys"])


def encode_key_set(key_set: Json) -> bytes:
    keys = sorted(map(decode_address, key_set["keys"]))
    return struct.pack("<BI", key_set["threshold"], len(keys)) + b"".join(keys)


@dataclass(frozen=True)
class Delegations:
    holds: Slots = field(default_factory=dict)
    grants: Slots = field(default_factory=dict)
    freeze: Json | None = None
    next_control_sequence: int = 0

    def sum_holds(self, time_ms: int) -> int:
        return sum(int(hold.terms["amount"]) for hold in list_active(self.holds, time_ms).values())

    def find_record(self, record_id: str) -> Record | None:
        records = [*self.holds.values(), *self.grants.values()]
        return next((record for record in records if record.id == record_id), None)

    def find_grant_slot(self, key: str, time_ms: int) -> int | None:
        grants = list_active(self.grants, time_ms).items()
        return next((slot for slot, grant in grants if grant.terms["key"] == key), None)

    def get_next_sequence(self, counter: str, record_id: str) -> int:
        if counter == "control":
            return self.next_control_sequence
        record = self.find_record(record_id)
        return record.next_sequence if record else 2**64 - 1

    def permits_payment(self, counter: str, record_id: str, payment: Json, time_ms: int) -> bool:
        """For the counter of a hold or a grant."""
        record, credits = self.find_record(record_id), list_transfers(payment)
        if not record or record not in (self.holds if counter == "hold" else self.grants).values():
            return False
        terms = record.terms
        if any(credit["to"] != terms.get("to", credit["to"]) for credit in credits):
            return False
        if counter == "grant":
            return time_ms <= record.expires_at_ms and is_signed_by(payment, None, terms["key"])
        is_covered = all(int(credit["amount"]) <= int(terms["amount"]) for credit in credits)
        return is_covered and is_signed_by(payment, terms.get("capture_keys"), terms["to"])

    def charge_counter(
        self, counter: str, record_id: str, next_sequence: int, amount: int, time_ms: int
    ) -> "Delegations":
        if counter == "control":
            return replace(self, next_control_sequence=next_sequence)
        grants = dict(self.grants)
        for slot, old in self.grants.items():
            if old.id == record_id:
                new = old.advance_period(time_ms)
                grants[slot] = replace(new, next_sequence=next_sequence, spent=new.spent + amount)
        holds = {slot: hold for slot, hold in self.holds.items() if hold.id != record_id}
        return replace(self, holds=holds, grants=grants)

    def end_grants(self, slots: list[int], time_ms: int) -> "Delegations":
        ended = {
            slot: replace(self.grants[slot].advance_period(time_ms), expires_at_ms=time_ms - 1)
            for slot in slots
        }
        return replace(self, grants={**self.grants, **ended})

    def apply_action(self, payment: Json, time_ms: int, lifetime_ms: int) -> "Delegations | str":
        """Returns the state after `payment`, which has enough funds, or else its failure."""
        if terms := payment.get("authorize"):
            if (slot := choose_slot(self.holds, MAX_HOLDS, time_ms, lifetime_ms)) is None:
                return "too_many_holds"
            hold = Record(payment["id"], terms, time_ms + 1000 * terms["duration_s"])
            return replace(self, holds={**self.holds, slot: hold})
        if terms := payment.get("grant"):
            if (slot := self.find_grant_slot(terms["key"], time_ms)) is not None:
                grant = self.grants[slot].advance_period(time_ms)
            elif (slot := choose_slot(self.grants, MAX_GRANTS, time_ms, lifetime_ms)) is not None:
                grant = Record(payment["id"], terms, 0, period_start_ms=time_ms)
            else:
                return "too_many_grants"
            expires_at_ms = max(terms.get("expires_at_ms", NO_EXPIRY), time_ms - 1)
            grant = replace(grant, terms=terms, expires_at_ms=expires_at_ms)
            return replace(self, grants={**self.grants, slot: grant})
        if "revoke" in payment:
            slot = self.find_grant_slot(payment["revoke"]["key"], time_ms)
            return "no_active_grant" if slot is None else self.end_grants([slot], time_ms)
        if "set_keys" in payment and payment.get("uses_key_sequence"):
            return self.end_grants(list(list_active(self.grants, time_ms)), time_ms)
        if payment.get("freeze"):
            order = {name: payment[name] for name in ("id", "reference") if payment.get(name)}
            return replace(self, freeze={**order, "frozen_at_ms": time_ms})
        return replace(self, freeze=None) if payment.get("unfreeze") else self

    def encode_values(self) -> dict[tuple[int, int], bytes]:
        """Returns the extensions of docs/reference/block-format.md, by tag and id."""
        values = {}
        if order := self.freeze:
            reference = order.get("reference", "").encode()
            fields = struct.pack("<QI", order["frozen_at_ms"], len(reference))
            values[7, 0] = bytes.fromhex(order["id"]) + fields + reference
        if self.next_control_sequence:
            values[8, 0] = struct.pack("<Q", self.next_control_sequence)
        for slot, hold in self.holds.items():
            fields = struct.pack("<QQ", int(hold.terms["amount"]), hold.expires_at_ms)
            values[9, slot] = bytes.fromhex(hold.id) + decode_address(hold.terms["to"]) + fields
            if key_set := hold.terms.get("capture_keys"):
                values[10, slot] = encode_key_set(key_set)
        for slot, grant in self.grants.items():
            terms = grant.terms
            payee = b"\1" + decode_address(terms["to"]) if "to" in terms else b"\0"
            fields = payee + struct.pack("<QI", int(terms["limit"]), terms["period_s"])
            values[11, slot] = bytes.fromhex(grant.id) + decode_address(terms["key"]) + fields
            usage = grant.expires_at_ms, grant.next_sequence, grant.period_start_ms, grant.spent
            values[12, slot] = struct.pack("<4Q", *usage)
        return values
