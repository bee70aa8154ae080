# storage-1: a new disk was ready without the master blocks of a stopped shard

**Found by** two independent models, which tested storage and the whole cluster (as history-2).

**Symptom.** While a shard was down, each validator got a new disk as soon as the last was ready. The shard then never read its queue again. It made empty
blocks, logged nothing, and showed as `ok`.

**Cause.** Readiness covered only unarchived blocks: not master blocks, outgoing slices, or a downloaded state that was still only in memory. Master blocks came one per round
trip, and only from validators. A missing one was retried silently, and also blocked pruning.

**Fix.**

- `ShardContext::check_stored_data` is the one predicate of readiness and of a gained shard's sync statement.
- `master_blocks.rs` reads every needed master block at the start, and fetches missing ones 64 at a time, from any replica or from an archiver. The request is a new variant, which
  0.5.0 refuses; the single requests to validators remain as the fallback.
- Pruning uses the same pass over the slices as readiness. Where a master block is missing, it copies every block and slice that the block might list, and goes on.
- The owner logs a missing master block as `aborted`. `ShardSummary.is_queue_stalled` makes the status `stalled`.

A member's sync statement still does not wait for a shard that it already holds. Otherwise data that is lost everywhere would forbid every change of members.

**Cost.** Readiness comes later: after a snapshot write, and after each shard has read the master blocks since the oldest stall. That was not measured for a long stall with 64 shards.
Data that is lost everywhere keeps its holders unready. An archiver spends up to half a thread on replicas' requests.

**Tests.** `replacing_every_disk_in_turn_keeps_the_queue_of_a_stopped_shard` and `data_that_only_the_archive_has_stalls_the_shard_visibly_until_the_archiver_returns`.
