"""Addresses and key files."""

import functools
import json
import operator
import re
import struct
from collections.abc import Sequence
from pathlib import Path

from bech32m.codecs import CHARSET, Encoding, bech32_encode, bech32_polymod, convertbits
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from gmpy2 import jacobi, mpz

ADDRESS_CACHE_SIZE = 4096
_FIELD_PRIME = mpz(2**255 - 19)
_CURVE_D = -121665 * pow(121666, -1, _FIELD_PRIME)
_PREFIX = "rub1"
# 52 characters hold the key and four zero bits, and 6 hold the checksum.
_ADDRESS_PATTERN = re.compile(f"{_PREFIX}[{CHARSET}]{{51}}[qs][{CHARSET}]{{6}}")
_DIGIT_COUNT = 58
_TO_BASE_32 = str.maketrans(CHARSET, "0123456789abcdefghijklmnopqrstuv")
_FEE_POOL_SUFFIX = struct.pack("<3x28s", b"rubicon/fee-pool")


@functools.lru_cache(ADDRESS_CACHE_SIZE)
def encode_address(public_key: bytes) -> str:
    """Return the text form of a 32-byte public key."""
    return str(bech32_encode("rub", bytes(convertbits(public_key, 8, 5)), Encoding.BECH32M))


@functools.cache
def _create_checksum_tables() -> list[dict[str, int]]:
    """Return what each character adds to the checksum at each index. The checksum is linear."""
    return [
        {
            character: bech32_polymod(bytes([value]) + bytes(count))
            ^ bech32_polymod(bytes(count + 1))
            for value, character in enumerate(CHARSET)
        }
        for count in reversed(range(_DIGIT_COUNT))
    ]


def _compute_checksum(digits: str) -> int:
    terms: map[int] = map(operator.getitem, _create_checksum_tables(), digits)
    return functools.reduce(operator.xor, terms)


@functools.cache
def _get_valid_checksum() -> int:
    return _compute_checksum(encode_address(bytes(32)).removeprefix(_PREFIX))


@functools.lru_cache(ADDRESS_CACHE_SIZE)
def decode_address(address: str) -> bytes:
    """Return the public key in `address`. Raise ValueError for a typo."""
    # The library's decoder costs several signatures (`journal/decisions/clients/sdks.md`).
    text = address.lower() if address.isupper() and address.isascii() else address
    digits = text.removeprefix(_PREFIX)
    if not _ADDRESS_PATTERN.fullmatch(text) or _compute_checksum(digits) != _get_valid_checksum():
        raise ValueError(f"{address!r} is not a Bech32m address of 32 bytes with the prefix rub1")
    return (int(digits[:52].translate(_TO_BASE_32), 32) >> 4).to_bytes(32)


@functools.lru_cache(ADDRESS_CACHE_SIZE)
def check_public_key(address: str) -> None:
    """Raise ValueError unless `address` is a point of the curve, or a fee pool."""
    encoding = decode_address(address)
    square = mpz(int.from_bytes(encoding, "little") % 2**255) ** 2
    # x^2 = (y^2 - 1) / (d y^2 + 1) has a solution if the product of the two is a square.
    is_point = jacobi((square - 1) * (_CURVE_D * square + 1), _FIELD_PRIME) >= 0
    if not (is_point or encoding.endswith(_FEE_POOL_SUFFIX)):
        raise ValueError(f"{address} is no public key, so nobody could ever sign for it")


def encode_keys(addresses: Sequence[str]) -> bytes:
    """Return the count of `addresses`, and their keys in ascending order."""
    return bytes([len(addresses)]) + b"".join(sorted(map(decode_address, addresses)))


def get_address(key: Ed25519PrivateKey) -> str:
    """Return the address of the account that `key` controls."""
    return encode_address(key.public_key().public_bytes_raw())


def get_fee_pool(shard: int) -> str:
    """Return the address that forwards the fees of `shard` to the chain's fee account."""
    return encode_address(bytes([shard]) + _FEE_POOL_SUFFIX)


def read_key_file(path: Path) -> Ed25519PrivateKey:
    """Read a file that `rubicon keygen` wrote."""
    seed = bytes.fromhex(json.loads(path.read_text())["seed"])
    return Ed25519PrivateKey.from_private_bytes(seed)
