"""The signing format, which `docs/reference/api.md` specifies."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .actions import DELEGATED_COUNTERS, Action, JsonObject, decode_action, normalize_action
from .addresses import decode_address, encode_keys, get_address

SIGNING_PREFIX = b"\x12rubicon-payment-v1"
ALLOW_GAPS, HAS_SIGNERS, HAS_MAX_FEE, HAS_NAMED_COUNTER, HAS_NONCE = 1, 2, 4, 8, 16
DEFAULT_MAX_FEE_FACTOR = 2
MAX_REFERENCE_BYTES = 64
_HEADER = struct.Struct("<BB32sQQB")
_UINT64 = struct.Struct("<Q")


def compute_default_max_fee(fee_count: int, fee: int) -> int:
    """Return the `max_fee` of an action that is charged `fee_count` times the current `fee`."""
    return min(DEFAULT_MAX_FEE_FACTOR * fee_count * fee, 2**64 - 1)


def encode_reference(reference: str) -> bytes:
    """Return the UTF-8 encoding, in which surrogate escapes stand for other bytes."""
    return reference.encode(errors="surrogateescape")


def encode_content(
    sender: bytes,
    sequence: int,
    expires_at_ms: int,
    reference: bytes,
    max_fee: int | None,
    nonce: int | None,
    action: bytes,
    signers: bytes,
    flags: int,
) -> bytes:
    """Return what a payment's id covers. `flags` needs only ALLOW_GAPS and HAS_NAMED_COUNTER."""
    body = reference
    if max_fee is not None:
        flags |= HAS_MAX_FEE
        body += _UINT64.pack(max_fee)
    if nonce is not None:
        flags |= HAS_NONCE
        body += _UINT64.pack(nonce)
    if signers:
        flags |= HAS_SIGNERS
    header = _HEADER.pack(1, flags, sender, sequence, expires_at_ms, len(reference))
    return header + body + action + signers


def _sign_id(payment_id: str, key: Ed25519PrivateKey) -> str:
    return key.sign(SIGNING_PREFIX + bytes.fromhex(payment_id)).hex()


@dataclass(frozen=True)
class Payment:
    """The signed fields of a payment. `transfers` can also be any other Action."""

    transfers: Action
    sequence: int
    expires_at_ms: int
    reference: str = ""
    allow_gaps: bool = False
    max_fee: int | None = None
    """The highest total fee at which the payment may execute."""
    uses_key_sequence: bool = False
    """Whether `sequence` is the account's `next_key_sequence`, as for SetKeys."""
    nonce: int | None = None
    """A random number that keeps equal payments of different callers distinct."""

    @classmethod
    def from_body(cls, body: JsonObject) -> Self:
        """Read a body that was prepared elsewhere, so that a signer can check and `cosign` it.

        Raise ValueError unless its `id` is the hash of the returned fields.
        """
        if (computed_id := cls.compute_id(body)) != body["id"]:
            raise ValueError(f"id is {body['id']}, but the other fields give {computed_id}")
        return cls._decode_body(body)

    @classmethod
    def compute_id(cls, body: JsonObject) -> str:
        """Return the id that the fields of `body` give, whatever its `id` says."""
        signers = [entry["key"] for entry in body.get("signers", [])]
        payment = cls._decode_body(body)
        return str(payment._create_body(body["chain_id"], body["from"], signers)["id"])

    @classmethod
    def _decode_body(cls, body: JsonObject) -> Self:
        reference_bytes = bytes.fromhex(body.get("reference_hex", ""))
        return cls(
            decode_action(body),
            int(body["sequence"]),
            int(body["expires_at_ms"]),
            body.get("reference") or reference_bytes.decode(errors="surrogateescape"),
            body.get("allow_gaps", False),
            int(body["max_fee"]) if "max_fee" in body else None,
            body.get("uses_key_sequence", False),
            int(body["nonce"]) if "nonce" in body else None,
        )

    def encode(self, sender: bytes, signers: Sequence[str] = ()) -> bytes:
        """Return the content that the payment id covers."""
        action = normalize_action(self.transfers)
        has_named_counter = self.uses_key_sequence or action.get_counter() in DELEGATED_COUNTERS
        return encode_content(
            sender,
            self.sequence,
            self.expires_at_ms,
            encode_reference(self.reference),
            self.max_fee,
            self.nonce,
            action.encode(),
            encode_keys(signers) if signers else b"",
            self.allow_gaps * ALLOW_GAPS | has_named_counter * HAS_NAMED_COUNTER,
        )

    def sign(self, chain_id: str, key: Ed25519PrivateKey) -> JsonObject:
        """Return the body for `POST /v1/payments`, from the account whose address is `key`'s."""
        body = self._create_body(chain_id, get_address(key), [])
        return body | {"signature": _sign_id(body["id"], key)}

    def prepare(self, chain_id: str, account: str, signers: Sequence[str]) -> JsonObject:
        """Return a body from `account` that each of `signers` has yet to `cosign`."""
        entries = [{"key": address} for address in sorted(signers, key=decode_address)]
        return self._create_body(chain_id, account, signers) | {"signers": entries}

    def cosign(self, body: JsonObject, key: Ed25519PrivateKey) -> JsonObject:
        """Return `body` with the signature of `key`. It signs this payment's own fields."""
        signers = [entry["key"] for entry in body["signers"]]
        payment_id = self._create_body(body["chain_id"], body["from"], signers)["id"]
        entries = [dict(entry) for entry in body["signers"]]
        entries[signers.index(get_address(key))]["signature"] = _sign_id(payment_id, key)
        return body | {"signers": entries}

    def _create_body(self, chain_id: str, account: str, signers: Sequence[str]) -> JsonObject:
        content = self.encode(decode_address(account), signers)
        body: JsonObject = {
            "chain_id": chain_id,
            "id": blake3(bytes.fromhex(chain_id) + content).hexdigest(),
            "from": account,
            "sequence": self.sequence,
            "allow_gaps": self.allow_gaps,
            "expires_at_ms": self.expires_at_ms,
            "reference": self.reference,
        }
        if self.max_fee is not None:
            body["max_fee"] = str(self.max_fee)
        if self.nonce is not None:
            body["nonce"] = str(self.nonce)
        if self.uses_key_sequence:
            body["uses_key_sequence"] = True
        action = normalize_action(self.transfers)
        if action.grant_id is not None:
            body["grant_id"] = action.grant_id
        return body | {action.json_field: action.to_json()}
