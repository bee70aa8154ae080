# downloads-1: a restarted collator left old payments undecided while a verifier was down

**Found by** an independent model that tested the fixes. The fix of [checks-3](export-pruned-while-a-holder-is-down.md) had caused it.

**How it showed.** With an indexer and one of four verifiers down, resends of settled payments hung, and unknown ids got 503, for 86 s.

**Cause.** The outcome window loads old blocks until one is pruned, and no block counted as pruned while a replica was down.

**Fix.** It also stops at a block that a quorum of the verifiers lacks, if the shard has an indexer. A read of that block is still `unavailable`.

**Cost.** A collator's own port says `pruned` for a payment of such a block, and the SDK then takes the indexer's answer. Without an indexer, the first version of this fix
gave clients that `pruned`, although a verifier that was down had the block. There, old payments now stay undecided for up to 90 s if both collators lack a recent block while a replica is down.

**Tests.** `block_is_unavailable_without_an_indexer_while_a_verifier_is_down`; and `search_for_a_pruned_block_asks_few_unreachable_providers`, which now lists an indexer, checks the error at which the window stops, and `restarted_collator_answers_queries_while_a_verifier_is_down` the answer.
