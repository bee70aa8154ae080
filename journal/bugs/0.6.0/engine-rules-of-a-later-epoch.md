# upgrade-1: a block was re-planned with the rules of a later epoch

**Found by** two independent models, which tested upgrades and the engine (as engine-2).

**Symptom.** After the upgrade from 0.4.0, both collators of a shard whose last block was full exited at every start with
`re-planning the block failed`. Their export of that block failed too.

**Cause.** A replica selected the engine by the current epoch. Version 3 has larger size bounds, so it tightens some limits that version 2
accepts, and the plan differed. `Engine::replan` hid the simpler form of the mistake by trying both encodings of `groups_hash`.

**Fix.** `replan_block` selects the engine by the epoch in the block's header, and the second attempt in `Engine::replan` is gone. The indexer and
`rubicon replay` already did so. Decoding and applying a commit record use no limit and no versioned rule of the executor.

**Cost.** None. `genesis` and `reconfigure` now also refuse new limits that the engine would tighten (`limits_that_the_engine_would_lower_are_refused`, `reconfigure_refuses_limits_that_the_engine_would_lower`). A chain that already has such limits keeps running with the tightened ones.

**Test.** `blocks_of_version_2_are_replanned_with_their_own_limits_in_version_3`. Its first form raised the version on the running chain,
which version 2 cannot do.
