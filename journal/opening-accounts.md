# The cost of opening an account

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

The first block of a burst exceeds its budget by up to 38%, and so can a Byzantine owner's blocks exceed `max_block_work`. The following budgets converge
within three blocks. The goodput of all-new recipients at saturation has not been measured again.
