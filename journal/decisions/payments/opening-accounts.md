# The cost of opening an account

**Subject:** A Jacobi symbol for new addresses, and their work

**Status:** Current

## Problem

Under all-new recipients, about 70% of a verifier's CPU went into decompressing addresses: a credit opens an account only if its address is a curve point.
The goodput was 0.52 of the ordinary one.

## The test

The point itself is not needed, only whether `(y² - 1)(d y² + 1)` is a square. Median ns per random address, of 100 alternating passes on one core of a shared Zen 4:

| Method | ns |
|---|---|
| `curve25519-dalek`'s decompression | 4,071 |
| `crypto-bigint`'s `jacobi_symbol_vartime` | 8,215 |
| A binary Jacobi symbol on `u128` halves | 1,084 |
| The same on `u64` limbs, whose number falls as the values shrink (chosen) | 766 |

The guess that a library's Jacobi symbol would beat its square root was wrong. The signature kernel's vectorized square root takes about 480 ns, but needs
batches, and the executor sees one message at a time. An engine that loads a block's accounts in one pass could test the missing ones together.

`build_benchmark openings` builds blocks of 20,000 credits on 780,000 accounts. µs per credit, three runs each:

| Recipients | Decompression | Jacobi symbol |
|---|---|---|
| Existing | 0.52, 0.45, 0.55 | 0.51, 0.52, 0.51 |
| New | 4.78, 5.95, 6.32 | 1.64, 1.63, 1.54 |

## Charging the rest

Opening still adds 1.1 µs, or 11 work units, to a credit that declares 29. But a plan reads no state: a restarted collator and an indexer re-plan a block without it.

| Option | Verdict |
|---|---|
| Declare it for every credit | Ordinary blocks would hold 28% fewer credits |
| Let the planner look up accounts, and record what it saw | Planning would wait for cold addresses, and every reader of blocks would need that record |
| A header field, which lowers the next block's allowance | Binds a Byzantine owner, but that may already name `max_block_work` as its budget |
| Count it after execution, in the replicas' meters and the owner's next budget | Chosen. No format changes |

The first block of a burst exceeds its budget by up to 38% in these units, and the following budgets converge within three blocks. `max_block_work` is sized at 100 ns per unit, which a credit does not need:
one that opens an account takes about 0.9 µs of its 2.9, or 1.7 if its block has an address off the curve. So the limit still bounds a block's time, and the planner does not count openings.

## One test per block

The symbol was still 62% of what new recipients added to a verifier, and their goodput was 0.77 of the ordinary one. `validator_loop 16 312000 new`, ns per payment on a shared Zen 5, where existing recipients take 530:

| Method | ns |
|---|---|
| One symbol per address | 1,861; 1,838 |
| Pornin's method, with 29 steps at a time on one-word approximations | 1,824, against 1,792 in that run. It shortens the dependency chain, but has as many instructions, which bind on a core with two busy threads. Removed |
| **64 symbols per block, of the products of secret random subsets** | 1,276; 1,045 |

A product of squares is a square, and one other factor makes each subset's product a non-square with a probability of 1/2. So a block with a bad address passes with 2^-64, as one with a bad signature does.
Eight tables of 256 buckets give the 64 products in eight multiplications per address. If the test fails, each address is tested alone, as before, so a sender of bad addresses gains about a fifth over the old cost.
