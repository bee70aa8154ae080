# suspected-9: a trace called an executed credit in flight

**Found by** an independent model that reproduced suspected wrong answers.

**Symptom.** Behind a backlog of over 16,384 slots, `rubicon trace` printed `settled`, only the debit, and "More messages are in flight".

**Cause.** The search read the recipient's slots in order, and reported an exhausted budget like a message that has not run. A message
that had executed in a gap was reported in the same way.

**Fix.** After 8 slots, the search bisects the account's credit slots. If the budget still runs out, which takes thousands of slots with debits, the
trace fails with `RESOURCE_EXHAUSTED`. If a gap may hide a message, it fails with `OUT_OF_RANGE`.

**Cost.** Such a trace no longer shows its other entries. Statements do.

**Tests.** `credit_behind_a_long_backlog_is_found` and `credit_in_a_gap_is_not_reported_as_pending`.
