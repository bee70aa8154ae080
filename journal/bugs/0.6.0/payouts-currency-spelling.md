# payers-1: a foreign currency in another spelling is paid

**Found by** an independent model that tested the fixes of the paying clients.

**How it showed.** `jpy` under `payoutCurrency`, or `Eur` or `BTC` beside `USD`, paid in USD.

**Cause.** The fix of clients-6 took lower-case codes for words, and knew only ISO codes in unnamed columns.

**Fix.** A column is known to hold currencies by its name or by the chain's code in it. No cell of it is then taken for a word.

**Test.** `currencies_commas_and_amount_columns_are_found_in_any_spelling` in crates/rubicon/src/spreadsheet/tests.rs.
