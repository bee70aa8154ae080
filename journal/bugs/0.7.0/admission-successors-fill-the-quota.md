# quota-1: a sender's later payments kept out the one that they waited for

**Found by** a stress run on real processes, with `max_account_work = 60` and payments of 255 transfers. It was not tried with the default limits.

**Symptom.** After an owner's restart, one sender's single payments stayed `unknown` for over 60 s, while the shard's blocks were empty. Nothing was lost.

**Cause.** A gateway resends its retained payments each tick in their order of arrival, such as n + 1 and then n. The owner held n + 1 for its gap, which filled the sender's quota of held work.
So it refused n as `overloaded`, and then n + 1 for its gap. The next round was the same.

**Options.** Exempting only the sender's next sequence number would not help a sender that skips numbers. Exempting every lower number would remove the bound. Sorting in the gateway would leave other clients exposed.

**Fix.** At the quota, the owner accepts a payment that precedes a held one. It then refuses the highest held ones as `overloaded`, until the bound holds again.

**Tests,** which failed before: `successors_that_fill_the_senders_quota_do_not_keep_out_their_predecessor` and `lower_sequence_numbers_evict_the_highest_beyond_the_senders_quota`.
The stress run stalled after 57 payments without the fix. With it, 402 payments each took at most 1.9 s. That is one run of each.
