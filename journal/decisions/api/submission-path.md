# Submission path

**Subject:** The cost of submissions and reads

**Status:** Current

## Problem

A collator spent about 14 µs per payment on gRPC, admission and answers, and every balance read asked a validator for the master height.

In a profile of 16 collators at 37,500 payments/s on a busy Zen 5, the signature library took about a fifth of the time, and the
operating system under the async threads 18%, mostly for wake-ups. No function of admission took over 1.2%.

## Fewer requests

With the generator sending every 40 ms instead of every 10, collators took 29 instead of 36 µs per payment, and the generator 14 instead of 19 (one pair of runs).
A fixed interval adds itself to the latency of payments that then miss a block. So the SDK merges small requests only in the first 380 ms
of a tick, which halves their number.

## Balance reads

| Option | Result |
|---|---|
| Skip the validator until the shard's next tick | Not built. The remaining reads fall when validators are busiest, so p99 would stay |
| **A reader that follows the master chain sends the shard's height** | Kept. The collator skips the validator only if both have a master block from about the last tick. An isolated collator still fails the read |

A balance can now miss a block that a validator has finalized, if neither the reader nor the collator has heard of it yet. It still reflects every result that the reader has returned.

## Gains

`standard.toml`'s traffic in phases of 8 s, on 32 AVX2-only cores, three alternating pairs with both changes off and on. The host was
oversubscribed: the virtual cores waited 47 to 274 s per run. Merging affects the CPU rows, and the reader's height the balance rows.

| | Off | On |
|---|---|---|
| Collators, cores | 7.98, 8.06, 7.29 | 7.75, 7.24, 6.97 |
| Generator, cores | 3.45, 3.44, 3.08 | 3.27, 3.12, 2.92 |
| Verifiers, cores (unaffected) | 9.16, 8.92, 8.24 | 8.91, 8.51, 8.10 |
| Balance through a gateway, p90, ms | 168, 12.7, 15.8 | 9.5, 6.6, 5.5 |
| The same, p99 of 53 to 232 reads | 492, 55, 50 | 21, 12, 13 |
| Status with the sender, p99 | 62, 11, 11 | 45, 11, 12 |
| A call that the gateway refuses by itself, p99 | 34, 4.3, 4.1 | 7.9, 7.6, 5.0 |

Merging gained about 2 µs per payment in the collators, less than I expected. The verifiers moved by half as much, so part of that may be noise.
Reads miss the target of 3 ms, as does a call that reaches no collator.

## 2% forged

In the same six runs, p99 went from 1,332-1,513 ms to 1,533, 1,599, 1,685 and 2,043 ms when every connection sent 2% forgeries; in the two runs with the most
waiting for the host, blocks took seconds. Collators went from 7.5 to 12 cores, since over a quarter of the signatures are then checked singly, in commonware's scalar code.
Single checks now use zebra on these processors; that was not measured again. With AVX-512 at 15,000/s, p99 went from 1,256 and 1,255 ms to 1,266 and 1,240.
