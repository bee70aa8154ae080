# Index partitions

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

## Not done

- **No timing.** Neither a rebuild's rate with several partitions nor a read across hundreds was measured.
- **An empty index still builds in order,** because it has no boundaries. They could come from the archive's master checkpoints.
- **319 bytes per payment, against a target of 200.** By the rows' layouts, the payment takes about 150, its credit 85 and the three index rows 80. A credit could name its payment
  in place of the id and sender, which saves about 65, but then each entry of a merchant's statement costs a random read. Reaching 200 also needs the 64-byte signature to go,
  which the list of dropped payments needs when the archive is lost.
