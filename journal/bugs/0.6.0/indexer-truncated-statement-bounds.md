# public-10: statement bounds were truncated to milliseconds

**Found by** an independent model that tested assumptions about libraries.

**Symptom.** An entry at `.000` was absent from `--before ...000500`, and present in `--since ...000500`.

**Cause.** jiff's `as_millisecond` truncates.

**Fix.** Both bounds round up. It costs nothing.

**Test.** `fraction_of_a_millisecond_is_rounded_up`.
