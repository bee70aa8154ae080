# core-4: an indexer kept the wall clock of its start

**Found by** an independent model that tested the core.

**Symptom.** An indexer that started with its host's clock an hour behind later called a settled payment `not_found`, while it was 16 s behind and ready.
With the clock 10 s ahead at the start, it was never ready.

**Cause.** Lag is measured on the runtime's clock, which is set from the wall clock once. Only collators and verifiers adjusted it.

**Fix.** The clock moves forward to each master block that the replicas report. It moves back only while the chain advances, and not below the
wall clock, so that a replica that delays blocks cannot hide lag by itself.

Chain time itself can be behind the wall clock. If a new head seems over 3 s old, the indexer asks every validator, and moves back to the newest head of a quorum.

**Cost.** One request per validator for each such head.

**Tests.** `clock_that_was_wrong_at_the_start_is_corrected` and `indexer_is_ready_while_chain_time_is_behind_the_wall_clock`.
