# clients-6: payout files in the wrong unit or currency

**Found by** an independent model that tested the paying clients.

**How it showed.** Seven kinds of file paid another amount or currency, with exit code 0.

**Cause.** A unit in the header skipped every other check. "Cents" always meant smallest units. Errors of decoding, and of reading the currency, were discarded.
Of two amount columns, one was preferred.

**Fix.** The reader reads rows exactly as 0.5.0 did, and a separate step finds every reason to doubt them. A file with such a reason is refused, unless its journal
already has signings for exactly those rows. So an interrupted batch finishes without a second parser.

**Test.** `foreign_currency_is_refused_whatever_the_header_declares`, `named_subunit_must_be_the_smallest_unit`, `undecodable_text_is_refused`,
`unreachable_api_skips_no_unit_check` and `columns_and_rows_with_two_readings_are_refused` in crates/rubicon/src/spreadsheet/tests.rs.

**Cost.** A Windows-1252 file with an accent in an ignored column is now refused, and so is a title that names another currency in passing.
