# From the socket to the log

**Subject:** A verifier's costs outside the engine, and why its cores seem idle

**Status:** Current

## Problem

150 validators saturated at 890,000 payments/s, while the median one had 0.54 of its four cores idle, and voted 75 ms after it had the sealed blocks. The target is 1.2 million.

## Where a verifier's time goes

One verifier of 64 shards on four cores of a busy Zen 5, with 5 million accounts and `peak.toml`'s traffic at 400,000 payments/s. The figures are ns per payment, from call stacks sampled for 6 s, in two alternated runs of each build.

| Stage | Before | After | Change |
|---|---|---|---|
| Signatures | 1,065; 1,064 | 1,003; 990 | [Sorted buckets](../signatures/sorted-buckets.md), and a buffer of points that each thread reuses |
| Appending, and the log's writer | 208; 213 | 152; 140 | Between syncs, the writer wakes at most every 10 ms, and writes up to 1 MiB at once |
| Expanding a batch | 70; 72 | 48; 45 | One load per number. A 128-bit window had gone through the stack |
| Validating payments, and their ids | 90; 85 | 91; 83 | No gain here from keeping the hash's padding, which took an id from 30 to 24 ns in a loop |
| Reading and decrypting records | 31; 35 | 32; 36 | No gain from not zeroing the buffer |
| Restoring recipients | 100; 104 | 109; 99 | None in these builds |
| Building blocks | 872; 897 | 932; 890 | None in these builds |

With 20 validators at 30,000 payments/s, a verifier still takes 0.4 cores. A fifth of that is wake-ups and context switches, and no function outside the signature checks has over 4%.

## Verifiers of one core

With 11 shards, a process sends 55 requests for slices at one moment, to five peers. Tokio runs a woken writer before the other ready tasks, so each request was a packet.
A bulk record under 16 KiB now yields to those tasks first. With 4 validators of 6 processes at 200,000 payments/s, in two alternated runs, a verifier made 3,904 and 3,706 writes in 6 s before,
and 3,018 and 2,924 after. Its reads fell from 6,300 to 4,400. On loopback, its CPU time did not change measurably. Consensus messages do not wait.

## Why cores seem idle

I expected a serial section, or a meter that grants too little. So I saturated a chain's only verifier on two cores, and sampled its threads' states each millisecond for 11 ticks.
At least two threads were runnable in over 99% of the samples, at every phase of the tick, and the quorum's grant was the limit of the blocks.

So the verifier that sets the grant leaves no core idle. The grant is that of the 101st fastest of 150, and the median machine is faster: idle time ranged from 0.1 to 1.9 cores.
That explanation is inferred; the run did not keep each validator's figures.

## Why the vote takes 75 ms

It is CPU time. At 800,000 payments/s a tenth of the payments arrives with the seal, and takes 2.2 µs each. Finishing the blocks takes 0.35 µs for each payment of the tick. By calculation that is 95 ms of 2.9 cores, and 96 were measured
from the tick. The builds run first, so their sync already overlaps the last signature checks.

## `peak.toml`: both targets are missed

0.6.0 against 9368f354, which also has the engine's changes, in three alternated runs at 0.6 of the workload's duration. The 32-core Zen 3, without AVX-512, ran nothing else. Every audit was clean (one signature in 16).

| Steady phase | 0.6.0 | 9368f354 | Ratio of the medians | [Earlier](../../measurements/twenty-validators-at-saturation.md#peaktoml-on-one-machine) | Target |
|---|---|---|---|---|---|
| A verifier's µs per payment | 10.48; 10.49; 11.01 | 5.85; 6.00; 6.34 | 0.57 | 0.67 | 0.5 |
| The collators' µs per payment | 40.6; 40.1; 41.2 | 34.2; 35.0; 36.2 | 0.86 | 0.85 | 0.8 |
| p99, ms | 1,776; 1,671; 1,768 | 1,339; 1,348; 1,359 | | | |

These runs were not profiled. In earlier ones on that processor, signatures were over half of a verifier's time, and the owner's check about 16 of the collators' µs. [No variant of the AVX2 product](../signatures/sorted-buckets.md#what-stands-in-the-way)
was faster, and the owner's check is a library's. The ratios with AVX-512 were not measured.

## Not built

| Option | Why not |
|---|---|
| `O_DIRECT` for the aligned middle of each large write | In a C model with writes of 1.2 MB, 0.31 to 0.34 ns per byte against 0.64 to 0.69. That is 40 ns per payment, for a second write path that the simulated disks would not test |
| `fallocate` | 0.1 ns per byte |
| Longer time slices or higher nice values for compute threads, so that messages preempt them sooner | In a model with five wake-ups on four busy cores, the chain took 0.55 ms with any slice, of which 0.4 was work. They are preempted at once already |
| A fourth flush | About 13 ms sooner by [the fluid model](../signatures/job-order.md#staggered-flushes), but a quarter more batches, which I estimate at 2% to 3% of the capacity |
| Relaying more through validators with spare cores | The slowest validators sent 10 MB/s instead of 78, and their kernels and tunnels took no less time |
| Half-aggregation | A received byte costs about 10 ns, so it would save 0.33 µs. Weights of 192 bits would add about 0.25 µs, by count |
| A faster check for owners | The library is 5 of a collator's 17 µs with AVX-512, and no other function has over 0.4. It must stay independent of the kernel |
