# known-3: `settled` later read `debited`

**Found by** an independent model that tested the API, from a note in this journal.

**Symptom.** Once a credit's block was in a gap, 16 of 1,566 settled or bounced payments read `debited`, which promises a later result.
By the source, a stream's waiter retried without limit.

**Cause.** After a shard has bounced any credit, an earlier credit needs a settlement proof. The SDK treated every failure to fetch one as temporary.

**Fix.** If every collator and indexer of the shard says `OUT_OF_RANGE`, the result is `pruned`, like any other whose deciding block is gone, and
a receipt fails with `OUT_OF_RANGE`. One server that is merely behind keeps the wait going.

**Cost.** Such a status no longer shows the debit. A statement does.

**Unreachable servers.** While no server sent the proof or a current master state, a read was `debited` with the reason `unavailable`. It is now `unknown` with that reason, which claims nothing.
Two tests had required the old answer.

**Tests.** `status_is_pruned_once_every_server_has_pruned_the_proof` and `settled_payment_never_reads_debited`.
