# engine-7: `max_scanned_messages = 0` congests idle shards

**Found by** an independent model that tested the engine.

**How it showed.** After an outage, shards without a backlog refused every payment.

**Cause.** A block opened one segment, and the master chain added one per tick.

**Fix.** New limits need at least 16.

**Test.** `limits_that_stop_credits_are_refused` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.

**Limit.** A chain that already has such limits keeps their effect until it corrects them.
