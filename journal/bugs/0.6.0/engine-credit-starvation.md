# engine-5: a lowered `max_block_work` starves credits

**Found by** an independent model that tested the engine.

**How it showed.** A busy shard executed one credit per block.

**Cause.** `max_external_work` stayed above the block's work, so payments could use all of it.

**Fix.** New limits must leave the queue a tenth of the block. A plain refusal would have broken the documented command that lowers only `max_block_work`,
so a share that the user did not name, and that no longer fits, takes its default fraction. The printed difference shows it.

**Test.** `limits_that_stop_credits_are_refused` and `lowered_block_work_lowers_the_limits_that_no_longer_fit` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.

**Limit.** A chain that already has such limits keeps their effect until it corrects them.
