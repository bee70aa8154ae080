# drawers-1: an emptied account at sequence 2^64 - 1 cannot replace its key

**Found by** an independent model that tested the fixes of the clients.

**How it showed.** Such an account paid its whole balance in version 4, and `set-keys` was then refused as unfunded. A batch of that account advised a rerun, which never works. [The fix of known-13](proofs-bounces-of-version-1.md) caused it.

**Cause.** Every payment with the key sequence used up the account's right to an underpaid key change, and none earned it.

**Fix.** A transfer with the key sequence earns that right, as an ordinary one does. The batch no longer advises a rerun.

**Test.** The end of `account_that_version_1_left_at_the_last_sequence_can_pay`, and `check_batch_without_sequence_numbers_advises_no_rerun`. Neither was run without the fix; the finder's script failed before it, and passes.
