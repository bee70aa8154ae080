# Recovery

**Subject:** Why a recovery replaces every store

**Problem.** After a quorum was restored from backups, or a shard lost every replica, nodes hold different branches and lengths of the
chain. Some may be ahead of the block from which it can continue. Replicas cannot undo a final block.

| Option | Verdict |
|---|---|
| Roll back inside each node | The master chain, replicas, slice records, snapshots, vote journal, halt and restored-disk marks each need their own rule. A node that is behind cannot tell whether it is on the chosen branch |
| Each machine rebuilds from its own disks, and peers supply the rest | Nobody can check before approving that the union of the data suffices |
| One verified plan; every old store is retired | Chosen. One rule clears all of that state. Operators sign only what they have restored in memory. It costs a copy of the newest disks to one machine |

The first draft copied the plan's records into each store. A proposer could have added records that no check reads, such as votes. `apply` now
rewrites the store from verified blocks, with the code that wrote the plan.

An approval first changed nothing on the validator. A supervisor could restart a quorum in the old epoch, whose new blocks the plan would
drop unreported. An approving validator now refuses to start until the plan is applied.

A missing shard block takes every shard back to the master block before it, because the others may have executed its messages. Idle
blocks follow from their headers, so they are never missing. The test of a lost shard reported a loss of two master blocks with no
payments: the archive did not recognize idle blocks of protocol version 2.

**Measured,** once, with a partly unoptimized build on a loaded machine: 4 shards, 200,000 accounts, 176,000 messages, pruned logs.
`inspect` of 8 data directories and the archive took 0.4 s. `resume` from the archive alone took 7.1 s for 8 nodes, with a plan of 25 MB.
