# sdk-2: Python signed with the fee of the genesis

**Found by** an independent model that tested the clients.

**How it showed.** Just after a gateway restarted, `send_payment` named a `max_fee` from the genesis, and was refused with `fee_too_high`.

**Cause.** `GET /v1/chain` answers at once, with `master_height` 0 if the gateway has no master state. The client read it before the calls that wait for one.

**Fix.** The client reads it last. The endpoint stays as documented, because a client also needs the chain id of a stopped chain.

**Test.** `test_fee_is_read_after_a_restarted_gateway_has_a_state` in clients/python/tests/test_gateway_faults.py, which failed before the fix.
