# operations-6: a revision of an idle chain stayed unarchived for minutes

**Found by** an independent model that tested the operator's tools.

**How it showed.** Every replica was lost 30 s after a change of the fee, and the recovery undid that change without a report.

**Cause.** Only a shard block with messages set the buffer's deadline.

**Fix.** A master block with a configuration change or an epoch's end sets it too.

**Cost.** One more object per change on an idle chain.

**Test.** `revision_of_an_idle_chain_is_archived_within_seconds`, which failed without the fix.
