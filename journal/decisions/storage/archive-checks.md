# Archive checks

**Subject:** Reading the archive back

**Status:** Partly superseded: the pace of the passes by [One fetcher](../replication/one-fetcher.md)

## Problem

A review moved the archive away under a running archiver, at master height 350. The archiver went on at 351, wrote a marker that claimed
all history, and stayed ready, while replicas were free to prune the only copies. In another drill a flipped bit showed only at an indexer's
rebuild. With S3 frozen, the first error came after 209 s, because the only timeout was sized for a 1 GiB snapshot.

## Options

None of the rejected ones was built; the figures are arithmetic.

| Option | Finds | Why not, or why |
|---|---|---|
| Read the marker back (chosen) | A lost or rolled-back store, and an outage | One small read every 2 s. It misses single objects |
| Compare listings with an inventory of sizes and dates | Missing and rewritten objects | Misses silent damage, and needs a stored inventory to survive a restart |
| One pass over everything | All | At 8 MiB/s a terabyte takes 35 hours, long after replicas have pruned what could be repaired |
| Two passes: blocks that validators hold, and the rest (chosen) | All | The master chain is the inventory, so no format changes, and archives that 0.4.0 left with holes are repaired too |
| Repair by rewinding the writer | | Fetches everything after the hole again, delays new blocks, and another archiver's marker undoes the rewind |

A loss that nobody can repair raises an alert, but does not fail readiness. Otherwise that archiver would never be ready again.

## Overlapping objects

A writer skipped the listing when its last object had just ended. After lost blocks its next height was no boundary for another
writer, so their objects overlapped, and a short one could hide the end of a long one. A master object with a gap inside was worse:
a second archiver that had the missing block reported a fork and halted. Writers now list before each append, which costs one more request
per object, and master objects end at a gap. Two writers can still race between listing and writing; the next pass refills what that hides.

## Wrong guess

To stop a replica from causing a large allocation, I first also hashed the record before decoding. The engine already does so, but against the
header inside the response. Comparing that header first was all that was missing.

## Result

Seeds 7 to 126 of the random simulation, in which 60% of schedules have archivers and archive faults, passed. The cost of the passes
at the full rate is not measured. By the pause rule they read up to four times what is written.

## The rules in 0.7.0

[The manual](../../../docs/operations/archive.md#checks-and-repairs) has what its reader acts on. These are the details behind it.

An archiver keeps reading its archive back, and refills it from the replicas and any other copy.

| It reads | How often | If that is missing or damaged |
|---|---|---|
| Its marker | Before each acknowledgement, so at least every 2 s | A missing or older marker means that the storage was lost or rolled back. The archiver resumes from what is left. It rewrites a damaged marker |
| The blocks that validators still hold, and epoch starts, at 64 MiB/s or four times the chain's speed, whichever is faster | At its start. Between passes it pauses 1 s per MiB read, but at most a quarter of the time that those blocks span, and at least 10 s | It fetches and stores the blocks again |
| All older blocks, at 8 MiB/s or twice the chain's speed | At its start. Between passes it pauses 16 s per MiB read, from a minute up to a day | The same, if a replica or another copy has them |
| Opening states and each shard's newest snapshot, at 64 MiB/s | At its start. Between passes it pauses 1 s per MiB read, from 10 s up to a day | It writes the opening state again, or takes a new snapshot |

During a refill the archiver is not ready, and it retracts its acknowledgement, so replicas stop pruning. After 2 s, each verifier also
copies the blocks that only its peers still hold, and they count as unarchived again. Before the archiver replaces a
damaged object, it copies that below `damaged/`. A file with a bad sector counts as damaged.
While any other read keeps failing, the archiver is not ready, and it retracts its acknowledgement if the validators still hold those blocks.

**A block that the replicas have pruned can come back only from another copy or a backup of the archive.** The archiver logs its master height, counts it
in `rubicon_archiver_incomplete_heights`, and takes new snapshots so that the current state stays recoverable. It is then ready again. A block
counts as *lost* only if a quorum of the verifiers lacks it, and every other holder lacks it too or has been failing for 10 minutes.

`rubicon restore-archive` has these rules. It refuses a backup that holds another branch of a fork in the same epoch, and then writes nothing. Unless the archive is empty or `recover` has applied it on this machine, it also refuses a recovery that the archive lacks, which may be a drill's, and any other epoch start that would drop blocks which only the archive has. It accepts the branch that the last recovery has kept, once an archiver has hidden the other; restart one first. It copies a progress marker only if the archive's is missing or older.

| Metric | Role | Meaning |
|---|---|---|
| `rubicon_unarchived_bytes`, `rubicon_unarchived_budget_ratio` | Collator, verifier | The part of the log that is kept for the archive |
| `rubicon_storage_full` | Collator, verifier | 1 while the process is full |
| `rubicon_archiver_master_height`, `rubicon_archiver_lag_blocks` | Archiver | The acknowledged height; the master blocks not yet fetched |
| `rubicon_archiver_lost_blocks_total` | Archiver | Blocks skipped as lost |
| `rubicon_archiver_incomplete_heights` | Archiver | The master heights of which a block is lost, as of the last checks |
| `rubicon_archiver_migration_gap_heights` | Archiver | For each shard, the master heights of release 0.3.0 that no check has found yet |
| `rubicon_archiver_ready`, `rubicon_archiver_repairs_total` | Archiver | 1 while `/ready` passes; how often it found objects missing or damaged |
| `rubicon_archiver_checked_bytes_total` | Archiver | The blocks that it has read back, by `scope`: `held` by the replicas, `pruned` or `missing` |
| `rubicon_archive_written_bytes_total`, `rubicon_archive_failures_total` | Archiver, indexer | Bytes stored; failed operations, which the log explains |
| `rubicon_history_invalid_responses_total` | Archiver, indexer | Responses of replicas that did not verify |
