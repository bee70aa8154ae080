# AVX2 signatures

**Subject:** The first kernel

**Status:** Superseded by [Signature kernel](signature-kernel.md)

## Problem

On a quiet 32-core Zen 3, `standard.toml` saturated every core and refused a quarter or more of the
payments. The signature library has vector code only for AVX-512 IFMA and NEON. Each payment is verified
six times (owner, four verifiers, audit), so 27 µs per signature is 24 cores at the rated load.

## Options

Microseconds per signature on that machine, from `cargo run --release -p rubicon-types --example
signature_cost`. The range covers three runs; one had a busy host.

| Batch | commonware, scalar | `ed25519-zebra` (dalek's AVX2) | `rubicon-ed25519` |
|---|---|---|---|
| 2 | 100-178 | 37-51 | 180-216 |
| 8 | 44-78 | 26-37 | 59-88 |
| 32 | 39-72 | 23-33 | 27-40 |
| 128 | 30-53 | 22-30 | 17-28 |
| 350 | 27-47 | 20-29 | 13-22 |
| 1,024 | 25-43 | 19-27 | 12-19 |

- **zebra** gains a quarter. Dalek decompresses points with scalar code, which took as long in the
  profile as its vector multiplications. A thin equation over its multiscalar multiplication would
  keep that cost, so I did not build one.
- **A cache of decompressed keys** was not built. Dalek's points take 160 bytes, 800 MB for 5 million
  accounts, and at Zipf 0.6 the top tenth of the senders make only 40% of the payments. Half of the
  points, the `R`s, never repeat.
- **Own four-lane arithmetic** decompresses four points at once, and adds each point to the buckets of
  four digit positions at once. It merges the terms of one sender. Scalars and SHA-512 stay with the
  libraries.

I chose the last. The price is 600 lines of our own curve arithmetic, on which P6 depends on these
processors. It handles no secrets, its limb bounds are in its types, and its tests compare it with big
integers at those bounds and with zebra on forged, mixed-order and non-canonical inputs. It has had no
external review. Drop it when the library gains an AVX2 backend.

Batches under 10 signatures (5 with AVX-512) are verified singly. Zebra would be up to 30% faster from
2 to about 40 signatures, which is not worth a third verifier in production.

## Gain alone

`standard.toml --duration-scale 0.4` on the Zen 3, alternating:

| Commit | Settled/s | p99, ms | Server CPU per settled payment, µs |
|---|---|---|---|
| Before | 48,575; 47,487; 81,241 | Infinite (refusals) | 570; 586; 349 |
| After | 151,665; 155,576; 151,464 | 2,279; 2,333; 2,191 | 152; 150; 153 |

## Wrong guesses

I estimated 6.5 µs from operation counts, and got 13.5. In the first version, which returned points by
value, copies took about a fifth of the time. Updating in place took it from 0.76 to 0.66 of zebra's
time at 350 signatures on Zen 5.
