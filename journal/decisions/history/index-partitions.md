# Index partitions

**Subject:** Damage costs one day of the index; 193 bytes per payment; parallel builds

**Status:** Current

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

## The rules in 0.7.0

[The manual](../../../docs/operations/indexer.md#restarts-and-rebuilds) has what its reader acts on. These are the details behind it.

The indexer reads new blocks from the replicas, on their peer port, which clients cannot use. It reads older ones from the
archive. It indexes one master block at a time, so it waits while no replica or archive can serve a final block.
A pruned block whose archive object is missing or damaged becomes a gap.

Its database is in `index/` under the data directory. It writes a checkpoint at least every 30 s, or every 10 minutes on an idle
chain. After a crash or power loss it resumes from the last checkpoint.

The database has a *partition* for each `partition_duration_s` of chain time, or for each eighth of a shorter retention window. Only the newest is written, and an expired one is deleted whole.
An earlier release's index becomes the first partition, and keeps its format.

An indexer that is more than a partition behind the archive, as an empty one is, skips to the newest partition and serves that. It builds the skipped ones like damaged ones, oldest first.
One that has a gap is indexed in order instead. The indexer repairs itself:

| Cause | What it rebuilds |
|---|---|
| A file of a partition is damaged, unreadable or deleted, whether that shows at the start or in a later read | That partition. It keeps following the chain, and rebuilds one partition per four cores at a time, at least two |
| The archive lacks a block that such a partition had | That partition and the later ones |
| A recovery has dropped a block that it had indexed | The partitions from the last one that starts on the recovered chain |
| The archive has regained the first or last block of a gap | The partitions from that block |
| Its shards have changed, or its retention window has grown | Everything |

With a retention window, a rebuild of several consecutive partitions starts from the window's beginning. So does one after a `.boundary` file and the partition before it were both lost.

While a partition is built or rebuilt, a read that needs it fails with `UNAVAILABLE`. That includes any id that no other partition has. Later entries may lack their balances.
A forward or bounce whose debit is there lacks its reference if that is over 64 master blocks older than the rebuild, or if its own lookup finds the damage. A lookup of an unknown id, or a statement without a period, takes one disk read or more in each partition.

An index of only some shards that release 0.5.0 or earlier wrote lacks the references of some forwards and bounces, so it refuses searches by
reference. It may be the only copy of its history. Once the archive is complete, stop the indexer and delete `index/`.

It is a witness for starting validators.
If it sees two conflicting final master blocks, it writes both to `fork_evidence` in the data directory, and answers
`UNAVAILABLE` until a recovery drops one of them.

An indexer is **lagging** while its newest master block is more than 5 s old by its clock. That covers a rebuild, a lost
connection and a stopped chain. The clock starts from the wall clock, and moves forward to the newest master block of the replicas. It moves back only
while the chain advances, to the later of that block and the wall clock, or to the newest block of a quorum of validators.

| Metric | Meaning |
|---|---|
| `rubicon_indexer_master_height`, `rubicon_indexer_lag_seconds` | Its newest master block, and that block's age |
| `rubicon_indexer_payments_total`, `rubicon_indexer_disk_bytes` | The payments indexed by this process, and the database's size |
| `rubicon_indexer_rebuilds_total` | Rebuilds. The log has the reason; replace a disk that causes several |
| `rubicon_indexer_rebuilding_partitions` | The partitions before the newest that await or are in a rebuild |
| `rubicon_indexer_incomplete_heights` | The master heights in its retention window of which a block is lost. It survives restarts |
| `rubicon_indexer_dropped_payment_files` | The files in `dropped/` |
| `rubicon_indexer_incomplete_blocks_total` | Blocks that are lost, or whose inputs are |

### Size and speed

Three runs of `scripts/measure_history.py` on a 32-core AMD EPYC virtual machine rebuilt the index of 14.2 million payments without references, among a million accounts.

| Partitions | Payments/s | CPU per payment | Bytes per payment | Peak memory |
|---|---|---|---|---|
| One | 486,000-506,000 | 7.2-7.9 µs | 193 | 1.5 GiB |
| Five of up to 18 s, in parallel | 625,000-631,000 | 12.2-12.5 µs | 235 | 5.6 GiB |

Each partition that is built in parallel first reads the 38 s before it, for their references. That dominates the second row; partitions of a day are unmeasured.
With 8.1 million payments among 5 million accounts, a payment took 200 bytes. Balances add 17 bytes per account.

A credit links to its payment, so each credit of a statement takes a random read. For a merchant's whole history, the feed reads sequentially.
