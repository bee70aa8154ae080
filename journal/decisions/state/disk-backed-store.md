# A disk-backed store, or our own columns

**Subject:** QMDB costs three to four times the budget

**Status:** Rejected in favor of [State layout](state-layout.md)

## Problem

A billion accounts do not fit today's layout. Before we built another, we asked whether a library's authenticated store could hold them within the CPU budget:
1 µs per payment for everything but signatures. A payment updates two accounts.

## Measurement

QMDB, from `commonware-storage` 2026.10.0, with that crate's own benchmark:

```sh
cargo bench --bench constantinople -- DATABASE 0 15 KEYS 22500 1 22500 1 1048576
```

That is one thread, a page cache that holds everything, and batches of 22,500 uniform reads and updates: one shard's block at 1.2 million payments/s.
Keys and values have 32 bytes, and the hash is SHA-256. The time covers the reads and the new root, but neither applying nor committing the batch, so it is a lower bound.
Each figure is the median of 15 batches of one run, on a shared machine.

| µs per payment | 78,000 keys | 16 million keys |
|---|---|---|
| `current::unordered::fixed::mmb`, which cannot prove absence | 3.0 | 3.1 |
| `current::ordered::fixed::mmb` | 3.2 | 4.3 |

## Decision

QMDB hardly slows with its size, but it needs three to four times the whole budget before any disk access. At 1.2 million payments/s, that alone is 3.6 to 5.1 of a validator's four cores.
So the state has its own columns. NOMT was not timed.
