# A flatter engine

## Problem

At 1.2 million payments/s on four cores, a verifier has 3.3 µs for each, and signatures take over a third of that. A prototype without the planner ran everything else in 0.9 µs, against 2.5 in the product.
About half of those 2.5 are the engine's and the decoder's; the rest is the replica's network, log and scheduling.

`validator_loop` runs that half as a validator does: 64 shards of 78,000 accounts, 11,250 payments per block in ten interleaved pieces, and real slices between the shards. The machine was a shared Zen 4,
on which one binary varied by 30%. So the binaries of each row ran at the same time, three times, and only differences within a row mean anything.

## What each change gains

| Change | Before, ns per payment | After | Where |
|---|---|---|---|
| [Columns](state-layout.md): 16 accounts per leaf, hashed once per block | 1,251, 1,321, 1,353 | 1,084, 1,129, 1,379 | Externals and the block's end |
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
- I expected the state to matter most. The profile is flat instead: hashing 170 ns, execution 130, lookups 130, copying 85, planning 95, and a dozen items of 10 to 20.

## Not built

| Option | Estimate from the profile | Why not |
|---|---|---|
| Credits of 16 bytes, without id, sender, logical time or address order | 60 to 100 ns | Open ranges search a slice by address, a bounce needs the sender, and a trace proves each credit's content. Every reader of slices would change |
| No `groups_hash` | 10 ns more | A restart checks its groups against it, and it alone binds a trace's inbound messages |
| Passing a batch's account indexes on to the engine | Up to 130 ns | The indexes would have to travel through payments and slices. It is the largest remaining step |
| Blocks that share their batches' externals | 30 ns | Changes every reader of a block |
