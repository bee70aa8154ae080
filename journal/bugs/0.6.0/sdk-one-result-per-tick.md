# history-4: a stream returns one result per tick

**Found by** an independent model that tested the cluster under faults.

**How it showed.** After an owner change and one refusal, 1,000 successors took ten minutes to get `sequence_gap`.

**Cause.** The queue resent each `allow_gaps` payment, although the caller's own `min_next_sequence` made a refusal certain.

**Fix.** It resends only if its own bound was above the caller's, or a predecessor is unanswered.

**Test.** `payments_behind_the_callers_own_bound_are_refused_at_once` in crates/rubicon-client/src/stream/send_queue.rs, which failed before the fix.
