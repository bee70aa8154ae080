# payers-2: a comma in text before the amount changes it

**Found by** an independent model that tested the fixes of the paying clients.

**How it showed.** `ADDRESS,Salary May, 2026,250.00` paid 2,026.00.

**Cause.** The fix of clients-11 looked only for commas inside numbers.

**Fix.** A comma with a space before the amount is refused if the next cell could be the amount and follows without a space.

**Test.** `currencies_commas_and_amount_columns_are_found_in_any_spelling` in crates/rubicon/src/spreadsheet/tests.rs.
