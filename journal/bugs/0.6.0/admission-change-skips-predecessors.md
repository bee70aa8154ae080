# storms-1: a change of the fee or limits lets a payment skip its predecessors

**Found by** an independent model that tested the core.

**How it showed.** A sender's backlog with `allow_gaps` and `min_next_sequences` waited at the owner while the fee rose above its `max_fee`. Thirty payments got `fee_too_high`, and their successors ran and superseded them. A lowered `max_external_work` did the same. Release 0.5.0 has it too.

**Cause.** The owner checks a bound against the payments that it has released, and assumed that each of them uses its sequence number. One that the next block's rules exclude does not.

**Fix.** Before each flush, the owner checks the ready payments against the fee and limits of that block. It refuses those that are excluded and the successors that may not skip them, and lowers the sender's next sequence number for the held ones. An honest owner's block therefore has no `fee_too_high` outcome. It costs one pass over the ready payments per flush.

**Test.** `successors_with_bounds_do_not_skip_an_external_that_a_change_excludes` in the mempool's tests.
