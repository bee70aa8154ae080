# review-2: one validator made every other one hold 1.7 GiB

**Found by** an independent model that reviewed master consensus.

**How it showed.** Before its term, a Byzantine validator sent an invalid proposal of 8 MB for each of its 32 views.

**Cause.** A validator held every decoded proposal up to the end of the next term, until the head reached its height. Decoding multiplies the size by up to 6.

**Fix.** Unverified proposals share a budget of 32 MiB of encoded bytes, across leaders and nullified terms. Those furthest from the current view are dropped first.
Holding only the next view was rejected, because a validator that is a few views behind would then miss votes.

**Cost.** None below the budget. A Byzantine leader can still take about 200 MiB, as it can with the four proposals that a collator holds.

**Test.** `large_proposals_of_the_next_term_are_bounded_and_do_not_displace_the_current_one`.
