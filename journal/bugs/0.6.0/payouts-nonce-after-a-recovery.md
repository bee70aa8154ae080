# version-4: a payment with a nonce blocked its batch in version 3

**Found by** an independent model that tested the fixes.

**How it showed.** After a recovery from a backup of version 3, a batch or an idempotency key that had signed with a nonce never finished.

**Cause.** The payment was resent, and an owner refuses its format before it looks at its expiry.

**Fix.** The clients replace it at its sequence number, and prove its result by a status query.

**Test.** `batch_with_a_nonce_finishes_in_version_3` in crates/rubicon/tests/migration.rs, which failed before the fix. Only the real case covers an idempotency key.
