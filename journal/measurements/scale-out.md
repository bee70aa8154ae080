# Scale-out

**Subject:** 2 million payments/s with committees

## Roofline

Per shard, 2 million payments/s are 31,250 payments and as many credits each second. The top Zipf receiver adds
100,000 credits/s to one shard, which makes it 1.55 times the average load.

| Role | CPU per payment | Bytes per payment | Per shard | In all |
|---|---|---|---|---|
| Verifier, 23 per shard | 5.5 µs signature + 1 build + 2 network and disk | 270 in, 280 out, 180 to disk | 0.27 core, 8.4 MB/s each way | 390 cores |
| Collator (owner, standby, export) | About 20 µs | About 1,400 out, with the audit's export | 0.6 core, 44 MB/s out | 40 cores |

A verifier process talks to about 64 slice providers and its relay groups, whatever the cluster's size. The VMs'
tunnels add about 3.4 µs per payment on a verifier, which the roofline leaves out and the machines do not.

## A quarter of the size

Two-core machines, the full load per shard, one run per row, clean audits.

| Placement | Shards per machine | Result |
|---|---|---|
| 16 shards, 37 validators, 6 processes on 3 machines each | 3 or 4 | 484,000 of 500,000/s; 1% refused |
| The same, second run | 3 or 4 | All settled; p99 2,565 ms |
| 14 shards, 33 validators, 7 processes, the seventh on shared machines | 3 | All 437,500/s settled; p99 1.43-1.47 s after the first 10 s, 2,497 ms with them |

A shard cost 0.45-0.5 core with the tunnel. Machines with four shards were saturated (195% of 200%), and they held a
third of the replicas: just over the 30% that a quorum of 16 in 23 can do without. So balance decides, not the total.
With 1,100 cores, 486 verifier machines hold 1,472 replicas, 3.03 each. Six processes per validator cannot be packed
that way (four of them hold two shards), so the full runs use seven. `shard_weights` supplies the loads.

I chose two-core machines over 900 one-core ones without measuring the latter: most would hold two shards, about 95% of
a core. 566 machines also start in 6 minutes instead of 11.

The profile gave 2.5 µs per payment for builds with 780,000 accounts per shard, against 0.9 with 78,000: cache misses.
Prefetching took such a block from 36 to 18-25 ms (`journal/decisions/engine/block-build.md`), and that went into the full runs.

## Full size

Commit 17a0018; 486 verifier and 64 collator machines of two cores; 16 signers; clean audits, which verified one
client signature in 16 (the validators verify all).

| Run | Offered | Length | p99 | Tick to final, p99 |
|---|---|---|---|---|
| Steps, 16 generators | 1.0 million | 15 s | 1,464 ms | 325 ms |
| | 1.5 million | 18 s | 1,417 ms | 238 ms |
| | 1.75 million | 18 s | 1,504 ms | 332 ms |
| | 2.0 million | 18 s | 1,711 ms | 451 ms |
| `scale.toml`, 16 generators | 2.0 million | 120 s | 1,576 ms | 304 ms |
| Steps, 32 generators | 1.75 million | 70 s | 1,441 ms | 231 ms |
| | 2.0 million | 32 s, the last 2 with the first fault | 2,007 ms | 433 ms |
| | 2.0 million, with faults | 40 s | 2,020 ms | 412 ms |

No payment was refused in any of them. The faults were a collator's machine destroyed (its shard had a finality gap of
1.6 s; the worst second's p99 was 3.8 s), and 24 verifier machines, 5%, cut off for the rest of the run (worst second
2.7 s). They were cut off instead of destroyed because destroying takes seconds per machine; both are silent to peers.

Wrong guess: latency exceeded the tick-to-final time by 100 ms more than on the rated cluster, and I blamed the
generators, which also receive the audit's exports. Doubling them cut their lag from 31 to 10 ms and did not help at
2 million. The limit is the servers: the median machine is 78% busy and the busiest are at 100%, because 36 shared
machines hold up to four shards. A slow machine delays its relay group and everyone who pulls slices from it, and a slice
that misses a tick costs 600 ms. Each step up in rate also costs several seconds of higher latency.

Not tried: choosing slice providers and relays by measured latency; starting a late slice's hedge before the tick
instead of after 150 ms; keeping consensus processes off machines with three shards.

## The same placement at a31d59e

I expected the later changes, which had cut a rated validator's CPU by a sixth, to bring 2 million under 1.5 s. They did not. Two runs of
`scale.toml` on new machines, with 32 generators and clean audits:

| Offered | p99 | Tick to final, p99 | Verifier cores |
|---|---|---|---|
| 2.0 million | 2,133 ms | 501 ms | 457 |
| 1.75 million | 1,482 ms | 257 ms | 404 |

At 2 million, single seconds had up to 3.3 s for the first 12 s after the warm-up, about 1.5 s for most of the run, and 2.4 s once more
near its end. Of 41 sampled verifier machines, 40 had asked for a signature pause and 15 had sent an [execution limit](../decisions/admission/execution-capacity.md).
I did not record whether a limit ever reached a blocking third, and the budget left no room for a control run with 17a0018. So the
difference from 1,576 ms may be the machines, the limits, or another change. It was the machines' first load, and the lower rate ran second.
