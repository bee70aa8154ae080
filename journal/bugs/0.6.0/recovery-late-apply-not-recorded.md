# vaults-2: `recover apply` keeps no record of a process that had entered the epoch

**Found by** an independent model that tested the fixes of recoveries.

**How it showed.** A validator learned a recovery's epoch from its peers, got a late `apply`, voted, and lost its disk. Another `apply` gave it a complete store, with which it could vote twice. Release 0.5.0 has it too.

**Cause.** The record in `approvals/` was written only with a new store.

**Fix.** `apply` writes it for every local process.

**Test.** `validator_that_entered_the_epoch_by_itself_is_incomplete_after_a_wipe`.
