"""Recomputes a header's hashes from the replay. See docs/reference/block-format.md."""

import struct
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby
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
    "frozen": 13,
    "hold_expired": 14,
    "limit_exceeded": 15,
    "too_many_holds": 16,
    "too_many_grants": 17,
    "no_active_grant": 18,
    "not_frozen": 19,
}
LEAF_ACCOUNT_COUNT = 16
BUCKET_ACCOUNT_COUNT = 64
CHUNK_ACCOUNT_COUNT = 16_384
KEY_MULTIPLIER = 0x9E3779B97F4A7C15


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
    starts = range(0, account_count, CHUNK_ACCOUNT_COUNT)
    counts = [min(CHUNK_ACCOUNT_COUNT, account_count - start) for start in starts]
    # The manifest's length varies, but that of the chunks follows from their accounts.
    sizes = [(8 + 32 * count, 8 + 16 * count + 32 * sum(divmod(count, 64))) for count in counts]
    index_bytes = 8 * len(counts) + 4 * count_buckets(account_count) + 8 * account_count
    offset = len(content) - index_bytes - sum(map(sum, sizes))
    accounts: list[tuple[str, int]] = []
    for count, (address_bytes, account_bytes) in zip(counts, sizes, strict=True):
        keys = struct.unpack_from("32s" * count, content, offset + 8)
        balances = struct.unpack_from("<" + "Q8x" * count, content, offset + address_bytes + 8)
        accounts.extend(zip(map(encode_address, keys), balances, strict=True))
        offset += address_bytes + account_bytes
    return accounts


def count_buckets(account_count: int) -> int:
    return -(-account_count // BUCKET_ACCOUNT_COUNT)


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
    inbound: list[tuple[tuple[int, int, int, int], bytes]] = []
    for group in block["groups"]:
        encoding, is_hashed = bytearray(b"\0"), True
        for slot in group["slots"]:
            encoding += b"\1"
            for message in slot["messages"]:
                source = message["source"]
                if source["type"] == "external":
                    externals[source["input_index"]] = source["payment"]
                    is_hashed = False
                else:
                    payload = encode_transfer(source["transfer"])
                    key = parse_key(source["key"])
                    encoding += struct.pack("<BQBQI", 4, *key)
                    framing = struct.pack("<QB", source["emitted_lt"], len(payload))
                    inbound.append((key, decode_address(slot["account"]) + framing + payload))
        if is_hashed:
            groups_hasher.update(bytes(encoding))
    for _, entries in groupby(sorted(inbound), lambda entry: entry[0][:3]):
        groups_hasher.update(blake3(b"".join(content for _, content in entries)).digest())
    groups_hasher.update(struct.pack("<Q", block["header"]["end_lt"]))
    externals_hasher = blake3()
    for _, payment in sorted(externals.items()):
        externals_hasher.update(encode_signatures(payment))
    return {"groups_hash": groups_hasher.digest(), "externals_hash": externals_hasher.digest()}


def parse_key(key: Json) -> tuple[int, int, int, int]:
    return key["master_height"], key["source_shard"], key["source_height"], key["index_in_slice"]


def compute_key(address: bytes) -> int:
    state = KEY_MULTIPLIER
    for word in struct.unpack("<4Q", address):
        state = (state ^ word) * KEY_MULTIPLIER % 2**64
        state ^= state >> 32
    return state * KEY_MULTIPLIER % 2**64 >> 32


def hash_accounts(encodings: list[bytes]) -> bytes:
    """Returns the leaf of up to 16 accounts."""
    leaf = b"".join(encoding[1:17] for encoding in encodings).ljust(16 * LEAF_ACCOUNT_COUNT, b"\0")
    extensions = [encoding[21:] for encoding in encodings]
    if any(extensions):
        hashes = (blake3(content).digest() if content else ZERO_HASH for content in extensions)
        leaf += b"".join(hashes).ljust(32 * LEAF_ACCOUNT_COUNT, b"\0")
    return blake3(leaf).digest()


class Column:
    """A tree in which a parent is the hash of four nodes. Only changed paths are hashed again."""

    def __init__(self, chunk_level: int) -> None:
        self.chunk_level = chunk_level
        self.levels: defaultdict[int, dict[int, bytes]] = defaultdict(dict)

    def update_root(self, changed_leaves: dict[int, bytes]) -> bytes:
        self.levels[0].update(changed_leaves)
        changed_indexes, level = set(changed_leaves), 0
        while len(nodes := self.levels[level]) > 1 or level < self.chunk_level:
            changed_indexes, level = {index // 4 for index in changed_indexes}, level + 1
            # A new level also lacks the parent of the previous root.
            for index in changed_indexes | ({0} if nodes and not self.levels[level] else set()):
                children = (nodes.get(4 * index + offset, ZERO_HASH) for offset in range(4))
                self.levels[level][index] = blake3(b"".join(children)).digest()
        return nodes.get(0, ZERO_HASH)


class StateTree:
    """One shard's encoded accounts, in order of creation."""

    def __init__(self) -> None:
        self.indexes: dict[str, int] = {}
        self.encodings: list[bytes] = []
        # Each entry is a key, an address and its index.
        self.buckets: list[list[tuple[int, bytes, int]]] = []
        self.columns = Column(5), Column(7), Column(4)
        self.changed_leaves: set[int] = set()
        self.new_addresses: dict[int, bytes] = {}
        self.changed_buckets: set[int] = set()

    def set_account(self, address: str, encoding: bytes) -> None:
        index = self.indexes.setdefault(address, len(self.encodings))
        if index == len(self.encodings):
            self.add_address(decode_address(address), index)
        self.encodings[index : index + 1] = [encoding]
        self.changed_leaves.add(index // LEAF_ACCOUNT_COUNT)

    def add_address(self, address: bytes, index: int) -> None:
        self.new_addresses[index] = address
        entries, count = [(compute_key(address), address, index)], count_buckets(index + 1)
        modulus = 1 << (count - 1).bit_length()
        if count > len(self.buckets):
            self.buckets.append([])
            # The new bucket takes some entries of this one.
            split_index = count - 1 - modulus // 2
            entries, self.buckets[split_index] = entries + self.buckets[split_index], []
            self.changed_buckets |= {split_index, count - 1}
        for entry in entries:
            bucket_index = entry[0] % (modulus if entry[0] % modulus < count else modulus // 2)
            self.buckets[bucket_index].append(entry)
            self.changed_buckets.add(bucket_index)

    def hash_bucket(self, bucket_index: int) -> bytes:
        entries = sorted(self.buckets[bucket_index])
        return blake3(b"".join(struct.pack("<II", i, key) for key, _, i in entries)).digest()

    def compute_root(self) -> bytes:
        count = LEAF_ACCOUNT_COUNT
        changes = (
            {
                index: hash_accounts(self.encodings[index * count : (index + 1) * count])
                for index in self.changed_leaves
            },
            self.new_addresses,
            {index: self.hash_bucket(index) for index in self.changed_buckets},
        )
        self.changed_leaves, self.new_addresses, self.changed_buckets = set(), {}, set()
        return blake3(b"".join(map(Column.update_root, self.columns, changes))).digest()
