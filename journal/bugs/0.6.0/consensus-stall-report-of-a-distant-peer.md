# review-1: one restart and one lying validator stalled the master chain

**Found by** an independent model that reviewed master consensus.

**How it showed.** A restarted validator abstained without limit if one validator stopped voting and denied the stall, and another was over 150 ms further away.

**Cause.** Every recovery query ended 150 ms after a quorum had answered. The distant validator's report was never counted, so too few reported the stall.

**Fix.** The grace period doubles with each retry, up to 600 ms, which exceeds the longest supported round trip.

**Cost.** While a peer is silent, a repeated query takes up to 450 ms longer.

**Test.** `distant_validator_counts_although_a_faulty_one_denies_the_stall`, which failed without the fix.
