# api-13: a bounced receipt can be trimmed to `debited`

**Found by** an independent model that tested the API.

**How it showed.** `verify` printed `valid` with the recipient and amount, and no hint of a bounce.

**Cause.** The trimmed file equals a true receipt from before the credit ran, so it must verify. The report did not say what `debited` leaves open.

**Fix.** The report says that the credits are unproved and may have bounced. Refusing `debited` receipts was rejected: released ones must keep verifying.

**Test.** `debited_receipt_says_that_its_credits_may_have_bounced` in crates/rubicon/src/commands/verify.rs, which failed before the fix.
