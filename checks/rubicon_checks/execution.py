"""What one message does to its account, by the documented rules.

See docs/internals/protocol.md and docs/integration/money.md.
"""

import struct
from dataclasses import dataclass, field

from .delegation import Delegations, encode_key_set, is_signed_by
from .hashes import Effect
from .payments import (
    Json,
    decode_address,
    encode_address,
    get_counter,
    get_invalid_reason,
    is_curve_point,
    list_transfers,
)

Emission = tuple[str, Json]
MAX_HOPS = 8


@dataclass
class Account:
    exists: bool = False
    balance: int = 0
    next_sequence: int = 0
    is_closed: bool = False
    forwarding: Json | None = None
    digest: bytes = b""
    minted: int = 0
    burned: int = 0
    key_set: Json | None = None
    next_key_sequence: int = 0
    payment_sequence: int = 0
    """The `next_sequence` at the last payment with `uses_key_sequence`."""
    delegations: Delegations = field(default_factory=Delegations)

    def get_next_sequence(self, payment: Json) -> int:
        counter, record_id = get_counter(payment)
        own_sequences = {"payments": self.next_sequence, "key-sequence": self.next_key_sequence}
        return own_sequences.get(counter, self.delegations.get_next_sequence(counter, record_id))

    def compute_available(self, time_ms: int) -> int:
        return max(0, self.balance - self.delegations.sum_holds(time_ms))

    def revokes_active_grant(self, payment: Json, time_ms: int) -> bool:
        key = payment.get("revoke", {}).get("key")
        return bool(key) and self.delegations.find_grant_slot(key, time_ms) is not None

    def encode(self) -> bytes:
        values = {1: b""} if self.is_closed else {}
        if rule := self.forwarding:
            values[2] = decode_address(rule["to"]) + struct.pack("<H", rule["share_basis_points"])
        if self.digest:
            values[3] = self.digest
        if self.minted or self.burned:
            values[4] = self.minted.to_bytes(16, "little") + self.burned.to_bytes(16, "little")
        if self.key_set:
            values[5] = encode_key_set(self.key_set)
        if self.next_key_sequence:
            values[6] = struct.pack("<QQ", self.next_key_sequence, self.payment_sequence)
        items = {(tag, 0): v for tag, v in values.items()} | self.delegations.encode_values()
        entries = b"".join(
            struct.pack("<BQH", *key, len(v)) + v for key, v in sorted(items.items())
        )
        if not entries:
            return struct.pack("<BQQ", 0, self.balance, self.next_sequence)
        return struct.pack("<BQQI", 16, self.balance, self.next_sequence, len(entries)) + entries


def get_amount(payment: Json) -> int:
    return int(payment.get("burn", 0)) + sum(int(t["amount"]) for t in list_transfers(payment))


def is_authorized(config: Json, account: Account, payment: Json, time_ms: int) -> bool:
    counter, record_id = get_counter(payment)
    if counter == "control":
        return is_signed_by(payment, config.get("money", {}).get("controllers"))
    if record_id:
        return account.delegations.permits_payment(counter, record_id, payment, time_ms)
    may_use_key_sequence = "set_keys" in payment or account.next_sequence == 2**64 - 1
    is_signed = is_signed_by(payment, account.key_set, payment["from"])
    return is_signed and (counter == "payments" or may_use_key_sequence)


def get_free_outcome(config: Json, time_ms: int, account: Account, payment: Json) -> str | None:
    """Returns the first outcome that applies among those that change nothing."""
    lifetime_ms = payment["expires_at_ms"] - time_ms
    gap = payment["sequence"] - account.get_next_sequence(payment)
    is_permitted = is_authorized(config, account, payment, time_ms)
    ignores_freeze = get_counter(payment)[0] == "control" or "void" in payment
    ignores_freeze |= account.revokes_active_grant(payment, time_ms)
    conditions = {
        "invalid": get_invalid_reason(payment),
        "expired": lifetime_ms < 0,
        "lifetime_too_long": lifetime_ms > config["max_payment_lifetime_ms"],
        "unknown_sender": not (
            account.exists or (payment.get("freeze") and is_permitted and not gap)
        ),
        "unauthorized": not is_permitted,
        "frozen": account.delegations.freeze and not ignores_freeze,
        "stale_sequence": gap < 0,
        "sequence_gap": gap > 0 and not payment["allow_gaps"],
    }
    return next((outcome for outcome, applies in conditions.items() if applies), None)


def find_funds(account: Account, payment: Json, cost: int, time_ms: int) -> tuple[int, str]:
    """Returns what `payment` can take, and its outcome if `cost` exceeds that."""
    (counter, record_id), delegations = get_counter(payment), account.delegations
    record, available = delegations.find_record(record_id), account.compute_available(time_ms)
    if record and counter == "grant":
        allowance = record.compute_allowance(time_ms)
        return min(
            available, allowance
        ), "limit_exceeded" if cost > allowance else "insufficient_funds"
    if record and record.expires_at_ms < time_ms:
        return 0, "hold_expired"
    if "seize" in payment and not delegations.freeze:
        return 0, "not_frozen"
    if counter in ("hold", "control"):
        return account.balance, "insufficient_funds"
    return 0 if delegations.freeze else available, "insufficient_funds"


def charge_payment(account: Account, payment: Json, amount: int, time_ms: int) -> None:
    (counter, record_id), next_sequence = get_counter(payment), payment["sequence"] + 1
    account.exists, account.balance = True, account.balance - amount
    if counter == "payments":
        account.next_sequence = next_sequence
    elif counter == "key-sequence":
        account.next_key_sequence = next_sequence
        account.payment_sequence = account.next_sequence if "set_keys" in payment else 0
    else:
        charge = counter, record_id, next_sequence, amount, time_ms
        account.delegations = account.delegations.charge_counter(*charge)


def apply_payment(
    config: Json, block: Json, account: Account, payment: Json
) -> tuple[Effect, list[Emission]]:
    time_ms, counter = block["header"]["chain_time_ms"], get_counter(payment)[0]
    if outcome := get_free_outcome(config, time_ms, account, payment):
        return Effect(outcome), []
    transfers, amount = list_transfers(payment), get_amount(payment)
    minted = amount if "mint" in payment else 0
    fee_count = 2 if "authorize" in payment else max(len(transfers), 1)
    fee, is_allowed = 0 if counter in ("hold", "control") else config["fee"] * fee_count, True
    if "mint" in payment or "burn" in payment:
        issuer = config.get("money", {}).get("issuer") or {}
        if is_allowed := issuer.get("address") == payment["from"]:
            supply = int(issuer["genesis_supply"]) + account.minted - account.burned
            fee, is_allowed = 0, supply + minted < 2**64
    if fee > int(payment.get("max_fee", fee)):
        return Effect("fee_too_high"), []
    sequences = account.get_next_sequence(payment), payment["sequence"] + 1
    funds, failure = find_funds(account, payment, amount - minted + fee, time_ms)
    follows_payment = account.next_sequence > account.payment_sequence
    replaces_key = counter == "key-sequence" and "set_keys" in payment and follows_payment
    if replaces_key or account.revokes_active_grant(payment, time_ms):
        fee = min(fee, funds)
    debit, held = amount - minted + fee, int(payment.get("authorize", {}).get("amount", 0))
    result: Delegations | str = failure
    if is_allowed and debit + held <= funds:
        result = account.delegations.apply_action(
            payment, time_ms, config["max_payment_lifetime_ms"]
        )
    if isinstance(result, str):
        charge_payment(account, payment, min(fee, funds), time_ms)
        return Effect(result, *sequences, min(fee, funds)), []
    account.delegations = result
    charge_payment(account, payment, debit, time_ms)
    account.minted += minted
    account.burned += int(payment.get("burn", 0))
    account.is_closed |= bool(payment.get("close"))
    if rule := payment.get("forwarding"):
        account.forwarding = rule if rule["share_basis_points"] else None
    account.key_set = payment.get("set_keys") or account.key_set
    credit = {"kind": "credit", "hops": 0, "payment_id": payment["id"], "sender": payment["from"]}
    emissions = [(t["to"], {**credit, "amount": t["amount"]}) for t in transfers]
    return Effect("executed", *sequences, fee), emissions


def get_fee_pool(shard: int) -> str:
    return encode_address(struct.pack("<I16s12x", shard, b"rubicon/fee-pool"))


def collect_fees(
    genesis: Json, address: str, pool: Account, transfer: Json, total_fees: int
) -> tuple[str, list[Emission]]:
    """Applies a direct credit to the fee pool at `address`. The traffic sends it nothing else."""
    amount = int(transfer["amount"]) + total_fees - pool.minted
    pool.exists, pool.minted = True, total_fees
    forward = {**transfer, "hops": 1, "sender": address, "amount": str(amount)}
    return "forwarded", [(genesis["money"]["fee_account"], forward)]


def apply_transfer(
    address: str, account: Account, transfer: Json, fee: int, time_ms: int
) -> tuple[str, list[Emission]]:
    """A forwarding account keeps `fee` beside its holds."""
    amount, is_credit = int(transfer["amount"]), transfer["kind"] == "credit"
    can_open = account.exists or is_curve_point(address)
    if is_credit and (account.is_closed or not can_open):
        return "bounced", [(transfer["sender"], {**transfer, "kind": "bounce", "sender": address})]
    account.exists = True
    may_forward = is_credit and transfer["hops"] < MAX_HOPS and not account.delegations.freeze
    rule = account.forwarding if may_forward else None
    reserve = fee + account.delegations.sum_holds(time_ms)
    share = amount * rule["share_basis_points"] // 10_000 if rule else 0
    share = max(0, min(share, account.balance + amount - reserve))
    account.balance += amount - share
    if not (rule and share):
        return "credited", []
    forward = {**transfer, "hops": transfer["hops"] + 1, "sender": address, "amount": str(share)}
    return "forwarded", [(rule["to"], forward)]
