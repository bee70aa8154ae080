"""Addresses, payment ids and signatures, as docs/reference/api.md specifies them."""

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
ACTION_TAGS = {
    "close": 1,
    "forwarding": 2,
    "mint": 3,
    "burn": 4,
    "set_keys": 5,
    "authorize": 6,
    "capture": 7,
    "void": 8,
    "refund": 9,
    "grant": 10,
    "revoke": 11,
    "freeze": 13,
    "unfreeze": 14,
    "seize": 15,
}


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
    return next((action for action in ACTION_TAGS if payment.get(action)), "transfers")


def get_counter(payment: Json) -> tuple[str, str]:
    """Returns the kind of the payment's counter, and the id of its hold or grant."""
    if action := payment.get("capture") or payment.get("void"):
        return "hold", action["hold_id"]
    if "grant_id" in payment:
        return "grant", payment["grant_id"]
    if get_action(payment) in ("freeze", "unfreeze", "seize"):
        return "control", ""
    return "key-sequence" if payment.get("uses_key_sequence") else "payments", ""


def list_transfers(payment: Json) -> list[Json]:
    """Returns the credits that `payment` emits if it is executed."""
    credits = [payment[name] for name in ("mint", "capture", "refund", "seize") if name in payment]
    return credits or payment.get("transfers", [])


def get_signatures(payment: Json) -> dict[str, str]:
    """Returns the signatures by key, in the payment's order."""
    signers = payment.get("signers") or [{"key": payment["from"], **payment}]
    return {signer["key"]: signer.get("signature", "") for signer in signers}


def encode_signatures(payment: Json) -> bytes:
    return bytes.fromhex("".join(get_signatures(payment).values()))


def encode_keys(addresses: list[str]) -> bytes:
    return bytes([len(addresses)]) + b"".join(map(decode_address, addresses))


def encode_credit(credit: Json) -> bytes:
    return decode_address(credit["to"]) + struct.pack("<Q", int(credit["amount"]))


def encode_threshold(key_set: Json | None) -> bytes:
    return bytes([key_set["threshold"]]) + encode_keys(key_set["keys"]) if key_set else b"\0"


def encode_action(payment: Json) -> bytes:
    name, grant_id = get_action(payment), bytes.fromhex(payment.get("grant_id", ""))
    value, fields = payment[name], b""
    match name:
        case "transfers":
            prefix = b"\x0c" + grant_id if grant_id else b"\0"
            return prefix + bytes([len(value)]) + b"".join(map(encode_credit, value))
        case "forwarding":
            fields = decode_address(value["to"]) + struct.pack("<H", value["share_basis_points"])
        case "mint" | "seize":
            fields = encode_credit(value)
        case "burn":
            fields = struct.pack("<Q", int(value))
        case "set_keys":
            fields = encode_threshold(value)
        case "authorize":
            fields = encode_credit(value) + struct.pack("<I", value["duration_s"])
            fields += encode_threshold(value.get("capture_keys"))
        case "capture":
            fields = bytes.fromhex(value["hold_id"]) + encode_credit(value)
        case "void":
            fields = bytes.fromhex(value["hold_id"])
        case "refund":
            fields = bytes.fromhex(value["payment_id"]) + encode_credit(value)
            fields += bytes([bool(grant_id)]) + grant_id
        case "grant":
            numbers = int(value["limit"]), value["period_s"], value.get("expires_at_ms", 0)
            fields = decode_address(value["key"]) + struct.pack("<QIQ", *numbers)
            fields += b"\1" + decode_address(value["to"]) if "to" in value else b"\0"
        case "revoke":
            fields = decode_address(value["key"])
    return bytes([ACTION_TAGS[name]]) + fields


def encode_content(payment: Json) -> bytes:
    reference: bytes = payment.get("reference", "").encode()
    flags = payment["allow_gaps"] | ("signers" in payment) << 1 | ("max_fee" in payment) << 2
    flags |= (get_counter(payment)[0] != "payments") << 3 | ("nonce" in payment) << 4
    content = bytes([1, flags]) + decode_address(payment["from"])
    content += struct.pack("<QQB", payment["sequence"], payment["expires_at_ms"], len(reference))
    content += reference
    for name in ("max_fee", "nonce"):
        if name in payment:
            content += struct.pack("<Q", int(payment[name]))
    content += encode_action(payment)
    return content + (encode_keys(list(get_signatures(payment))) if "signers" in payment else b"")


def get_sequence_owner(payment: Json) -> bytes:
    """Returns the `sender` of the payment's outcome leaf."""
    sender, (counter, record_id) = decode_address(payment["from"]), get_counter(payment)
    if counter == "payments":
        return sender
    name = f"rubicon/{counter}".encode() + bytes.fromhex(record_id)
    return sender[:4] + blake3(name + sender).digest()[4:]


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
    terms = payment.get("authorize") or payment.get("grant") or {}
    targets += [terms.get("to"), terms.get("key"), *terms.get("capture_keys", {}).get("keys", [])]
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


def derive_controller(seed: int) -> Wallet:
    return Wallet(seed, "controller")


OPENING_BALANCE = 10**12
# Indexes into `derive_funded_wallets`.
ISSUER_INDEX, FEE_ACCOUNT_INDEX = 400, 401
