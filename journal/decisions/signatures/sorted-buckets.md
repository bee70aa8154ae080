# Buckets sorted by length

**Subject:** One bucket per lane, and what bounds the kernel

**Status:** Current

## Problem

Signatures were 35% to 39% of a saturated verifier's samples with AVX-512, and 48% with AVX2. Each addition of the [kernel](signature-windows.md) loaded and stored eight buckets:
119 of its 767 vector instructions were transpositions. The buckets of all lanes had to share the second-level cache, which limited windows to 11 bits.

## Choice

A counting sort puts a window's terms into buckets, and a second one orders the buckets by length. Each lane then sums one bucket in registers, beside buckets of the same length.

- A bucket's first term costs one multiplication instead of seven, and a bucket is stored once.
- One window's buckets are live at a time, so windows grow to 14 bits. The 64 bits that all terms share get wider windows than the other 188.
- Weights need no shift, and a scalar is fully reduced, which saves 4 of 256 bits.
- The bucket sums' two additions share their second operand: 17 multiplications instead of 18.

An earlier sorted method (86592916) was slower than buckets. It kept one running sum per lane, so its lanes reached their buckets' ends at different steps.

## Gain

Median µs of thread CPU time per signature, with hints and cached keys, in alternating passes on a Zen 5 with a load average of 80 on 32 cores.

| Signatures | 100 | 1,024 | 2,048 | 4,096 | 8,192 | 16,384 | 32,768 |
|---|---|---|---|---|---|---|---|
| AVX-512, before | 1.77 | 0.98 | 0.95 | 1.03 | 0.92 | 0.85 | 0.86 |
| AVX-512, after | 2.02 | 0.97 | 0.90 | 0.89 | 0.80 | 0.76 | 0.72 |
| AVX2, before | 4.25 | 2.66 | 2.48 | 2.47 | 2.12 | 2.14 | 1.91 |
| AVX2, after | 4.20 | 2.60 | 2.31 | 2.28 | 1.90 | 1.91 | 1.65 |

The sorting alone gave ratios of 0.93 to 0.94 at 16,384. The rest came from the table that merges a job's repeated keys: a collision read another key, which was 4% of the check. Its entries now have tags.
A check of 100 signatures, such as a block's votes, takes 25 µs longer with AVX-512.

In a verifier at 400,000 payments/s on the same machine, signatures fell from 1,065 and 1,064 ns per payment to 1,003 and 990, in alternated runs that also had the reused buffer of points. That is half of the benchmark's gain:
jobs averaged 5,700 signatures, and the loop's profile shows no cache misses. Jobs may now grow to 32,768, and by 128 per millisecond of slack instead of 80. That takes effect above 320,000 payments/s. At 400,000 its gain was within the noise of two further pairs of runs.

## What stands in the way

At 16,384 with AVX-512, before the tags: filling buckets 42%, sorting 8%, summing buckets 9%, SHA-512 10%, scalars and the key cache 15%, decompression 10%.
An addition now has 713 vector instructions, of which 392 need a multiplier, and processors have half as many multipliers as vector pipes. So none of these is kept:

| Option | Result |
|---|---|
| Separate sums of the high and low halves, for shorter chains | 12% to 15% slower with AVX-512 |
| Issuing the longest chains first | 1% to 3% faster, within the noise |
| Karatsuba's method on all pairs of limbs, with AVX2 | 4% to 8% slower in three orders, although it has 30 FMAs instead of 50. Its differences need a sequential carry, and more spills |
| The same with AVX-512 | By count, 21% fewer multiplications and 9% more instructions |
| Limbs of 52 bits, which need no doublings or masks | By count, 8% to 10% fewer instructions but no fewer multiplications, for a second representation and proof |
| Affine additions with shared inversions | By count, 12% fewer instructions per addition, with formulas that are not complete |
| Buckets that persist for a whole tick | They save most of the summing, but one forgery would void all of the tick's checks |

## Checks

The interval proof covers the new conversion and the changed addition. A new test compares sums with the library's at 1 to 131,072 terms, with the extreme digits that random weights never give.
It alone failed without the top window's extra bit. The fuzz target, with batches of up to 2,096, found no difference from the library in 60,646 inputs (7 minutes).
