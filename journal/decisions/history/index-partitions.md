# Index partitions

**Subject:** Damage costs one day of the index; 193 bytes per payment; parallel builds

## Problem

The index was one database. One damaged file, or any recovery, rebuilt all of it, at about 400,000 payments/s. For a year at 150,000/s that is at least seven months.

## Decision

Each day of chain time has its own two trees, with the rows of before. A *boundary* file holds the tip between two partitions, which is all that the follower needs to start there.
A reader routes by location or master height, so no other code knows of partitions.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do boundaries live? | One manifest; a file each | A file each. A partition's last checkpoint is a second copy, so no single file is critical |
| Where do balance rows go? | Into the partition of their location; into the head; into their own tree | Their own tree. Reads add them anywhere, and a rebuilt partition would lose an anchor's rows, which reads as a balance of 0 |
| A rebuild finds a block missing that the partition had | Patch the tip's gaps; discard the later partitions | Discard. Later rows name earlier blocks, and each later boundary has the gaps too. This is no worse than before |
| A forward's debit is in a partition that is being rebuilt | Wait; mark the reference as unknown; read the last 64 master blocks before the start | The last, and then the mark. Waiting would serialize all rebuilds |
| Retention | The compaction filter; deleting partitions | Deleting partitions. The filter remains only for balances. Up to a quarter more than the window stays on disk |
| An earlier release's index | Convert it; keep it as the first partition | Keep it. Only its balance rows are copied |

A search for a time uses the boundaries to choose one partition. A search for a sequence number doubles its distance from the head, so recent answers never wait for an old partition.

**Wrong first versions,** both found before the landing. Attempt numbers were per partition, so a directory's name could return while an old compaction still wrote there. And the balance tree survived
the loss of the head, although it could then hold rows of a dropped branch.

**The second reader** found that the 64 earlier blocks were read only for an empty head. A forward could then lose its reference for good, and on an indexer of some shards so could each one
from another shard. They are now read whenever a partition turns incomplete, and other shards' payments get a row each meanwhile.

## Evidence

`tests/indexer/partitions.rs` damages each file of a three-day index in two ways. Every statement, balance and search stays equal, and at most one partition is replaced.
Without the 64 earlier blocks, its test of adjacent partitions fails. The other tests were written after the code.

## From 319 bytes per payment to 193

A payment's two addresses and its signature are 128 random bytes. The figures are for one archive of 8.1 million payments among 5 million accounts, without the 17 bytes per account of balances.

| Step | Content | Index | Sum |
|---|---|---|---|
| The rows of 0.6.0 | 243 | 70 | 313 |
| Varints and deltas, credits that link to their payment, relative locations, 12-byte ids, and sequence number 0 in the tree | 163 | about 55 | 218 |
| Relative sequence numbers, flags for regular logical times, and no next sequence number in a slot's row | 150 | 50 | 200 |

With 14.2 million payments among a million accounts, more keys share their account, and a payment takes 193. **A wrong guess:** that sequence numbers are small. The generator, like any sender without a counter,
uses the time, and a payment that skips numbers repeats it in its charge. A search for a sequence number now reads the slot's last payment, which only superseded and expired payments need.

| Rejected | Gain | Why |
|---|---|---|
| No signature | 64 | Receipts and the list of dropped payments return the signed payment |
| 5-byte ids, found by a range scan | About 10 | No filter helps a scan, and each forward looks up an id |
| A dictionary of each block's busiest recipients | About 8 | A second read for their credits |

**The link's cost.** A merchant's statement of 100,000 entries took 14.5 µs of CPU per entry before. The old rows take 8.1 now that a block's header is decoded once, and the linked ones 15.8. All were in the page cache;
from a cold disk each credit is a random read, which is unmeasured. A link never leaves its partition, so partitions are still deleted and rebuilt alone.

**Whole filters.** A statement read 16 KB per entry, and a trace with a status took 9 ms. The likely cause was that a table's filter, of megabytes, did not stay in the cache. With partitioned filters and block indexes, it is 5.7 KB and 2.9 ms.

An earlier release's partition is read in place, and the follower starts a new one. On the archive above, 600 statements, 1,500 traces with their evidence and that merchant's entries were byte for byte equal in four cases:
the old code, the new code on the old index, a new index, and one that was built in nine partitions in parallel.

## An empty index

A boundary needs only a master block and each shard's last block, which a bisection of the archive finds. The follower writes those, jumps to the last, and leaves the rest to the repair.
A prediction cannot know the gaps. A build that finds one discards the later partitions, and the follower indexes that partition in order before it skips again. So the repair now takes the oldest first.
A prediction cannot know where a run of stored blocks began either, so a settlement proof joins runs when it must.

One partition builds at 486,000 to 506,000 payments/s on 3.7 cores. Five at once reached only 625,000 to 631,000, but they covered 18 s each, and each first reads the references of 38 s in one thread.

## Not done

- **The speed-up with long partitions is unmeasured,** and so is a read across hundreds. A year at 150,000/s takes 3.6 months at one partition's rate, divided by at most one per four cores.
- The opening balances are written by one thread, at about 2 µs per account, before the first block.
