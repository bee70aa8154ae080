# Signature kernel

**Subject:** One kernel for AVX2 and AVX-512

**Status:** Partly superseded: windows, weights and hints by [Signature windows, weights and hints](signature-windows.md), and the AVX2 limbs by [Field products by FMA](float-multiplication.md)

## Problem

Signatures were half of a validator's time. The library took about 4 µs with AVX-512, and
[our first kernel](avx2-signatures.md) 12-19 µs with AVX2. That kernel's limb bounds were argued in comments.

## Design

The batch equation is the usual one, with secret 128-bit weights and ZIP-215's rules.

- The lanes are consecutive Pippenger windows of one point, so no two lanes share a bucket. With eight lanes and 8-bit signed
  digits, a signature takes six vector additions: two for `R` and four for `A`. Smaller batches get narrower digits.
- Weights are signed, so a 128-bit weight needs no 17th digit.
- Four vectors of square roots run interleaved. SHA-512 hashes one message per lane. Scalars are only partly reduced.
- With 52-bit multipliers, a product keeps its carries until it becomes a factor.

| Safeguard | Where |
|---|---|
| The owner checks every payment without the kernel | `verify_signatures_with_library`: `ed25519-zebra` if AVX2 is the best instruction set, otherwise commonware |
| That library rechecks whatever the kernel rejects | `verify_signatures` |
| The formulas run on intervals until the bounds are a fixed point, so no limb can overflow | `rubicon-crypto/src/tests/bounds.rs`. Two tests show that it detects a wrong formula |
| Both kernels are compared with zebra on every processor, emulated if necessary | `tests/agreement.rs` beside it |
| Differential fuzzing | The target `signatures`. 142,945 inputs in 15 minutes found no difference |

The intervals prove bounds, not algebra, and do not cover scalars, which are tested against big integers. Batches of Ed25519
votes also use the kernel, with no owner's check before it. The code has had no expert review.

## Gain alone

Microseconds per signature, best of 21 alternating passes, from `cargo run --release -p rubicon-types --example signature_cost`.
The Zen 5 had a load average of about 60 on 32 cores. The AVX2-only machine ran nothing else; its figures are medians of six runs.

| Batch | Zen 5: commonware | Zen 5: kernel | AVX2 only: zebra | AVX2 only: kernel |
|---|---|---|---|---|
| 100 | 9.8 | 3.3 | 22.6 | 10.3 |
| 350 | 6.8 | 2.3 | 20.5 | 7.9 |
| 1,024 | 4.9 | 1.9 | 19.4 | 6.8 |
| 5,000 | 4.3 | 1.9 | 18.7 | 6.2 |

At quieter moments the Zen 5 took 1.5 µs at 1,024. A batch has a fixed cost of about 85 µs, so fewer than five signatures go to the library.
Without AVX-512 the owner now pays more than in 0.3.0, where it used the old kernel.

## Roofline

Per signature at 1,024. A loop of only multiplications took 0.18 ns per instruction on the Zen 5.

| Multiplier instructions | AVX-512 | AVX2 |
|---|---|---|
| Two square roots | 2,210 | 8,650 |
| Filling buckets | 2,140 | 9,160 |
| Summing buckets, and doublings | 590 | 2,250 |
| Their time, µs | 0.89 | 3.8 |
| Best measured on the Zen 5, µs | 1.5 | 6.7 |

## What did not help

Best times in µs, alternating on the busy Zen 5. A core's other hardware thread may have hidden gains in latency.

| Variant | AVX-512, 1,024 | AVX2, 100 |
|---|---|---|
| First version | 1.55 | 10.7 |
| **An aligned stack** (kept; the rows below include it) | 1.50 | 9.6 |
| Multiplying by 19 with shifts instead of `vpmullq` | 1.64 | |
| Interleaving two squarings by hand | 1.61 | 9.5 |
| Two or three chains held in registers | 1.68, 1.64 | 10.0, 10.0 |
| Prefetching the next term's buckets | 1.60 | 9.6 |
| Multiplying column by column, with fewer spills; also squaring so; also inlined | | 10.4; 10.3; 10.3 |

## Cached keys and hints

Neither is adopted. Their upper bounds come from skipping the square roots; no cache was built.

| Batch of 1,024, µs, at a busier moment | AVX-512 | AVX2 |
|---|---|---|
| Kernel | 2.67 | 6.8 |
| Every key's x is known | 2.20 | 5.6 |
| Also every `R`'s | 1.74 | 4.4 |

So each coordinate saves 18%: about 0.3 µs with AVX-512, and 1.2 µs with AVX2.

- **A hint** is 32 bytes, or 0.67 µs at 21 ns per received byte. It loses with AVX-512. With AVX2 it would gain 0.5 µs, but the format is the same for all.
- **A cache** of 1 million keys hits 39% at Zipf 0.6 over 5 million senders, and one of 3.7 million 85% (computed for LRU). That is
  0.1 to 0.25 µs with AVX-512, before its own cache misses, for 64 to 240 MB per process. Within a batch, a repeated key is already decompressed once.

## Payment ids

The library's `hash_many` takes only whole blocks, and an id's input has 125 bytes. So the kernel has its own BLAKE3 compression, with a length and flags per lane.
An id fell from 275 to 27 ns with AVX-512, and from 167 to 54 ns on the AVX2-only machine.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Who | Code | Purpose |
|---|---|---|
| The owner, at admission | A library: commonware, or `curve25519-dalek` if AVX2 is the best instruction set. With that, it caches the points of up to 229,000 keys, in 50 MB | A defect of the kernel alone cannot admit a forgery |
| Each verifier | The *kernel* of `rubicon-crypto`, for AVX-512, or for AVX2 with FMA. Other processors use the library | Speed |
| A verifier, for a batch that the kernel rejects, unless its owner is isolated | The library | A defect of the kernel cannot reject an honest owner's block |

Field elements have five limbs of 51 bits. With AVX2, two fused multiply-adds of doubles give the two halves of a limb product exactly. A test runs every
formula on intervals, to prove that no limb overflows and that each such product is below 2^103.

### Hints

Decoding a signature's point `R` takes a square root. The owner computes those roots, and sends the sum of each four, 8 bytes per signature.
A verifier recovers the four with a few multiplications, and checks each against the curve equation.

- Hints are in the signed part of a batch's message: `proposal, form:u8, hint_length:u32, hints, batch`. A relay cannot alter them.
- They are not in the batch's hash, the block or the log. A fetched batch has none.
- A false or missing hint costs its four square roots, and never changes a verdict. A batch whose hints exceed an eighth of its size is ignored.

### The key cache

A public key needs a square root too. A verifier caches the roots of up to 5.6 million keys, in 50 bytes each, and checks each
entry like a hint. The cache is sized at start-up, from the number of accounts. If all of them fit, the verifier fills it at the lowest priority once it is ready.
