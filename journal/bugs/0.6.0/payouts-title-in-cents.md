# payers-5: a title in cents above a column in currency units

**Found by** an independent model that tested the payout fixes.

**How it showed.** Under the title "All amounts in cents", `1500` in the column `amount (USD)` paid 1,500.00. A column named `concurrency` was refused as a currency column.

**Cause.** Titles were searched only for currencies, and column names for the substring `currency`.

**Fix.** A title that names one of the three subunits contradicts columns in currency units, so the file is refused. `concurrency` is exempt. The title `PHP TEAM` stays refused, with its cause: it does name a currency.

**Test.** `foreign_mixed_or_implied_unit_is_refused` and `declared_unit_applies_to_plain_amounts` in crates/rubicon/src/spreadsheet/tests.rs, which failed before the fix.
