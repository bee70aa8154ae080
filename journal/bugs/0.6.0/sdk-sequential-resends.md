# clients-7: `send_payments` resends one payment at a time

**Found by** an independent model that tested the paying clients.

**How it showed.** With the gateway down, the call took 60 s per pair. After a restart, payments expired while they waited for their resend.

**Cause.** Each resend and each replacement blocked with its own timeout.

**Fix.** One deadline covers the call, and each paid pair renews it. Resends go out together. The first attempt gave each resend its own due time; the test
showed that the wait for the first response then delayed the others.

**Test.** `test_resends_are_concurrent_and_only_superseded_pairs_are_signed_again` in clients/python/tests/test_gateway_faults.py, which failed before the fix.
