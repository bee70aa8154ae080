# payers-3: some second amount columns are ignored

**Found by** an independent model that tested the fixes of the paying clients.

**How it showed.** A file with `amount` and `net amount` or `AmountDue` paid the first.

**Cause.** Only names that start with `amount` and a separator counted.

**Fix.** Any name that contains it counts.

**Test.** `currencies_commas_and_amount_columns_are_found_in_any_spelling` in crates/rubicon/src/spreadsheet/tests.rs.
