"""What one message does to its account, by the rules of docs/protocol.md and docs/money.md."""

import struct
from dataclasses import dataclass

from .hashes import Effect
from .payments import (
    Json,
    decode_address,
    encode_address,
    get_invalid_reason,
    get_signatures,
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

    def get_next_sequence(self, payment: Json) -> int:
        return self.next_key_sequence if payment.get("uses_key_sequence") else self.next_sequence

    def encode(self) -> bytes:
        values = {1: b""} if self.is_closed else {}
        if rule := self.forwarding:
            values[2] = decode_address(rule["to"]) + struct.pack("<H", rule["share_basis_points"])
        if self.digest:
            values[3] = self.digest
        if self.minted or self.burned:
            values[4] = self.minted.to_bytes(16, "little") + self.burned.to_bytes(16, "little")
        if self.key_set:
            keys = sorted(map(decode_address, self.key_set["keys"]))
            values[5] = struct.pack("<BI", self.key_set["threshold"], len(keys)) + b"".join(keys)
        if self.next_key_sequence:
            values[6] = struct.pack("<QQ", self.next_key_sequence, self.payment_sequence)
        entries = b"".join(struct.pack("<BQH", tag, 0, len(v)) + v for tag, v in values.items())
        if not entries:
            return struct.pack("<BQQ", 0, self.balance, self.next_sequence)
        return struct.pack("<BQQI", 16, self.balance, self.next_sequence, len(entries)) + entries


def get_amount(payment: Json) -> int:
    return int(payment.get("burn", 0)) + sum(int(t["amount"]) for t in list_transfers(payment))


def get_free_outcome(config: Json, block: Json, account: Account, payment: Json) -> str | None:
    """Returns the first outcome that applies among those that change nothing."""
    lifetime_ms = payment["expires_at_ms"] - block["header"]["chain_time_ms"]
    gap = payment["sequence"] - account.get_next_sequence(payment)
    key_set = account.key_set or {"threshold": 1, "keys": [payment["from"]]}
    signers = set(get_signatures(payment))
    may_use_key_sequence = "set_keys" in payment or account.next_sequence == 2**64 - 1
    conditions = {
        "invalid": get_invalid_reason(payment),
        "expired": lifetime_ms < 0,
        "lifetime_too_long": lifetime_ms > config["max_payment_lifetime_ms"],
        "unknown_sender": not account.exists,
        "unauthorized": len(signers) < key_set["threshold"]
        or signers - set(key_set["keys"])
        or (payment.get("uses_key_sequence") and not may_use_key_sequence),
        "stale_sequence": gap < 0,
        "sequence_gap": gap > 0 and not payment["allow_gaps"],
    }
    return next((outcome for outcome, applies in conditions.items() if applies), None)


def apply_payment(
    config: Json, block: Json, account: Account, payment: Json
) -> tuple[Effect, list[Emission]]:
    if outcome := get_free_outcome(config, block, account, payment):
        return Effect(outcome), []
    transfers, amount = list_transfers(payment), get_amount(payment)
    minted = amount if "mint" in payment else 0
    fee, is_allowed = config["fee"] * max(len(transfers), 1), True
    if "mint" in payment or "burn" in payment:
        issuer = config.get("money", {}).get("issuer") or {}
        if is_allowed := issuer.get("address") == payment["from"]:
            supply = int(issuer["genesis_supply"]) + account.minted - account.burned
            fee, is_allowed = 0, supply + minted < 2**64
    if fee > int(payment.get("max_fee", fee)):
        return Effect("fee_too_high"), []
    sequences = account.get_next_sequence(payment), payment["sequence"] + 1
    if payment.get("uses_key_sequence"):
        if "set_keys" in payment and account.next_sequence > account.payment_sequence:
            fee = min(fee, account.balance)
        account.next_key_sequence = sequences[1]
        account.payment_sequence = account.next_sequence if "set_keys" in payment else 0
    else:
        account.next_sequence = sequences[1]
    debit = amount - minted + fee
    if not is_allowed or account.balance < debit:
        fee = min(fee, account.balance)
        account.balance -= fee
        return Effect("insufficient_funds", *sequences, fee), []
    account.balance -= debit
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
    address: str, account: Account, transfer: Json, reserve: int
) -> tuple[str, list[Emission]]:
    """A forwarding account keeps a balance of `reserve`."""
    amount, is_credit = int(transfer["amount"]), transfer["kind"] == "credit"
    can_open = account.exists or is_curve_point(address)
    if is_credit and (account.is_closed or not can_open):
        return "bounced", [(transfer["sender"], {**transfer, "kind": "bounce", "sender": address})]
    account.exists = True
    rule = account.forwarding if is_credit and transfer["hops"] < MAX_HOPS else None
    share = amount * rule["share_basis_points"] // 10_000 if rule else 0
    share = max(0, min(share, account.balance + amount - reserve))
    account.balance += amount - share
    if not (rule and share):
        return "credited", []
    forward = {**transfer, "hops": transfer["hops"] + 1, "sender": address, "amount": str(share)}
    return "forwarded", [(rule["to"], forward)]
