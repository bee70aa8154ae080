# Saving a large state

**Problem.** Each pruning rewrote every account of every shard. With 16 million accounts in a shard, 0.6.0 wrote 1,130 bytes of snapshot per payment, against 122 to 133 of log.
A round of snapshots took 19 s, during which the log passed its budget, and a restart took 22 s. Five loops restored a state, each with a tree update per block.

## What frees the log

| Option | Bytes per payment, 16 million accounts | Why not |
|---|---|---|
| A whole snapshot per pruning (0.6.0) | 1,130, measured | Grows with the accounts |
| Only the dirty pages | Nearly the same, calculated | 50 s of uniform traffic dirties 93% of the pages |
| Copy the commit records forward in the log | 19 per pruning since the snapshot, so quadratic | |
| Append each record to a second log at finality | 19 | A second writer and a second torn tail on the block path |
| The final values of the changed accounts | Below 19 for skewed traffic | The engine must track them, and no header verifies them |
| **Copy the records to an immutable change file** | 19, and at most as much again for snapshots | It reads the records back from the log |

A change file uses the snapshot's framing and its write, sync and rename, so a crash has no new case. Each record verifies against its header's `record_hash` and its parent.

- **A snapshot is due when the change files reach its size.** That bounds both the writes (twice the changes) and a restart's reads (2.5 snapshots, with the jitter). The old rule,
  six messages per account, assumed that a replayed block updates the tree.
- **A change file is also written every 4 MiB of records,** not only for a pruning. An idle shard of 16 million accounts would otherwise read about 130,000 single blocks from the log at a restart.
- **Change files have their own lock.** A snapshot of 400 MB takes 6 s at the rate limit, and a pruning visits 64 shards in turn.
- **A small file counts as 1/256 of the budget.** Otherwise an idle shard gets one file per pruning for days: over 10,000, times 64 shards.
- **The opening state counts as a snapshot** until the first real one is written, which is at the first change file. A new chain of a billion accounts would otherwise not prune for 400 s.

**Wrong first.** A periodic snapshot also ended the current change file's range, which left a gap before it. So the older snapshot was useless once the log was pruned, as it had always been.
`older_snapshot_and_the_change_files_replace_a_damaged_snapshot` failed, and change files now continue across a snapshot.

## The address file

| Option | Cost |
|---|---|
| `pread` and a page checksum per lookup | A system call and 4 KiB of hashing per payment |
| `mmap`, and check each page at its first use | Wrong: the kernel can drop the page and read it again unseen |
| `mmap`, with a checksum in each entry | Written first. 36 bytes, and half of the entries span two cache lines |
| **`mmap`, and the engine checks each address against its committed index** | No extra bytes |

New addresses wait in a buffer, because finality runs on an async thread and a write can wait for the file system's journal. A fault reads one page at a time, so one lookup in about 1,000 asks
`mincore`; after a miss, each batch requests all of its pages at once until a batch has none.

A replica with a damaged page applies no block, and would turn to a snapshot by itself. The repair fetches only that chunk.

## The archive

A chunk is an object named by its hash. Before an archiver skips one, it reads and verifies it. A test for existence would be cheaper, but a damaged address chunk would then spoil every later snapshot.

## Not changed

- The upgrade holds each old state in memory, at about a third of what the old replicas needed. Old snapshots are single objects.
- `genesis` sorts a shard's accounts in memory, at about 100 bytes each, for at most 32 million accounts at a time.
- The audit keeps its own ledger in memory, because it shares no code with the engine.
