# downloads-1: a restarted collator left old payments undecided while a verifier was down

**Found by** an independent model that tested the fixes. The fix of [checks-3](checks-3-pruned-while-a-holder-is-down.md) had caused it.

**How it showed.** With an indexer and one of four verifiers down, resends of settled payments hung, and unknown ids got 503, for 86 s.

**Cause.** The outcome window loads old blocks until one is pruned, and no block counted as pruned while a replica was down.

**Fix.** It also stops at a block that a quorum of the verifiers lacks, unless a silent collator must keep that block because there is no indexer. A read of that block is still `unavailable`.

**Cost.** A payment of such a block can read `pruned` if no indexer has it, although a verifier that is down still does.

**Test.** `search_for_a_pruned_block_asks_few_unreachable_providers` checks the error at which the window stops.
