# sdk-3: a batch that 0.4.0 began with a currency column could not be finished

**Found by** an independent model that tested the clients.

**How it showed.** The unchanged file was refused as having "other rows" than its journal.

**Cause.** The rows of that ambiguous file were computed in currency units, where 0.4.0 had paid smallest units.

**Fix.** Rows without a declared unit are always in smallest units. A new file like it is still refused.

**Test.** `ambiguous_file_has_the_rows_that_an_earlier_release_paid` in crates/rubicon/src/spreadsheet/tests.rs, which failed before the fix.
