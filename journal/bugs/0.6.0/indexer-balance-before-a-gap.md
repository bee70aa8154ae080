# api-6: a period before a gap had the balance after it

**Found by** an independent model that tested the API.

**Symptom.** A statement without entries, marked complete, had an opening and closing balance of 6000 for a period in which the account held 1000.

**Cause.** Idle blocks are not stored, so a time selects the next stored block. That block was after a gap, which the page did not list,
because it was outside the period.

**Fix.** A page without entries has no balance if a gap may hold a block at or after the time at which it starts.

**Cost.** None. The tester also saw 3 wrong balances in 377 random periods on a busy chain. They fit this cause, but we did not repeat that run.

**Test.** `empty_period_before_a_gap_does_not_get_the_balance_after_it`.
