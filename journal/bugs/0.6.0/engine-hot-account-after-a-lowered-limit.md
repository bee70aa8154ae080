# upgrade-7: a lowered `max_block_work` lets a hot account congest its shard

**Found by** an independent model that tested upgrades and changes of members.

**How it showed.** Payments to other accounts were refused as `destination_congested`.

**Cause.** `reserved_range_work` stayed above the block's work, so the reader stopped at the first open range.

**Fix.** New limits may reserve at most half of the block; see [engine-5](engine-credit-starvation.md) for a reserve that the user did not name.

**Test.** `limits_that_stop_credits_are_refused` and `lowered_block_work_lowers_the_limits_that_no_longer_fit` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.

**Limit.** A chain that already has such limits keeps their effect until it corrects them.
