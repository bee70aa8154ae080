"""Addresses, payment ids and signatures, as docs/api.md specifies them."""

import struct
from functools import cache
from typing import Any

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

Json = dict[str, Any]

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
GENERATORS = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
MAX_AMOUNT = 2**64 - 1
SIGNATURE_PREFIX = b"\x12rubicon-payment-v1"


def encode_address(public_key: bytes) -> str:
    """Returns `public_key` in Bech32m (BIP 350) with the prefix `rub`."""
    bits = int.from_bytes(public_key) << 4
    digits = [bits >> shift & 31 for shift in range(255, -1, -5)]
    checksum = 1
    for value in [3, 3, 3, 0, 18, 21, 2, *digits, 0, 0, 0, 0, 0, 0]:
        top, checksum = checksum >> 25, (checksum & 0x1FFFFFF) << 5 ^ value
        for index, generator in enumerate(GENERATORS):
            checksum ^= generator * (top >> index & 1)
    digits += [(checksum ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return "rub1" + "".join(ALPHABET[digit] for digit in digits)


# The keys of small order that the traffic uses: all zeros, and the identity point.
UNSAFE_ADDRESSES = [encode_address(bytes([first_byte]) + bytes(31)) for first_byte in (0, 1)]


@cache
def decode_address(address: str) -> bytes:
    bits = 0
    for character in address[4:-6]:
        bits = bits << 5 | ALPHABET.index(character)
    return (bits >> 4).to_bytes(32)


def get_shard(address: str, shard_count: int) -> int:
    return int.from_bytes(decode_address(address)[:4], "little") % shard_count


def encode_content(payment: Json) -> bytes:
    reference: bytes = payment.get("reference", "").encode()
    content = bytes([1, payment["allow_gaps"]]) + decode_address(payment["from"])
    content += struct.pack("<QQB", payment["sequence"], payment["expires_at_ms"], len(reference))
    content += reference
    if payment.get("close"):
        content += b"\x01"
    elif rule := payment.get("forwarding"):
        content += b"\x02" + decode_address(rule["to"])
        content += struct.pack("<H", rule["share_basis_points"])
    else:
        content += bytes([0, len(payment["transfers"])])
        for transfer in payment["transfers"]:
            content += decode_address(transfer["to"]) + struct.pack("<Q", int(transfer["amount"]))
    return content


def compute_id(payment: Json) -> str:
    return blake3(bytes.fromhex(payment["chain_id"]) + encode_content(payment)).hexdigest()


def has_valid_signature(payment: Json) -> bool:
    message = SIGNATURE_PREFIX + bytes.fromhex(compute_id(payment))
    try:
        key = VerifyKey(decode_address(payment["from"]))
        key.verify(message, bytes.fromhex(payment["signature"]))
    except BadSignatureError:
        return False
    return True


def get_invalid_reason(payment: Json) -> str | None:
    """Returns the reason for which protocol version 2 never executes `payment`, if it has one."""
    if payment["allow_gaps"] and payment["sequence"] >= 2**63:
        return "sequence_too_high"
    targets = [transfer["to"] for transfer in payment.get("transfers", [])]
    if (rule := payment.get("forwarding")) and rule["share_basis_points"]:
        targets.append(rule["to"])
    return "unsafe_address" if any(target in UNSAFE_ADDRESSES for target in targets) else None


class Wallet:
    """A key derived from `seed` and `name`, and the account's next unused sequence number."""

    def __init__(self, seed: int, name: str) -> None:
        self.key = SigningKey(blake3(f"checks/{seed}/{name}".encode()).digest())
        self.address = encode_address(bytes(self.key.verify_key))
        self.next_sequence = 0

    def sign_payment(self, fields: Json) -> Json:
        payment_id = compute_id(fields)
        signature = self.key.sign(SIGNATURE_PREFIX + bytes.fromhex(payment_id)).signature
        return {**fields, "id": payment_id, "signature": signature.hex()}


def derive_funded_wallets(seed: int) -> list[Wallet]:
    """Returns the wallets to which the genesis must give `OPENING_BALANCE` each."""
    return [Wallet(seed, f"funded/{index}") for index in range(1000)]


OPENING_BALANCE = 10**12
