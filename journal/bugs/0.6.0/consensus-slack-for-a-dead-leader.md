# timing-1: after slow syncs, a dead leader stalled the chain for the whole vote slack

**Found by** an independent model that tested the fix of [storage-5](consensus-halt-on-slow-syncs.md), which caused it.

**How it showed.** All validators' syncs took 5 s for 55 s. Then the disks were fast again and the leader was killed. No block followed for 30 s; 0.5.0 resumed in 1 s.

**Cause.** A suspected leader was exempt from the vote slack only while it had no pending proposal. With slow syncs it nearly always has one.

**Fix.** No timeout includes the vote slack while the leader is suspected. With only that, one run of four still took 12.6 s. Its log was lost, but a view is also doomed if one validator is down
and another has already voted to nullify, so the slack does not apply then either.

**Cost.** None.

**Test.** `slow_votes_do_not_extend_the_wait_in_a_view_that_cannot_be_finalized`.
