# storage-3: a damaged outgoing slice was not repaired

**Found by** an independent model that tested storage.

**Symptom.** While the destination was stopped, each replica of the source returned with one flipped bit in a payment's batch. All were ready, and the credit was lost.

**Cause.** The repair pass trusted the log's index, ran only after a start or a snapshot, and did not count for readiness.

**Fix.** `outbox.rs` reads each needed slice or its whole block: before the replica is ready, after any read of the process has found damage, and periodically. It fetches what
is missing from the other replicas, and then from an archiver. A slice that nobody has no longer holds up the later ones.

**Cost.** While a queue is over 16 master blocks old, each source rereads it for at most 2% of the time. Snapshot files are still verified only at a start.

**Tests.** `damaged_slice_is_repaired_at_a_start_and_while_running` and `data_that_only_the_archive_has_stalls_the_shard_visibly_until_the_archiver_returns`.
