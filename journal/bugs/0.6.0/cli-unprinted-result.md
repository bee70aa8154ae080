# clients-3: `pay` pays and exits with 1

**Found by** an independent model that tested the paying clients.

**How it showed.** With standard output on a full disk, `pay` paid, deleted its record and exited with 1.

**Cause.** The error of printing became the exit code, after the record had been deleted.

**Fix.** `pay`, `submit` and batches turn that error into a warning, which itself cannot fail. An unprinted payment stays in `sent`.

**Test.** `check_unprinted_payment_is_reported` in crates/rubicon/tests/payment_records.rs, which failed before the fix.
