# engine-6: an account stayed throttled after it removed its forwarding rule

**Found by** an independent model that tested the collator's core.

**Symptom.** Payments to the account were refused as `destination_congested` until its former target drained.

**Cause.** The master state keeps an edge while its target is congested, and no header reported that a rule had ended.

**Fix.** From protocol version 4, a header lists an account that closes, or removes or redirects its rule, as an edge to itself, and the master state forgets its edge.
A header lists at most 64. That many make the state forget all edges of the shard, so redirecting thousands of accounts at once works too.

An independent model then showed (ranges-2) that 64 accounts which forward to themselves, or any 64 changes per block, made the state forget the shard's edges in every block.
A forward to the account itself is now no edge, and the shard's edges go only if a listed account was throttled. Requiring half of them left omitted accounts throttled (latest-2).
So whoever pays for 64 changes per block, one of them on a throttled account, can still clear a shard's edges.

**Rejected.** Letting edges expire admits the whole offered load at each expiry.

**Cost.** Chains of version 3 keep the bug until they raise their version. After a bulk change, the shard's other forwarders are unthrottled until a header names them again.

**Tests.** `removing_a_forwarding_rule_lifts_the_throttle`, `header_lists_ended_forwarding_rules_from_version_4`, `ended_rule_lifts_the_throttle_of_its_account_or_of_its_whole_shard`.
