# epochs-1: after a fork's recovery, an indexer took its balances from the abandoned branch

**Found by** an independent model that tested the fixes.

**How it showed.** Without an archiver, 16 of 16 statements had no gaps and the right payments, but wrong balances.

**Cause.** The indexer chose the state for its balances from the archive by height alone. The archive still had the abandoned branch.

**Fix.** An archived block from before the latest recovery counts only if the index has the same master block. A bisection finds the newest one; without any, the opening state is used.

**Cost.** If a gap follows that block, balances are absent until the archive reaches the recovered epoch.

**Test.** `balances_do_not_come_from_an_archived_branch_that_a_recovery_abandoned`.
