# wallets-6: a reference could act as a formula or as terminal control

**Found by** an independent model that tested the clients, as leads.

**How it showed.** A statement printed U+202E raw, and `--dry-run` printed escape sequences. By reading, `inv;=1+1` is a formula where spreadsheets split at semicolons.

**Cause.** Only a cell's first character was checked, and text tables escaped nothing.

**Fix.** Tables escape control and direction characters. A CSV statement puts such a reference in `reference_hex`. A batch's results file keeps it, since it is the payer's own text.

**Test.** `reference_cannot_reverse_its_line` and `formula_after_a_semicolon_is_written_as_hexadecimal`.
