# clients-10: `submit` ignores another batch's payments

**Found by** an independent model that tested the paying clients.

**How it showed.** `submit june.json --batch may.csv` exited with 0 and sent nothing. Three smaller faults came with it: a concurrent command with the same idempotency key
failed, `pay.2026-05` and `pay.2026-06` shared a results file, and Python could not read a prepared `forward` or `close`.

**Cause.** The files served only as a lookup table for the attempts of the journal.

**Fix.** Every submitted payment must be an attempt of the journal. A command waits for the lock of its key. Only `.csv` is removed from the name of a batch.
Python has `Close` and `SetForwarding`.

**Test.** `check_payments_of_another_batch_are_refused`, `check_concurrent_commands_share_a_key` and `check_dotted_names_have_separate_results` in crates/rubicon/tests/payment_records.rs,
which failed before the fix. `test_vectors_can_be_read_for_signing` expected the refusal of those two actions, and now expects them to be read.
