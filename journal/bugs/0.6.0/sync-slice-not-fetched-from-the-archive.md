# readiness-2: a destination never asked the archive for a slice

**Found by** an independent model that tested the fix of storage-3.

**Symptom.** While every replica of a source shard was down, its archived slices blocked the destination's queue.

**Cause.** Only the source's replicas asked the archive.

**Fix.** A destination asks the archivers every 2 s for a slice of which no provider is reachable. It does not ask for one that is merely late, because under overload every replica would.

**Cost.** None while a provider is reachable.

**Test.** `destination_reads_a_slice_from_the_archive_while_its_source_has_no_replica`.
