"""What a caller asks a payer to do, and the keys that sign it."""

import copy
import struct
from collections.abc import Sequence
from typing import NamedTuple

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.bindings import crypto_sign

from .actions import MAX_KEYS, Action, BaseAction, Counter, decode_id, normalize_action
from .addresses import decode_address, encode_keys, get_address
from .payment import (
    ALLOW_GAPS,
    HAS_NAMED_COUNTER,
    MAX_REFERENCE_BYTES,
    SIGNING_PREFIX,
    encode_content,
    encode_reference,
)

MAX_IDEMPOTENCY_KEY_BYTES = 255
SIGNATURE_BYTES = 64


class Signer:
    """The keys that sign for `account`, which by default is the address of the only key."""

    def __init__(
        self, keys: Ed25519PrivateKey | Sequence[Ed25519PrivateKey], account: str | None = None
    ) -> None:
        keys = keys if isinstance(keys, Sequence) else [keys]
        addresses = [get_address(key) for key in keys]
        if not 1 <= len(set(addresses)) == len(addresses) <= MAX_KEYS:
            raise ValueError(f"keys are {addresses}; expected 1 to {MAX_KEYS} distinct keys")
        if account is None and len(keys) > 1:
            raise ValueError(f"account is required with {len(keys)} keys")
        self.account = account or addresses[0]
        self.sender = decode_address(self.account)
        is_own_key = [decode_address(address) for address in addresses] == [self.sender]
        self.encoded_keys = b"" if is_own_key else encode_keys(addresses)
        # libsodium signs in 60% of OpenSSL's time. Its secret key is the seed and the public key.
        pairs = sorted(
            (key.public_key().public_bytes_raw(), key.private_bytes_raw()) for key in keys
        )
        self._secret_keys = [seed + public_key for public_key, seed in pairs]

    def sign_id(self, payment_id: bytes) -> bytes:
        """Return the signatures that follow a payment's content."""
        message, signatures = SIGNING_PREFIX + payment_id, b""
        for secret_key in self._secret_keys:
            signatures += crypto_sign(message, secret_key)[:SIGNATURE_BYTES]
        return signatures


class Order(NamedTuple):
    """An action that runs at most once per `idempotency_key` in a store."""

    idempotency_key: str
    signer: Signer
    action: Action
    reference: str = ""
    max_fee: int | None = None
    """The highest total fee; by default, twice the fee at the time of signing."""


def check_idempotency_key(key: str) -> None:
    """Raise ValueError unless `key` has 1 to 255 bytes of UTF-8, without NUL."""
    if not 1 <= len(key.encode()) <= MAX_IDEMPOTENCY_KEY_BYTES or "\0" in key:
        raise ValueError(
            f"idempotency_key is {key[:300]!r}; "
            f"expected 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes without NUL"
        )


class EncodedOrder:
    """A validated copy of an order, which later changes of the caller's objects do not affect.

    Orders with one `counter_id` share their sequence numbers. `flags` are those of its payment.
    """

    __slots__ = (
        "action",
        "counter",
        "counter_id",
        "digest",
        "fee_count",
        "flags",
        "max_fee",
        "named_action",
        "reference",
        "signer",
    )

    def __init__(self, order: Order) -> None:
        _, self.signer, action, reference, self.max_fee = order
        action = normalize_action(action)
        action.check_fields()
        self.counter = action.get_counter()
        self.counter_id, self.flags = self.signer.sender, ALLOW_GAPS
        self.named_action: BaseAction | None = None
        if self.counter is not Counter.PAYMENTS:
            self._set_named_counter(action)
        self.fee_count = action.count_fees()
        self.reference = encode_reference(reference)
        if (length := len(self.reference)) > MAX_REFERENCE_BYTES:
            raise ValueError(f"reference has {length} bytes; expected 0 to {MAX_REFERENCE_BYTES}")
        try:
            self.action = action.validate()
            template = encode_content(
                self.signer.sender, 0, 0, self.reference, self.max_fee, None, self.action, b"", 0
            )
        except struct.error as error:
            message = f"expected unsigned integers in {order.action} and max_fee {self.max_fee}"
            raise ValueError(f"{message}: {error}") from None
        # It omits the signers, so that a retry may use the account's new keys.
        self.digest = blake3(template).digest()

    def _set_named_counter(self, action: BaseAction) -> None:
        self.named_action, self.flags = copy.copy(action), HAS_NAMED_COUNTER
        if action.grant_id is None:
            self.counter_id += self.counter.name.encode()
        else:
            self.counter_id += decode_id("grant_id", action.grant_id)
            self.flags |= ALLOW_GAPS
