# tills-2: a results file could carry a formula

**Found by** an independent model that tested the paying commands.

**How it showed.** A spreadsheet that splits lines at semicolons ran the formula in the reference `inv 7;=1+1;`.

**Cause.** Only statements had the rule for such references. It also missed a formula after a tab or a line break.

**Fix.** Both files use the wider rule. A results file has no hexadecimal column, so it leaves that reference empty; the row's number identifies it.

**Tests.** `check_results_file_has_no_formula` in `crates/rubicon/tests/payment_records.rs`, and `formula_after_a_semicolon_is_written_as_hexadecimal`.
