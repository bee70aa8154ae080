# clients-4: several callers report one payment

**Found by** an independent model that tested the paying clients.

**How it showed.** Concurrent commands with different idempotency keys and one reference reported the same id. Two equal `prepare_action` calls always did.

**Cause.** Payments with equal fields are one payment. Only a random expiry of at most 15,000 values separated them, and prepared payments lacked even that.

**Fix.** Every signing of the command line, including batches and `--prepare`, first claims its expiry for the sender with an exclusive file in the state
directory. Python gives a prepared action a random reference by default, and one client never prepares the same expiry twice for an account.

**Test.** `check_claimed_expiry_is_not_signed` in crates/rubicon/tests/payment_records.rs, and `test_equal_prepared_actions_have_different_ids` in clients/python/test_gateway_faults.py. Both failed before the fix.

**Cost.** One empty file and one directory sync per signing.

**Still open.** Callers that share a key and an explicit reference, but no state directory or client, can still draw the same expiry. No signed field of
protocol version 3 has room for more randomness. The fix is a signed nonce, as a new flag of the payment format.
