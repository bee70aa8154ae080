# history2-2: at round trips from 300 ms, a change of committees never took effect under load

**Found by** an independent model that tested the whole cluster. Release 0.5.0 has it too.

**How it showed.** `reconfigure --redraw-committees` timed out, and the verifiers that gained a shard kept catching up.

**Cause.** Such a verifier gets no batches from the owner. It needed one round trip for each block's record and one for its batches, which is a whole tick.

**Fix.** A replica that is not in the current configuration always requests a range of blocks with their batches, in one round trip.

**Test.** `distant_verifier_that_gains_a_shard_keeps_up_with_its_payments`, at 480 ms.
