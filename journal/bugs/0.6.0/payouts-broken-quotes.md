# public-6: a file that ends inside a quote pays the truncated amount

**Found by** an independent model that tested assumptions about libraries.

**How it showed.** `"250000"`, cut to `"25`, paid 25. `"12"50` paid 1250.

**Cause.** The csv crate closes an open quote at the end of its input, and appends text after a closing quote. It has no strict mode.

**Fix.** `check_quotes` validates each row's original text.

**Test.** `broken_quotes_are_refused` in crates/rubicon/src/spreadsheet/tests.rs.

A file that is cut inside an unquoted last amount is a valid file, so no reader can detect that.
