# clients-11: an unquoted `1,500` pays 1

**Found by** an independent model that tested the paying clients.

**How it showed.** Before a numeric column, `1,500` was read as the amount 1 and the next cell 500.

**Cause.** A heuristic let the other rows decide how to read this one.

**Fix.** A row is refused if joining two cells gives another valid amount, also if the split number precedes the amount. The first version also refused
`25000,10` under `amount (cents)`, which an existing test with numbered references showed to be too strict: a fraction of a cent is no second reading.

**Test.** `columns_and_rows_with_two_readings_are_refused` and `files_with_one_reading_are_accepted` in crates/rubicon/src/spreadsheet/tests.rs.

**Cost.** A correct row such as `250,101`, with the reference 101, needs quotes, semicolons, decimals or another column order.
