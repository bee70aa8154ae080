# Archive

**Subject:** Where pruned history is kept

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
