# version-5: more files in cents were paid in currency units

**Found by** an independent model that tested the fixes.

**How it showed.** Beside `amount (USD)`, a column `unit` with `cents`, a header cell `all in cents` and the title `Amounts in Cent` each paid 100 times too much.

**Cause.** The fix of payers-5 read only titles, and only exact phrases.

**Fix.** It also reads the header and whole cells. Free text can always contradict a header in a way that no rule knows.

**Test.** `foreign_mixed_or_implied_unit_is_refused`, which failed before the fix.
