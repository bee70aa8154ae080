# clients-5: `send_payments` raises after it has paid

**Found by** an independent model that tested the paying clients.

**How it showed.** A stopped gateway, the limit on open files, or an iterator as the argument raised an exception without any id or result.

**Cause.** A failed connect was suppressed and failed later with an unexpected type. Reads of the sender could raise at any point, and the argument was iterated twice.

**Fix.** `_BatchPayer` has a result for every pair from the start, and raises only before the first signing. An undecided result carries `signed_payment`, for a later resend.

**Test.** `test_each_pair_has_a_result_after_the_gateway_stops`, `test_refused_connections_give_results` and `test_pairs_may_be_an_iterator` in clients/python/tests/test_gateway_faults.py. All failed before the fix.
