# checks-3: a block reads `pruned` while its last holder is down

**Found by** removing the simulation's tolerance of false `pruned` answers.

**Cause.** A download reports `pruned` once a quorum of the verifiers lacks the block, whether or not the other replicas have answered.

**Fix.** Every current replica must answer that it lacks the block, or the slice. The SDK had the same mistake: one collator's or indexer's `pruned` stood
for a status, trace or statement while another one restarted.

**Cost.** While any replica of a shard is down, or lies, a block that is really pruned reads `unavailable`. Without an indexer, a collator that restarts while the other one or the archiver is down can leave old payments undecided for up to 90 s. See [downloads-1](sync-endless-backfill.md).

**Tests.** `block_is_not_reported_as_pruned_while_its_last_holder_is_down`, `status_is_not_pruned_while_another_server_restarts` and `history_is_not_pruned_while_the_spare_restarts`.
`search_for_a_pruned_block_asks_few_unreachable_providers` expected the wrong answer, and now expects an error that clients get as `unavailable`, within the same time.

**Master blocks.** A block or its trace also read `pruned` if no validator sent an old master block within 2 s. A replica now takes it from the block's provider. A trace is pruned only once every replica of
its shard has answered that it lacks that master block; one of release 0.5.0 cannot, which gives `unavailable`. The tests are `block_is_read_with_the_master_block_of_its_provider`
and `trace_is_not_reported_as_pruned_while_a_master_block_is_late`.

**The simulation** no longer tolerates such an answer. Seeds 0 to 599 passed that way after these fixes.

## What remains

The simulation tolerated 8 false `pruned` answers per query, and now tolerates none. Seeds 0 to 599 pass, and of 610000 to 611999 only 610541 fails this check. It damages several disks.
Its cause was not examined, and the blocks may have arrived between the answer and the check. `readable_settlement_proof_is_never_pruned` is expected to fail.
