"""What a payer answers."""

from typing import NamedTuple

from .generated import rubicon_pb2 as proto

EXECUTED_STATUSES = frozenset(
    (proto.PAYMENT_STATUS_SETTLED, proto.PAYMENT_STATUS_BOUNCED, proto.PAYMENT_STATUS_FAILED)
)
# The payment has not run and never can, so the order may be signed again.
VOID_STATUSES = frozenset((proto.PAYMENT_STATUS_EXPIRED, proto.PAYMENT_STATUS_SUPERSEDED))
_STATUS_NAMES = {
    number: name.removeprefix("PAYMENT_STATUS_").lower()
    for name, number in proto.PaymentStatus.items()
}
_REASON_NAMES = {
    number: name.removeprefix("REASON_").lower() for name, number in proto.Reason.items() if number
}
_IS_DEBITED = {"settled": True, "bounced": True, "debited": True, "failed": False}


class Result(NamedTuple):
    """What is known about an idempotency key."""

    idempotency_key: str
    status: str
    """A status of `docs/reference/api.md`, or `cancelled`."""
    is_debited: bool | None
    """False means that this key never pays. None is undecided: retry with the same key."""
    id: str = ""
    """The id of the key's last signed payment, if the call has read or signed one."""
    reason: str | None = None
    fee: int = 0
    height: int = 0
    master_height: int = 0
    bounced_transfers: tuple[int, ...] = ()
    message: str = ""
    """Why the call ended without a decision."""


def convert_result(key: str, payment_id: bytes, result: proto.PaymentResult) -> Result:
    """Describe a key by a result that is not in VOID_STATUSES."""
    status = _STATUS_NAMES.get(result.status, "unknown")
    return Result(
        key,
        status,
        _IS_DEBITED.get(status),
        payment_id.hex(),
        _REASON_NAMES.get(result.reason),
        result.fee,
        result.height,
        result.master_height,
        tuple(result.bounced_transfers) if status == "bounced" else (),
    )


def convert_stored_result(key: str, payment_id: bytes, result: proto.PaymentResult) -> Result:
    """Describe a decided key. A stored result that is no execution means `cancelled`."""
    if result.status in EXECUTED_STATUSES:
        return convert_result(key, payment_id, result)
    return Result(key, "cancelled", False, payment_id.hex(), _REASON_NAMES.get(result.reason))
