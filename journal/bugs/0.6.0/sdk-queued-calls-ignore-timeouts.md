# clients-8: queued calls ignore their timeout

**Found by** an independent model that tested the paying clients.

**How it showed.** During an outage, concurrent calls of one account ended one after another, and were signed and paid minutes later.

**Cause.** The deadline covered neither the allocator's lock nor the read under it, in the SDK and in Python.

**Fix.** Both are under the deadline, and nothing is signed after it.

**Test.** `queued_payments_end_unsigned_while_no_read_is_answered` in crates/rubicon-client/tests/failover/pay_timeout.rs, and
`test_queued_calls_end_without_signing_while_the_gateway_is_paused` in clients/python/tests/test_gateway_faults.py. Both failed before the fix.
