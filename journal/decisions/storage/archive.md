# Archive

**Subject:** Where pruned history is kept

**Status:** Current. [Two archive copies](two-archive-copies.md) adds a second copy

## Problem

In 0.3.0 the indexer held the only copy of pruned history. It read through the collators' public export calls, so 140 followers
locked it out, and the gap was then permanent. One flipped bit in its journal lost everything pruned. It stored traces, from which no
state can be rebuilt, so a shard that lost its replicas stayed dead. An idle chain of 4 shards added 700 MB a day.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What to store | Commit records and payments: 138 bytes per payment after zstd level 1, measured. They give state, slices and traces | Traces as well, an estimated 450 bytes more. The price: an indexer of some shards still decodes the blocks of all |
| Source | The peer network, on a channel of its own, which already authenticates and limits per peer | Reserved export permits: exports re-plan each block, and need slices that may be pruned |
| Layout | A stream of objects per shard, and one for the master chain | One object per archiver and write: fewer requests, but its names would depend on how the shards are split |
| Two archivers | Names by first height, created only if absent, so the loser compares and continues | Names by range: no conditional write, but every block is stored twice |
| Indexer on another host | It reads objects through the archivers | An archive per host: replicas prune after the first acknowledgement, so the slower archive gets gaps |
| Retention | The store requests no segment with unarchived blocks | Copying them forward rewrites the whole backlog at each pruning. Withholding a pruner's release keeps the files, but the other pruners forget their records |
| A full verifier | It prunes only when a quorum answers that it is not full | Pruning unless others report being full: equal disks fill together, and all would prune before hearing each other |
| Per-host keys | Copies under `hosts/HOST/`, beside the unchanged 0.3.0 layout | Symbolic links, which `cp -r` leaves dangling |

## Idle blocks

Most of an idle tick is signatures, which do not compress: an estimated 1,450 bytes per tick with 4 shards and 4 validators.
A master block's hash covers its certificates through one hash, so they can go, and a later block's proof covers it. Recovery needs
whole master blocks from `retain_from_master_height`, so each object keeps those of its last state. Measured: 148 bytes per master block with 3
shards in simulation, and 166 per tick on a devnet of 4, or 24 MB a day. 64 of those bytes are the state and evidence hashes.

## Wrong guesses

- The idle record body was hard-coded for version 1. Version 2 has one more count, so no block was idle. Nothing broke, because the
  header's hashes decide; the test of the idle size found it.
- An archiver whose own shards were idle wrote only every 512 master blocks. A replica's shards share one log, so that blocked
  all pruning for 5 minutes. Any busy shard now starts the 5 s delay.
- Replicas accepted any acknowledged height. An archive of a conflicting, longer chain then let them prune blocks that it would never
  store. They now compare the acknowledged master block with their own.
- A full verifier began to prune at half a budget of free space, and in simulation ran out of space while it copied live records
  forward. It now begins at one budget. That test's budget was also smaller than its live records, and was doubled.
- `object_store` does not sync local files unless asked (`with_fsync`), and its S3 builder queries the instance metadata service unless it is
  given credentials.

## The full rate

`standard.toml` with an archiver and an indexer ran three times on an otherwise idle AVX2 machine at 9078b84: p99 1,355 and 1,437 ms in the two runs
whose figure was kept, against 1,346 to 1,404 for 0.3.0 with only its indexer. The indexer took 12 µs and 352 bytes per payment.

After the replica's redesign it ran three times on a Zen 5 that also ran test suites and compilers. The first two runs collapsed, with finality gaps of 5.3 and 4.6 s,
failovers and refusals. The second began to at about the time a 32-job build started; a probe saw no slow sync. I did not record what ran beside the first.
The third, with the machine nearly idle, had a p99 of 1,311 ms. So a sudden loss of most cores probably does not degrade gracefully yet.

## The rules in 0.7.0

[The manual](../../../docs/operations/archive.md#how-blocks-reach-it) has what its reader acts on. These are the details behind it.

An archiver reads from the replicas over the peer network, authenticated by its key in the topology. Each archiver and indexer has
its own limit of 8 concurrent reads on each replica, which clients cannot use. A block over 64 MiB is sent in chunks. Fetching has the order of the replicas and the timeouts.

1. It verifies each master block's finality proof and parent, and each shard block against its header.
2. It writes its buffer after 5 s, or 512 master blocks of an idle chain, or 128 MiB, or at SIGTERM: shard blocks first, then master
   blocks, then its *progress marker*. So a loss of every replica at once loses about 5 s of payments and revisions. At SIGTERM it waits at most 3 s for the storage.
3. It sends the marker to all replicas as its *acknowledgement*. They trust an archiver for its own shards.

It keeps nothing on its own disk, and resumes from the markers after a crash or a failed write. If the chain conflicts with the
archive, it halts, fails readiness and sets `rubicon_master_fork_detected` until a recovery starts a new epoch.
It is also a witness: validators that start after a stop of over a minute wait for its answer. It fills an empty archive
only once a validator has resumed, because waiting validators may be stale.

After a recovery, and at each of its starts, it follows parent hashes down from the recovery's parent until the archive matches. It hides the archived blocks above that, and stores the
recovered chain's instead. Below a lost block, it compares the two branches' outages.

A snapshot is due after 24 messages per account, and at least a million; each block counts as 10. One is also taken after each recovery or upgrade.

An S3 request fails after 10 s without a response, plus 4 s per MiB sent, or if its response stalls for 10 s.

An archiver's `/ready` fails after a storage error or a conflict, after 10 s without an answer from the storage, during a refill, while the archive is empty and no validator has answered, while a shard has no snapshot that leads to its archived state or has a backlog from a lost block, and beyond
a lag of 100 master blocks. `rubicon status` and `GET /v1/status` list each archiver as `ok`, `failing` or `unreachable`, and the command exits
with 1 unless all are `ok`. One that only awaits a snapshot is `ok`. They learn this through the indexers, so they list no archiver if no indexer answers.

The upgrade stores the old blocks that the replicas still have, and each indexer adds the history in its 0.3.0 database.
Start the archiver with the validators.
Old blocks that no check has ever found are no loss, and count in `rubicon_archiver_migration_gap_heights`. The exception is an archive that is empty over 15 s after the migration: it may replace a lost one,
so they count as lost until a restored backup brings its list. To accept the missing history of 0.3.0, delete `migration-gaps/` in the archive, and restart the archivers.

### Cost

| Load | Archiver | Indexer |
|---|---|---|
| An idle devnet of 4 shards | 166 bytes per tick, or 24 MB a day | |
| `standard.toml`: 150,000 payments/s | 142 bytes and 2.3 µs of CPU per payment; at most 9 master blocks behind | 325 bytes and 17 µs; at most 0.9 s behind |

The costs are from one run on 32 Zen 5 cores, and exclude reading the archive back. The lags are the highest in three runs on 32 cores without AVX-512.
`rubicon bench workloads/standard.toml --archiver --indexer --report report.json` prints both roles' figures per payment.
`scripts/test_s3_archive.sh` runs the end-to-end test against a MinIO server on loopback.
