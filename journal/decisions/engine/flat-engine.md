# A flatter engine

**Subject:** What each change to the hot path gains

**Status:** Current

## Problem

At 1.2 million payments/s on four cores, a verifier has 3.3 µs for each, and signatures take over a third of that. A prototype without the planner ran everything else in 0.9 µs, against 2.5 in the product.
About half of those 2.5 are the engine's and the decoder's; the rest is the replica's network, log and scheduling.

`validator_loop` runs that half as a validator does: 64 shards of 78,000 accounts, 11,250 payments per block in ten interleaved pieces, and real slices between the shards. The machine was a shared Zen 4,
on which one binary varied by 30%. So the binaries of each row ran at the same time, three times, and only differences within a row mean anything.

## What each change gains

| Change | Before, ns per payment | After | Where |
|---|---|---|---|
| [Columns](../state/state-layout.md): 16 accounts per leaf, hashed once per block | 1,251, 1,321, 1,353 | 1,084, 1,129, 1,379 | Externals and the block's end |
| Pipelined lookups, with key ranges that name one cache line of a bucket | 788, 1,003, 1,023 | 741, 769, 937 | Lookups |
| `groups_hash` takes each slice's hash | 741, 769, 937 | 678, 892, 906 | The queue's step: 140, 145, 178 against 107, 146, 149 |
| Messages go straight to their slice's buffer; no index of credits | 720, 762, 916 | 765, 867, 943 | The totals are noise. Relative to decoding, which did not change, the block's end fell by a fifth |
| **All, with smaller changes to hashing** | **1,251, 1,321, 1,353** | **940, 955, 1,066** | |

With 16 million accounts per shard and uniform traffic, two runs gave 2,454 and 2,623 ns before, and 2,064 and 2,270 after. The larger tree and the cache misses double the cost of a small shard.

Hashing the tree only at a block's end is cheapest in a small shard, where the pieces change the same nodes. In a large one it put 948 and 1,044 ns per payment between tick and vote.
So each piece now hashes the levels with at least 50,000 nodes, which leaves 293 and 342 ns at the end, for the same total.

## Wrong guesses

- The first lookup requested 384 cache lines in a burst, and then stalled on them as if it had not. With real loads in place of the prefetches, the stall moved to those loads, and shrank.
  I conclude that the processor drops most prefetches of a burst. One per iteration, ten iterations ahead, cut the index's time in the profile from 124 to 56 ns.
  On Zen 5 a prefetch blocks instead, and [ten iterations are too few](#limits).
- I expected the state to matter most. The profile is flat instead: hashing 170 ns, execution 130, lookups 130, copying 85, planning 95, and a dozen items of 10 to 20.

## Not built

| Option | Estimate from the profile | Why not |
|---|---|---|
| Credits of 16 bytes, without id, sender, logical time or address order | 60 to 100 ns | Open ranges search a slice by address, a bounce needs the sender, and a trace proves each credit's content. Every reader of slices would change |
| No `groups_hash` | 10 ns more | A restart checks its groups against it, and it alone binds a trace's inbound messages |
| Outcome leaves of 64 bytes | 10 ns | Changes every SDK's proofs |

## In a real verifier

Those changes showed [no gain in a real verifier](../../measurements/twenty-validators-at-saturation.md). So I profiled one at 392ac8b6: the only validator of 64 shards, with 5 million accounts and 300,000 payments/s, on a shared Zen 5.

| Of 4,890 ns per payment | | In `validator_loop`? |
|---|---|---|
| Signatures and payment ids | 1,080 | Only ids |
| Kernel | 840 | No |
| Serving slices: one binary search per message, and the encoding | 540 | No |
| Answering owners' index queries, without prefetching | 490 | No |
| Decoding and building blocks | 1,270 | Most of it, in 630 |
| The rest: async tasks, network, log, and their allocations | 670 | No |

**The benchmark's time was an eighth of the process's.** It also has none of the costs that came with the same formats: restoring recipients from their indexes, resolving senders, and the two serving rows, which divide by the number of validators.
Page faults and huge pages were not the cause: 99.7% of the anonymous memory was in huge pages, and page zeroing took under 40 ns.

### Limits

| Measured with a C loop over 256 MiB of huge pages, on that machine | ns |
|---|---|
| A random read that nothing overlaps | 180 to 240 |
| One that is prefetched 8, 16, 32 and 64 iterations ahead | 12.4, 9.8, 6.7, 4.5 |
| A cache line of a sequential pass | 2.5 |

A payment needs about 12 BLAKE3 compressions of 9 ns, 8 random reads and 25 sequential lines. That is 210 ns before any other instruction.

### What each change gains

`validator_loop`, with the binaries of a row running at the same time, three times. No format changed.

| Change | Before, ns per payment | After |
|---|---|---|
| Externals run in input order, in one loop without slots, unless threads share them. A batch passes on its senders' indexes, and blocks share its externals. One radix sort orders all outgoing messages, and the slices' hashes share SIMD lanes for their parents | 601, 629, 658 | 454, 465, 497 |
| Prefetching 48 iterations ahead; no overlapping copies of an address, which stalled store forwarding; fewer allocations in the outcome tree | 472, 478, 504 | 448, 451, 468 |
| **Both** | **635, 667, 678** | **448, 451, 468** |
| Both, with 16 million accounts per shard and uniform traffic | 1,114, 1,393, 1,413 | 843, 1,071, 1,091 |

In the real verifier, by one profile each:

| Change | Before | After |
|---|---|---|
| A slice's binary searches advance together, over a prefetched array | 430 | 215 |
| Index queries use the pipelined lookup | 333 | 104 |
| A batch's recipients are read in one loop over all shards' mapped files, without locks. With the senders' reads | 124 | 83 |

All of it alone on 392ac8b6, on a quiet 32-core machine with AVX2, in three alternated runs at 0.4 of `peak.toml`'s duration. These runs also had [the shortcut for local slices](#local-slices).

| | 392ac8b6 | After |
|---|---|---|
| `peak.toml`: a verifier's µs per payment | 7.9, 8.1, 8.3 | 7.6, 7.6, 7.9 |
| `peak.toml`: the collators' | 36.3, 36.5, 37.6 | 36.3, 36.6, 37.4 |
| Two validators, offered 600,000/s: a verifier's samples outside the kernel and `rubicon-crypto`, over those inside that crate | 0.63, 0.65, 0.65 | 0.52, 0.52, 0.53 |

That is 2.2 µs in place of 2.6 to 2.8 on that machine, where half of all slices and queries fall on each verifier. The reads of addresses gained nothing there: 105 ns against 88.

### Local slices

For each tick, a verifier of 64 shards started 4,096 futures, each of which waited until a local source had finalized its block. It now takes the slice from the source's last built block, if that has the
final header's `diff_root`. The profile had about 70 ns in those futures and in the ones that serve slices. I did not measure the change alone.

It shifted one scenario's random numbers, and the simulated client then drew a paused collator six times in a row. That client now takes the collators in turn.

### What failed

| Attempt | Result |
|---|---|
| A table of buffers without a branch on whether an account is new | 403, 459, 474 ns against 448, 455, 458. The library's table stays |
| Compiling the engine for x86-64-v3 | 452, 468, 470 against 458, 468, 501 |
| In a large shard, storing and hashing 512 sorted accounts at a time, so that their pages stay in the TLB | 1,148, 1,173, 1,174 against 843, 1,071, 1,091 |

### What stands in the way

The target was under 1 µs for everything but signatures and the network. Decoding and building alone still take about 1,000 ns in the profiled verifier, whose blocks have 2,800 payments. Hashing has 220 of them,
address lookups 130, decoding 120, the state's changes 120, planning 80, allocation 75 and execution 70. The same functions are up to twice as slow as in `validator_loop`, presumably because the signature jobs between them evict their data.

In a large shard, two thirds of the lookups' samples are on prefetch instructions, even for lines that were just read. I infer that nested page walks bind there, since the host need not back a guest's huge page with one.
