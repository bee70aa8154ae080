# The owner's check with AVX2

**Subject:** Cached keys in the library's batch equation

**Status:** Current

## Problem

`peak.toml` at 0.6 of its duration, in turn on a 32-core Zen 3 without AVX-512 that ran nothing else. 4d321dca has the columnar state, [FMA products](float-multiplication.md),
the [job order](job-order.md) and [recipients by index](../protocol/recipient-indexes.md). Every audit was clean.

| | 0.6.0 | 4d321dca | Ratio of the medians | Target |
|---|---|---|---|---|
| µs per payment in a verifier | 10.80; 10.05; 10.35 | 5.98; 6.84; 6.89 | 0.66 | 0.5 |
| µs per payment in the collators | 42.7; 39.2; 39.6 | 37.7; 40.7; 40.8 | 1.03 | 0.8 |
| p99, ms | 3,161; 1,739; 1,787 | 1,348; 1,382; 1,384 | | |

Nearly half of the collators' time is the owner's check in `ed25519-zebra`, which must stay independent of the kernel. Half of that is two square roots in scalar code.

## Options

| Option | Verdict |
|---|---|
| The kernel, with the library on a sample | About 12 µs less. But a defect of the kernel could then admit a forgery |
| The kernel's roots, checked by the library | `curve25519-dalek` cannot make a point from coordinates |
| The same with arkworks | About 12 µs by count, against 18, for a large new dependency |
| **Zebra's equation over dalek, with cached keys and 64-bit weights** | Chosen. Only the 25 lines of the equation are ours |

[An earlier entry](avx2-signatures.md) rejected a cache of dalek's points as 800 MB for 5 million accounts. That was for a verifier. An owner sees one shard's senders, 78,000 of them here.

Median µs of thread CPU time per signature, in 61 alternating batches of 700, on a Zen 4 with a load average of 80:

| Zebra | New keys | Cached keys |
|---|---|---|
| 22.3 | 21.9 | 15.7 |

With a billion accounts and uniform senders, the cache gains nothing, and costs nothing measurable. With AVX-512 the owner still uses commonware, at 6.6 µs.

## What stands in the way of 0.8

With every key cached this saves about 5 of the 40 µs, by the ratio above, and the target needs 8. In a profile of the collators on the Zen 4, no symbol outside the signature code had over 3%.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

The owner chooses by each connection's recent share of invalid signatures. Only the library gives verdicts.

| Share | Check | Cost |
|---|---|---|
| Under 0.04% | In one batch with other connections. If that fails, as in the next row | 1 |
| Under 10% | The kernel finds the invalid ones. The library checks those alone, and the others as a batch | About 1.7, at a share of 2% |
| More | Each alone | About 4 |
