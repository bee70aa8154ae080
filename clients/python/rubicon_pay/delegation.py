"""The actions of holds, refunds, grants and an issuer's controls."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Self

from .actions import BaseAction, Counter, JsonObject, SetKeys, check_integer, decode_id
from .addresses import decode_address

MAX_HOLD_DURATION_S = 31 * 86_400


def _encode_transfer(to: str, amount: int) -> bytes:
    return struct.pack("<32sQ", decode_address(to), amount)


def _encode_optional(value: bytes | None) -> bytes:
    return b"\x00" if value is None else b"\x01" + value


def _omit_absent(**fields: object) -> JsonObject:
    return {name: value for name, value in fields.items() if value is not None}


@dataclass(frozen=True)
class Authorize(BaseAction):
    """Reserves `amount` for `to`. The payment's id names the hold.

    `capture_keys` is the payee's key set, or None if its address is its only key.
    `Client.create_authorization` reads it.
    """

    to: str
    amount: int
    duration_s: int
    capture_keys: SetKeys | None
    json_field = "authorize"

    def encode(self) -> bytes:
        keys = self.capture_keys.encode()[1:] if self.capture_keys else b"\x00"
        duration = struct.pack("<I", self.duration_s)
        return b"\x06" + _encode_transfer(self.to, self.amount) + duration + keys

    def to_json(self) -> object:
        keys = self.capture_keys.to_json() if self.capture_keys else None
        return _omit_absent(
            to=self.to, amount=str(self.amount), duration_s=self.duration_s, capture_keys=keys
        )

    @classmethod
    def from_json(cls, value: Any) -> Self:
        keys = SetKeys.from_json(value["capture_keys"]) if value.get("capture_keys") else None
        return cls(value["to"], int(value["amount"]), value["duration_s"], keys)

    def check_fields(self) -> None:
        check_integer("amount", self.amount)
        check_integer("duration_s", self.duration_s, MAX_HOLD_DURATION_S)
        if self.capture_keys:
            self.capture_keys.check_fields()

    def list_public_keys(self) -> Sequence[str]:
        return [self.to, *(self.capture_keys.keys if self.capture_keys else ())]

    def count_fees(self) -> int:
        return 2


@dataclass(frozen=True)
class Capture(BaseAction):
    """Pays `amount` of a hold to its payee `to`, and releases the rest. It runs on the payer."""

    hold_id: str
    to: str
    amount: int
    json_field = "capture"

    def encode(self) -> bytes:
        return b"\x07" + decode_id("hold_id", self.hold_id) + _encode_transfer(self.to, self.amount)

    def to_json(self) -> object:
        return {"hold_id": self.hold_id, "to": self.to, "amount": str(self.amount)}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["hold_id"], value["to"], int(value["amount"]))

    def check_fields(self) -> None:
        check_integer("amount", self.amount)

    def list_public_keys(self) -> Sequence[str]:
        return [self.to]

    def count_fees(self) -> int:
        return 0

    def get_counter(self) -> Counter:
        return Counter.HOLD


@dataclass(frozen=True)
class Void(BaseAction):
    """Releases a hold. It runs on the payer, and the payee signs it."""

    hold_id: str
    json_field = "void"

    def encode(self) -> bytes:
        return b"\x08" + decode_id("hold_id", self.hold_id)

    def to_json(self) -> object:
        return {"hold_id": self.hold_id}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["hold_id"])

    def count_fees(self) -> int:
        return 0

    def get_counter(self) -> Counter:
        return Counter.HOLD


@dataclass(frozen=True)
class Refund(BaseAction):
    """Pays `amount` to `to`, and names the payment that it returns. Nothing limits the amount."""

    payment_id: str
    to: str
    amount: int
    grant_id: str | None = None
    json_field = "refund"

    def encode(self) -> bytes:
        grant_id = None if self.grant_id is None else decode_id("grant_id", self.grant_id)
        head = b"\x09" + decode_id("payment_id", self.payment_id)
        return head + _encode_transfer(self.to, self.amount) + _encode_optional(grant_id)

    def to_json(self) -> object:
        return {"payment_id": self.payment_id, "to": self.to, "amount": str(self.amount)}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["payment_id"], value["to"], int(value["amount"]))

    def check_fields(self) -> None:
        check_integer("amount", self.amount)

    def list_public_keys(self) -> Sequence[str]:
        return [self.to]


@dataclass(frozen=True)
class Grant(BaseAction):
    """Lets `key` pay up to `limit` per period, fees included; only to `to`, if that is given."""

    key: str
    limit: int
    period_s: int
    to: str | None = None
    expires_at_ms: int | None = None
    json_field = "grant"

    def encode(self) -> bytes:
        key, expires_at_ms = decode_address(self.key), self.expires_at_ms or 0
        payee = _encode_optional(None if self.to is None else decode_address(self.to))
        return struct.pack("<B32sQIQ", 10, key, self.limit, self.period_s, expires_at_ms) + payee

    def to_json(self) -> object:
        terms = {"key": self.key, "limit": str(self.limit), "period_s": self.period_s}
        return terms | _omit_absent(to=self.to, expires_at_ms=self.expires_at_ms)

    @classmethod
    def from_json(cls, value: Any) -> Self:
        scope = value.get("to"), value.get("expires_at_ms")
        return cls(value["key"], int(value["limit"]), value["period_s"], *scope)

    def check_fields(self) -> None:
        check_integer("limit", self.limit)
        check_integer("period_s", self.period_s, 2**32 - 1)
        if self.expires_at_ms is not None:
            check_integer("expires_at_ms", self.expires_at_ms, 2**53 - 1)

    def list_public_keys(self) -> Sequence[str]:
        return [self.key] if self.to is None else [self.key, self.to]


@dataclass(frozen=True)
class Revoke(BaseAction):
    """Ends the grant of `key`."""

    key: str
    json_field = "revoke"

    def encode(self) -> bytes:
        return b"\x0b" + decode_address(self.key)

    def to_json(self) -> object:
        return {"key": self.key}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["key"])


class _ControlOrder(BaseAction):
    """An action that the chain's controllers sign."""

    def to_json(self) -> object:
        return True

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls()

    def count_fees(self) -> int:
        return 0

    def get_counter(self) -> Counter:
        return Counter.CONTROL


@dataclass(frozen=True)
class Freeze(_ControlOrder):
    """Stops the account's debits."""

    json_field = "freeze"

    def encode(self) -> bytes:
        return b"\x0d"


@dataclass(frozen=True)
class Unfreeze(_ControlOrder):
    """Allows the account's debits again."""

    json_field = "unfreeze"

    def encode(self) -> bytes:
        return b"\x0e"


@dataclass(frozen=True)
class Seize(_ControlOrder):
    """Moves `amount` from the frozen account to `to`."""

    to: str
    amount: int
    json_field = "seize"

    def encode(self) -> bytes:
        return b"\x0f" + _encode_transfer(self.to, self.amount)

    def to_json(self) -> object:
        return {"to": self.to, "amount": str(self.amount)}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["to"], int(value["amount"]))

    def check_fields(self) -> None:
        check_integer("amount", self.amount)

    def list_public_keys(self) -> Sequence[str]:
        return [self.to]
