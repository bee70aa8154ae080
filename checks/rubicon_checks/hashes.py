"""Recomputes a header's hashes from the replay, as docs/block-format.md specifies them."""

import struct
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from .payments import (
    Json,
    decode_address,
    encode_address,
    encode_signatures,
    get_sequence_owner,
)

ZERO_HASH = bytes(32)
OUTCOME_CODES = {
    "executed": 0,
    "insufficient_funds": 1,
    "expired": 2,
    "lifetime_too_long": 3,
    "unknown_sender": 4,
    "stale_sequence": 5,
    "sequence_gap": 6,
    "invalid": 10,
    "unauthorized": 11,
    "fee_too_high": 12,
}
BUCKET_COUNT = 4096
# A snapshot's entry for an account without an extension: address, flags, balance, next_sequence.
OPENING_ENTRY = struct.Struct("<32sBQQ")


class Effect(NamedTuple):
    """What a payment did to its sender, beyond moving its amounts."""

    outcome: str
    first_sequence: int = 0
    next_sequence: int = 0
    fee: int = 0


def hash_leaf(payment: Json, effect: Effect, lt: int) -> bytes:
    leaf = bytes.fromhex(payment["id"]) + get_sequence_owner(payment)
    leaf += struct.pack("<4Q", effect.first_sequence, effect.next_sequence, effect.fee, lt)
    return blake3(leaf + bytes([OUTCOME_CODES[effect.outcome]]) + bytes(31)).digest()


def compute_bounces_root(sources: list[Json]) -> bytes:
    names = sorted((source["key"]["source_shard"], source["emitted_lt"]) for source in sources)
    return compute_list_root([blake3(struct.pack("<BQ55x", *name)).digest() for name in names])


def read_opening_accounts(snapshot_file: Path, account_count: int) -> list[tuple[str, int]]:
    """Returns the addresses and balances of a genesis snapshot, in order of creation."""
    content = snapshot_file.read_bytes()
    entries = OPENING_ENTRY.iter_unpack(
        content[len(content) - account_count * OPENING_ENTRY.size :]
    )
    return [(encode_address(key), balance) for key, _, balance, _ in entries]


def compute_list_root(nodes: list[bytes]) -> bytes:
    while len(nodes) > 1:
        pairs = (b"".join(nodes[index : index + 2]) for index in range(0, len(nodes), 2))
        nodes = [blake3(pair.ljust(64, b"\0")).digest() for pair in pairs]
    return nodes[0] if nodes else ZERO_HASH


def compute_digest(digest: bytes, message: bytes, execution_rounds: int) -> bytes:
    digest += message
    for _ in range(execution_rounds):
        digest = blake3(digest).digest()
    return digest


def encode_transfer(transfer: Json) -> bytes:
    content = bytes([transfer["kind"] == "bounce", transfer["hops"]])
    content += bytes.fromhex(transfer["payment_id"]) + decode_address(transfer["sender"])
    return content + struct.pack("<Q", int(transfer["amount"]))


def compute_diff_root(slices: Iterable[list[Json]]) -> bytes:
    def encode_message(message: Json) -> bytes:
        payload = encode_transfer(message["transfer"])
        prefix = struct.pack("<QB", message["lt"], len(payload))
        return decode_address(message["destination"]) + prefix + payload

    encodings = (b"".join(map(encode_message, messages)) for messages in slices if messages)
    return compute_list_root([blake3(encoding).digest() for encoding in encodings])


def compute_input_hashes(block: Json) -> dict[str, bytes]:
    """Returns the hashes that follow from the exported messages alone, by header field."""
    groups_hasher, externals = blake3(), {}
    for group in block["groups"]:
        encoding, is_hashed = bytearray(b"\0"), True
        for slot in group["slots"]:
            encoding += b"\1" + decode_address(slot["account"])
            for message in slot["messages"]:
                source = message["source"]
                if source["type"] == "external":
                    externals[source["input_index"]] = source["payment"]
                    is_hashed = False
                else:
                    payload = encode_transfer(source["transfer"])
                    encoding += struct.pack("<BQBQI", 4, *parse_key(source["key"]))
                    encoding += struct.pack("<QB", source["emitted_lt"], len(payload)) + payload
        if is_hashed:
            groups_hasher.update(bytes(encoding))
    groups_hasher.update(struct.pack("<Q", block["header"]["end_lt"]))
    externals_hasher = blake3()
    for _, payment in sorted(externals.items()):
        externals_hasher.update(encode_signatures(payment))
    return {"groups_hash": groups_hasher.digest(), "externals_hash": externals_hasher.digest()}


def parse_key(key: Json) -> tuple[int, int, int, int]:
    return key["master_height"], key["source_shard"], key["source_height"], key["index_in_slice"]


class StateTree:
    """One shard's leaves, in order of creation, and the buckets of its addresses."""

    def __init__(self) -> None:
        self.leaves: dict[str, bytes] = {}
        self.buckets = [ZERO_HASH] * BUCKET_COUNT
        self.addresses_root: bytes | None = None

    def set_account(self, address: str, encoding: bytes) -> None:
        if len(encoding) > 31:
            value = b"\xff" + blake3(encoding).digest()[:31]
        else:
            value = bytes([len(encoding)]) + encoding.ljust(31, b"\0")
        key = decode_address(address)
        if address not in self.leaves:
            index = int.from_bytes(key[8:10], "little") % BUCKET_COUNT
            self.buckets[index] = blake3(self.buckets[index] + key).digest()
            self.addresses_root = None
        self.leaves[address] = key + value

    def compute_addresses_root(self) -> bytes:
        self.addresses_root = self.addresses_root or compute_list_root(self.buckets)
        return self.addresses_root

    def compute_root(self) -> bytes:
        level = b"".join(self.leaves.values())
        while len(level) > 32:
            # Two leaves and four nodes both have 128 bytes.
            nodes = (level[offset : offset + 128] for offset in range(0, len(level), 128))
            level = b"".join(blake3(node.ljust(128, b"\0")).digest() for node in nodes)
        return level or ZERO_HASH
