# clients-4: several callers report one payment

**Found by** an independent model that tested the paying clients.

**How it showed.** Concurrent commands with different idempotency keys and one reference reported the same id. Two equal `prepare_action` calls always did.

**Cause.** Payments with equal fields are one payment. Only a random expiry of at most 15,000 values separated them, and prepared payments lacked even that.

**Fix.** Every signing of the command line, including batches and `--prepare`, first claims its expiry for the sender with an exclusive file in the state
directory. Python gives a prepared action a random reference by default, and one client never prepares the same expiry twice for an account.

**Test.** `check_claimed_expiry_is_not_signed` in crates/rubicon/tests/payment_records.rs, and `test_equal_prepared_actions_have_different_ids` in clients/python/tests/test_gateway_faults.py. Both failed before the fix.

**Cost.** One empty file and one directory sync per signing.

**Second fix.** Callers that share no state directory or client could still draw the same expiry. Protocol version 4 adds a signed `nonce`, which every
client of the project draws at random. `check_every_signing_has_its_own_nonce` and `test_two_clients_prepare_different_payments` show it.
A payment with a nonce has 8 more bytes. The benchmark signs none, so its figures omit them.

**Still open.** A chain in version 3 has no signed field with room for more randomness, until its operators raise the version.
