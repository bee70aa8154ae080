# Signature windows, weights and hints

**Subject:** Wide windows, 64-bit weights, hints, and cold keys

**Status:** Partly superseded: the filling of buckets by [Buckets sorted by length](sorted-buckets.md)

## Problem

Signatures were 2.2 to 2.6 of a verifier's 5.45 µs per payment with AVX-512, and 72% of its samples with AVX2. The [kernel](signature-kernel.md) gained
nothing from a job of over 2,048: its windows stopped at 8 bits. A prototype for AVX-512 reached 1.16 µs at 16,384, without counting how it got each key's x.

## Design

- A scalar has one limb per lane, and a vector addition adds one point to a bucket of each limb. Windows grow to 11 bits: 24 in all.
- A weight has 64 bits, and is shifted by 0 to 3 words, by the signature's index. So four points `R` fill the lanes like one key, and a signature takes
  30 additions instead of 48. [The manual](../../../docs/internals/signatures.md#soundness) has the bound.
- Hints, cached roots and square roots all end in one check of the curve equation, which shares its products with the addend.
- Outside the point formulas, all arithmetic is on a type that is always reduced. The interval proof covers its operations, and so every formula over it.

## Three ways to fill the buckets

Median µs of thread CPU time per signature, with hints and cached keys, over 101 alternating passes (302 at 8,192). The Zen 4 had a load average of 45 on 32 cores.
Best passes were up to a quarter faster: 1.08 µs at 8,192, and 1.03 at 16,384.

| Method | 100 | 1,024 | 2,048 | 4,096 | 8,192 | 16,384 |
|---|---|---|---|---|---|---|
| 0.6.0, without hints | 3.93 | 2.35 | 2.24 | 2.12 | 2.17 | 2.06 |
| **One limb per lane** | 3.14 | 1.73 | 1.58 | 1.52 | 1.41 | 1.29 |
| Terms sorted by digit, without buckets (86592916) | 3.04 | 1.74 | 1.63 | 1.54 | 1.54 | 1.41 |
| One point per lane (the prototype), without the key cache's 0.09 | 4.98 | 1.86 | 1.56 | 1.35 | 1.23 | 1.11 |

- I built the sorted method first. It stores no buckets and halves their summation, which is 12% fewer additions. But its reads of the points are random,
  and the sort and the indexing added more instructions than it saved.
- One point per lane is about 0.09 µs faster from 4,096, with 12-bit windows in a quarter of the cache. But lanes collide in small batches, such as a block's votes, and it finds
  collisions with an instruction that AVX2 lacks. It would have been a second path.

## Gain alone

µs per signature at 8,192, each against the kernel without only that change, in the same passes (61 with AVX2).

| Change | AVX-512 | AVX2 |
|---|---|---|
| Hints | 0.39 | 1.19 |
| Windows over 8 bits | 0.08 | 0.44 |
| The precomputed SHA-512 padding block | 0.02 | 0.07 |
| Keeping the compiler from interleaving multiplications | 0.06 | It already did |
| The rest together: 64-bit weights, one curve check, cache reads under the hashing | 0.21 | 0.74 |
| All: 0.6.0, and now | 2.17, 1.41 | 6.54, 4.16 |

Without any prefetch, the cache's two dependent misses cost 0.38 µs. Spreading the buckets' prefetches through the addition, a barrier in each reduction, and
11-bit windows from 2,048 on did not help. A check's fixed cost fell from 140 to 85 µs, with a doubling formula.

## Roofline

At 8,192, with AVX-512. A chain of squarings reached 0.41 ns per multiplier instruction in the same profile.

| Stage | Multiplier instructions | Their time, µs | Measured, µs |
|---|---|---|---|
| Filling buckets: 30 additions of 7 products | 1,440 | 0.59 | 0.87 |
| Summing buckets | 310 | 0.13 | 0.16 |
| Hints and the curve checks | 200 | 0.08 | 0.12 |
| SHA-512; scalars; cache reads and copies | | | 0.11; 0.07; 0.10 |
| Total | 1,950 | 0.80 | 1.43 |

That profile precedes the compiler barrier and the last prefetches. What stands in the way: an addition has 1,200 instructions for its 385 multiplications, 160 of them
transpositions, and its profile is flat. The other hardware thread of each core was busy.

## Keys of a billion accounts

An account has no room for its key's x, so the [cache](key-cache.md) stays, with its limit. `signature_cost` measures a full cache with keys that are in it, and with
keys that are not, as under uniform access to a billion. Medians at 8,192:

| µs per signature | Warm | Cold | 0.6.0, cold |
|---|---|---|---|
| AVX-512, on the shared Zen 4, with a cache that was not full | 1.26 | 1.73 | 2.45 |
| AVX2, on an idle Zen 3 | 3.43 | 4.71 | Not run |

| Option for cold keys | Why not |
|---|---|
| Hints for the keys too | They would save the 0.39 µs of hints for `R`, and the cache. But 8 more bytes cost 0.1 µs, and links may bind before cores do |
| One hint for four points `R` and their four keys | Not built. It needs the common root of two polynomials of degree 16: about 0.3 µs per signature by my count, against 0.53 cold and 0.15 warm. It is the next step if cold traffic matters |

Filling the cache delayed `/ready` by 0.6 to 0.9 µs per account. It now follows `/ready`, and only if all keys fit. Without any filling, 18% of the keys in `peak.toml`'s steady phase would be cold (computed).

## Wrong guess

I expected clients to be able to spoil a hint, with repeated, opposite or small-order points. My test of that found no failing group. The owner takes the same root for `R` and `-R`,
so they never cancel, and a zero denominator that is replaced by one gives the right x = 0.

## Checks

The fuzz target, extended to hints and the search for forgeries, found no difference from the library in 41,472 inputs (7 minutes). The tests of hints and limb bounds
failed as they should without the curve check, the replacement of zero denominators and one reduction of the doubling, removed together.
