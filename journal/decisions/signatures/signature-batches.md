# Signature batches

**Subject:** The size and timing of signature checks

**Status:** Superseded by [Signature jobs and forgeries](signature-jobs.md) and [The order of a verifier's jobs](job-order.md)

## Problem

Signatures were 32 of 71 µs of server CPU per payment in `standard.toml`. Each shard flushed four equal
batches of about 350 payments, and the last ones reached the verifiers together with the tick's builds.

The cost per signature with AVX-512, on Zen 5:

| Batch | 1 | 2 | 8 | 32 | 128 | 350 | 1,024 | 2,048 |
|---|---|---|---|---|---|---|---|---|
| µs | 15.5 | 34 | 8.9 | 5.5 | 5.3 | 4.4 | 3.8 | 3.7 |

## Options

| Option | Result |
|---|---|
| A verifier checks several shards' batches as one, from 1,024 payments | Kept. The verifiers' signature functions fell from 23.0 to 19.3 µs per payment in the profile. If a merged check fails, each batch is checked alone, so a Byzantine owner at most doubles the cost |
| Flushes at 200, 380 and 520 ms, instead of 150, 300 and 450 | Kept. The last batch covers 75 ms instead of 145 |
| Urgent checks start after the build, not before it | Kept. They had taken critical threads to wait for the background checks of the same batches |
| Two large flushes | Not built. Without AVX-512 the second one's checks would run past the tick |
| Staggered flushes per shard | Not built. It smooths the load, but leaves nothing to merge |
| One codegen unit for the signature crates | No difference: 4.8 and 3.7 µs at 350 and 1,024 |

The three kept changes were measured together, one run each on a busy machine: the verifiers went from
6.2 to 5.4 cores. The profile figure belongs to the first alone. Tick to certificate fell from 86 to
44-56 ms at the median, but those runs also had the [allocator](../runtime/allocator.md) and
[priority](../runtime/thread-priorities.md) changes.
