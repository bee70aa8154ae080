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


@cache
def is_curve_point(address: str) -> bool:
    """Whether x^2 = (y^2 - 1) / (d y^2 + 1) has a solution, for the y of `address` (RFC 8032)."""
    prime, y = 2**255 - 19, int.from_bytes(decode_address(address), "little") % 2**255
    d = -121665 * pow(121666, -1, prime)
    return pow((y * y - 1) * (d * y * y + 1), (prime - 1) // 2, prime) != prime - 1


def get_shard(address: str, shard_count: int) -> int:
    return int.from_bytes(decode_address(address)[:4], "little") % shard_count


def get_action(payment: Json) -> str:
    actions = ("close", "forwarding", "mint", "burn", "set_keys")
    return next((action for action in actions if payment.get(action)), "transfers")


def list_transfers(payment: Json) -> list[Json]:
    """Returns the credits that `payment` emits if it is executed."""
    return [payment["mint"]] if "mint" in payment else payment.get("transfers", [])


def get_signatures(payment: Json) -> dict[str, str]:
    """Returns the signatures by key, in the payment's order."""
    signers = payment.get("signers") or [{"key": payment["from"], **payment}]
    return {signer["key"]: signer.get("signature", "") for signer in signers}


def encode_signatures(payment: Json) -> bytes:
    return bytes.fromhex("".join(get_signatures(payment).values()))


def encode_keys(addresses: list[str]) -> bytes:
    return bytes([len(addresses)]) + b"".join(map(decode_address, addresses))


def encode_content(payment: Json) -> bytes:
    reference: bytes = payment.get("reference", "").encode()
    flags = payment["allow_gaps"] | ("signers" in payment) << 1 | ("max_fee" in payment) << 2
    flags |= payment.get("uses_key_sequence", False) << 3 | ("nonce" in payment) << 4
    content = bytes([1, flags]) + decode_address(payment["from"])
    content += struct.pack("<QQB", payment["sequence"], payment["expires_at_ms"], len(reference))
    content += reference
    for name in ("max_fee", "nonce"):
        if name in payment:
            content += struct.pack("<Q", int(payment[name]))
    if payment.get("close"):
        content += b"\x01"
    elif rule := payment.get("forwarding"):
        content += b"\x02" + decode_address(rule["to"])
        content += struct.pack("<H", rule["share_basis_points"])
    elif mint := payment.get("mint"):
        content += b"\x03" + decode_address(mint["to"]) + struct.pack("<Q", int(mint["amount"]))
    elif "burn" in payment:
        content += struct.pack("<BQ", 4, int(payment["burn"]))
    elif key_set := payment.get("set_keys"):
        content += bytes([5, key_set["threshold"]]) + encode_keys(key_set["keys"])
    else:
        content += bytes([0, len(payment["transfers"])])
        for transfer in payment["transfers"]:
            content += decode_address(transfer["to"]) + struct.pack("<Q", int(transfer["amount"]))
    return content + (encode_keys(list(get_signatures(payment))) if "signers" in payment else b"")


def get_sequence_owner(payment: Json) -> bytes:
    """Returns the `sender` of the payment's outcome leaf."""
    sender = decode_address(payment["from"])
    if payment.get("uses_key_sequence"):
        return sender[:4] + blake3(b"rubicon/key-sequence" + sender).digest()[4:]
    return sender


def compute_id(payment: Json) -> str:
    return blake3(bytes.fromhex(payment["chain_id"]) + encode_content(payment)).hexdigest()


def has_valid_signature(payment: Json) -> bool:
    message = SIGNATURE_PREFIX + bytes.fromhex(compute_id(payment))
    try:
        for key, signature in get_signatures(payment).items():
            VerifyKey(decode_address(key)).verify(message, bytes.fromhex(signature))
    except BadSignatureError:
        return False
    return True


def get_invalid_reason(payment: Json) -> str | None:
    """Returns the reason for which the chain never executes `payment`, if it has one."""
    if payment["allow_gaps"] and payment["sequence"] >= 2**63:
        return "sequence_too_high"
    targets = [transfer["to"] for transfer in list_transfers(payment)]
    targets += payment.get("set_keys", {}).get("keys", [])
    if (rule := payment.get("forwarding")) and rule["share_basis_points"]:
        targets.append(rule["to"])
    return "unsafe_address" if any(target in UNSAFE_ADDRESSES for target in targets) else None


class Wallet:
    """A key derived from `seed` and `name`, and the account's next unused sequence number."""

    def __init__(self, seed: int, name: str) -> None:
        self.key = SigningKey(blake3(f"checks/{seed}/{name}".encode()).digest())
        self.address = encode_address(bytes(self.key.verify_key))
        self.next_sequence = 0
        # If not empty: the wallets that sign in place of `key`, in ascending key order.
        self.signers: list[Wallet] = []

    def sign_id(self, payment_id: str) -> str:
        return self.key.sign(SIGNATURE_PREFIX + bytes.fromhex(payment_id)).signature.hex()

    def sign_payment(self, fields: Json) -> Json:
        if not self.signers:
            payment_id = compute_id(fields)
            return {**fields, "id": payment_id, "signature": self.sign_id(payment_id)}
        payment_id = compute_id({**fields, "signers": [{"key": w.address} for w in self.signers]})
        signers = [{"key": w.address, "signature": w.sign_id(payment_id)} for w in self.signers]
        return {**fields, "id": payment_id, "signers": signers}


def derive_funded_wallets(seed: int) -> list[Wallet]:
    """Returns the wallets to which the genesis must give `OPENING_BALANCE` each."""
    return [Wallet(seed, f"funded/{index}") for index in range(1000)]


OPENING_BALANCE = 10**12
# Indexes into `derive_funded_wallets`.
ISSUER_INDEX, FEE_ACCOUNT_INDEX = 400, 401
