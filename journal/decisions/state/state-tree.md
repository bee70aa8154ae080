# State tree

**Subject:** The accounts' Merkle tree up to 0.6.0

**Status:** Superseded by [State layout](state-layout.md)

This was the layout up to 0.6.0, which has the example below. [Columns](state-layout.md) replaced it.

A block changes about 4,800 of 78,000 accounts, and must have a new Merkle root within its budget of
1 µs per payment, which is 500 ns per changed account for everything.

Accounts are in a dense array in order of creation, so the tree is balanced whatever addresses people
choose, and a path needs no pointers. The price is that a proof cannot show that an account is absent.

`cargo run --release -p rubicon-collator --example tree_layouts`, cold caches, median of 21 updates, one
run on a busy machine. Times are nanoseconds per changed account.

| Leaves per bottom node | Arity | 4,800 of 78,000 | 4,800 of 780,000 | 120,000 of 1 million | Bytes per account | Proof at 78,000 |
|---|---|---|---|---|---|---|
| 1, with `blake3::hash` | 2 | 623 | 1,172 | 599 | 64 | 544 |
| 1 | 2 | 175 | 437 | 168 | 64 | 544 |
| 1 | 4 | 150 | 373 | 214 | 42 | 864 |
| **2** | **4** | **153** | **376** | **199** | **21** | **832** |
| 4 | 8 | 122 | 335 | 127 | 9 | 1,312 |
| 2 | 16 | 138 | 364 | 138 | 17 | 1,984 |

Hashing many nodes per call gains 2.7-3.6 times by itself. The layout matters far less.

I chose the layout by counting compressions before measuring, and expected arity 8 to lose because it
hashes more unchanged bytes. It is 11-36% faster, presumably because cache misses cost more than
compressions. That is about 60 ns of a typical payment's 930, for proofs 58% larger, so I kept arity 4.

## Around the tree

- An undo log keeps the overwritten accounts and nodes. Reverting hashes nothing, and the final state can
  be read and proved while unfinalized blocks are on top.
- With 1 million accounts the process grows by 138 bytes per account: 56 for the account, 21 for the
  tree, and the rest for the index and the allocator.
- Capturing a snapshot of them copies page pointers, in 0.1 ms. Loading and checking it takes 260 ms.
