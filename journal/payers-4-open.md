# payers-4: Ctrl-C in Python's `send_payments` loses the id of every sent payment

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

**Promise.** ("never lose the id of one that they sent"), and 9e72ffc's docstring: "An exception means that nothing was sent."

**Shown** twice, with the client of f9f79d7: SIGINT 0.8 s into 600 pairs raises a bare `KeyboardInterrupt`, and 512 pairs are paid. Their references are random and no id is returned, so a rerun would pay them again.
By reading, `send_payment` ("An exception means that nothing was paid or can be") and any exception of a signal handler, such as a job runner's time limit, behave alike. By reading, 0.5.0 has it too; only the docstrings' claim is new.

**Cause.** `_BatchPayer.pay_actions` holds `_results` and `_bodies` only in memory. A pending pair's result also still says `unsent`.

**Suggested fix.** Set the result to `unknown` at signing, and attach the results to a `BaseException` before re-raising it, or offer `on_signed` as the SDK does. At least narrow the docstrings to `ApiError` and `ValueError`.
