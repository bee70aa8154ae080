"""What a payment does. A new action is one subclass of BaseAction, exported in `__init__.py`."""

import enum
import re
import struct
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, ClassVar, Self

from .addresses import check_public_key, decode_address, encode_keys

JsonObject = dict[str, Any]

MAX_TRANSFERS = 255
MAX_KEYS = 8
MAX_BASIS_POINTS = 10_000
_TRANSFER = struct.Struct("<32sQ")


def check_integer(name: str, value: int, max_value: int = 2**64 - 1) -> None:
    """Raise ValueError unless `value` is from 1 to `max_value`."""
    if not (isinstance(value, int) and 1 <= value <= max_value):
        raise ValueError(f"{name} is {value!r}; expected an integer from 1 to {max_value}")


def decode_id(name: str, text: str) -> bytes:
    """Return the bytes of the id of a payment, hold or grant."""
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise ValueError(f"{name} is {text[:100]!r}; expected 64 hexadecimal digits")
    return bytes.fromhex(text)


class Counter(enum.Enum):
    """What an action's sequence number counts."""

    PAYMENTS = enum.auto()
    KEYS = enum.auto()
    HOLD = enum.auto()
    GRANT = enum.auto()
    CONTROL = enum.auto()


# Another party signs their actions, which run on the affected account.
DELEGATED_COUNTERS = (Counter.HOLD, Counter.GRANT, Counter.CONTROL)


ACTION_CLASSES: dict[str, type["BaseAction"]] = {}
"""By `json_field`."""


class BaseAction(ABC):
    """The signed encoding and the JSON form of an action."""

    json_field: ClassVar[str]
    grant_id: str | None = None
    """The grant under which another key signs it. Only transfers and refunds can have one."""

    def __init_subclass__(cls) -> None:
        if "json_field" in vars(cls):
            ACTION_CLASSES[cls.json_field] = cls

    @abstractmethod
    def encode(self) -> bytes:
        """Return the signed bytes, which start with the action's tag."""

    @abstractmethod
    def to_json(self) -> object:
        """Return the value of `json_field` in a body."""

    @classmethod
    @abstractmethod
    def from_json(cls, value: Any) -> Self:
        """Invert `to_json`."""

    def check_fields(self) -> None:  # noqa: B027 (an action may have no fields)
        """Raise ValueError if the chain would refuse the action as malformed."""

    def list_public_keys(self) -> Sequence[str]:
        """Return the addresses that would strand money if nobody could sign for them."""
        return ()

    def count_fees(self) -> int:
        """Return how many times the chain's fee is charged."""
        return 1

    def get_counter(self) -> Counter:
        """Return what its sequence number counts."""
        return Counter.PAYMENTS if self.grant_id is None else Counter.GRANT

    def get_named_sequence(self, account: Mapping[str, Any]) -> int | None:
        """Return the next number of a counter that is not PAYMENTS, from the account's JSON.

        Without such a counter, return that of KEYS. None means that the grant is not active.
        """
        match self.get_counter():
            case Counter.HOLD:
                return 0
            case Counter.CONTROL:
                return int(account["next_control_sequence"])
            case Counter.GRANT:
                for grant in account["grants"]:
                    if grant["id"] == str(self.grant_id).lower():
                        return int(grant.get("next_sequence_decimal", grant["next_sequence"]))
                return None
        return int(account["next_key_sequence"])

    def validate(self) -> bytes:
        """Return the encoding. Raise ValueError if the action would strand money."""
        for address in self.list_public_keys():
            check_public_key(address)
        return self.encode()


@dataclass
class Transfers(BaseAction):
    """Pays each (address, amount) pair. Without `grant_id`, the plain sequence is enough."""

    pairs: Sequence[tuple[str, int]]
    grant_id: str | None = None
    json_field = "transfers"

    def encode(self) -> bytes:
        transfers = [_TRANSFER.pack(decode_address(to), amount) for to, amount in self.pairs]
        head = b"\x00" if self.grant_id is None else b"\x0c" + decode_id("grant_id", self.grant_id)
        return head + bytes((len(transfers),)) + b"".join(transfers)

    def to_json(self) -> object:
        return [{"to": to, "amount": str(amount)} for to, amount in self.pairs]

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls([(transfer["to"], int(transfer["amount"])) for transfer in value])

    def check_fields(self) -> None:
        if not 1 <= len(self.pairs) <= MAX_TRANSFERS:
            raise ValueError(f"got {len(self.pairs)} transfers; expected 1 to {MAX_TRANSFERS}")
        for _, amount in self.pairs:
            check_integer("amount", amount)

    def list_public_keys(self) -> Sequence[str]:
        return [to for to, _ in self.pairs]

    def count_fees(self) -> int:
        return len(self.pairs)


@dataclass(frozen=True)
class Close(BaseAction):
    """Closes the account for good, so that later credits bounce."""

    json_field = "close"

    def encode(self) -> bytes:
        return bytes([1])

    def to_json(self) -> object:
        return True

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls()


@dataclass(frozen=True)
class SetForwarding(BaseAction):
    """Sends `share_basis_points` / 10,000 of each later credit on to the account `to`."""

    to: str
    share_basis_points: int
    json_field = "forwarding"

    def encode(self) -> bytes:
        return struct.pack("<B32sH", 2, decode_address(self.to), self.share_basis_points)

    def to_json(self) -> object:
        return {"to": self.to, "share_basis_points": self.share_basis_points}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["to"], value["share_basis_points"])

    def check_fields(self) -> None:
        if (share := self.share_basis_points) > MAX_BASIS_POINTS:
            raise ValueError(f"share_basis_points is {share}; expected 0 to {MAX_BASIS_POINTS}")

    def list_public_keys(self) -> Sequence[str]:
        return [self.to] if self.share_basis_points else []


@dataclass(frozen=True)
class Mint(BaseAction):
    """Creates `amount` in the account `to`. Only the chain's issuer may."""

    to: str
    amount: int
    json_field = "mint"

    def encode(self) -> bytes:
        return struct.pack("<B32sQ", 3, decode_address(self.to), self.amount)

    def to_json(self) -> object:
        return {"to": self.to, "amount": str(self.amount)}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["to"], int(value["amount"]))

    def check_fields(self) -> None:
        check_integer("amount", self.amount)

    def list_public_keys(self) -> Sequence[str]:
        return [self.to]


@dataclass(frozen=True)
class Burn(BaseAction):
    """Destroys `amount` of the issuer's balance."""

    amount: int
    json_field = "burn"

    def encode(self) -> bytes:
        return struct.pack("<BQ", 4, self.amount)

    def to_json(self) -> object:
        return str(self.amount)

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(int(value))

    def check_fields(self) -> None:
        check_integer("amount", self.amount)


@dataclass(frozen=True)
class SetKeys(BaseAction):
    """Lets any `threshold` of `keys`, which are addresses, control the account."""

    keys: Sequence[str]
    threshold: int
    json_field = "set_keys"

    def get_counter(self) -> Counter:
        return Counter.KEYS

    def encode(self) -> bytes:
        return bytes([5, self.threshold]) + encode_keys(self.keys)

    def to_json(self) -> object:
        return {"threshold": self.threshold, "keys": list(self.keys)}

    @classmethod
    def from_json(cls, value: Any) -> Self:
        return cls(value["keys"], value["threshold"])

    def check_fields(self) -> None:
        # A key has a lower-case and an upper-case address.
        distinct_count = len(set(map(decode_address, self.keys)))
        if not 1 <= self.threshold <= distinct_count == len(self.keys) <= MAX_KEYS:
            raise ValueError(
                f"threshold is {self.threshold} and keys are {self.keys}; "
                f"expected up to {MAX_KEYS} distinct keys, and a threshold from 1 to their count"
            )

    def list_public_keys(self) -> Sequence[str]:
        return self.keys


# Each transfer is an (address, amount) pair.
Action = Sequence[tuple[str, int]] | BaseAction


def normalize_action(action: Action) -> BaseAction:
    """Wrap a sequence of transfers."""
    return action if isinstance(action, BaseAction) else Transfers(action)


def decode_action(body: JsonObject) -> Action:
    """Return the action in a payment's JSON body."""
    for json_field, action_class in ACTION_CLASSES.items():
        value = body.get(json_field)
        if value is not None and value is not False:
            action = action_class.from_json(value)
            if "grant_id" in body:
                # It raises TypeError for an action that has no such field.
                return replace(action, grant_id=body["grant_id"])  # type: ignore[type-var]
            return action.pairs if isinstance(action, Transfers) else action
    raise ValueError(f"expected a body with one of {', '.join(ACTION_CLASSES)}")
