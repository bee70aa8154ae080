# payers-4: Ctrl-C in a Python call lost the ids of sent payments

**Found by** an independent model that tested the fixes.

**How it showed.** SIGINT during `send_payments` raised a bare `KeyboardInterrupt` after 512 of 600 pairs were paid, so a rerun would have paid them again.

**Cause.** The results were local to the call, and a sent pair still read `unsent`.

**Fix.** A result is `unknown`, with its signed body, from the moment of signing. Any exception that leaves `send_payments` or `send_action` carries the results as `payment_results`, and the ids in a note that the traceback prints.

**Test.** `test_interruption_carries_the_sent_payments` in clients/python/tests/test_gateway_faults.py, which failed before the fix.

**What remains.** A process that is killed keeps no record. `rubicon pay --batch` has a journal for that.
