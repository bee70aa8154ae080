# known-22: a withheld certificate ended an honest leader's term

**Found by** the project's own review.

**How it showed.** With more late shards than a validator forwards at a time, an owner sent its certificate to all but the leader. At its deadline, the validators refused the leader's block.

**Cause.** The rule for a block that replaces an owner required every held certificate, even one that the validator had not forwarded.

**Fix.** It requires only a certificate that was forwarded 100 ms earlier. A leader gains nothing by keeping the slots occupied: each is free within a tick, or the leader is refused, and the shard
that has waited longest is next.

**Cost.** With over eight validators and many late shards, a Byzantine leader can move a shard in protocol version 2, whose deadline is 1.35 s.

**Test.** `withheld_certificate_does_not_end_an_honest_term`.
