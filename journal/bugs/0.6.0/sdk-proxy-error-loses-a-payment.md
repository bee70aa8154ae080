# clients-9: a proxy's JSON error loses a payment

**Found by** an independent model that tested the paying clients.

**How it showed.** A 502 with a JSON body made `send_payment` raise `KeyError` for a paid payment.

**Cause.** Any JSON without `error` counted as an answer.

**Fix.** A submission's answer must be a payment's result, and a read's must have a success status or be such a result. A known debit also survives a failed resend.

**Test.** `test_proxy_error_is_no_answer` and `test_debit_stays_known_after_a_failed_resend` in clients/python/tests/test_gateway_faults.py. Both failed before the fix.
