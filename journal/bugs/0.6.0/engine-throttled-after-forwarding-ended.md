# engine-6: an account stayed throttled after it removed its forwarding rule

**Found by** an independent model that tested the collator's core.

**Symptom.** Payments to the account were refused as `destination_congested` until its former target drained.

**Cause.** The master state keeps an edge while its target is congested, and no header reported that a rule had ended.

**Fix.** From protocol version 4, a header has a Bloom filter of the accounts that close, or remove or redirect their rule, and the master state forgets the edges that it matches.
A collator applies the same filters to the forwarders beyond the state's 2,048. It reads them from the master blocks, because it can skip a state, and a state has only each shard's last header.
If it lacks a header, it forgets that shard's forwarders, and learns them again.

**Wrong guesses.** The first fix listed 64 accounts, and with that many forgot the whole shard's edges. Independent models showed that any 64 changes per block then lifted every throttle (ranges-2),
and that each condition on the listed ones left some omitted account throttled (latest-2). It also omitted an account that redirected its rule and forwarded in one block, although the new edge might not be listed.

**Rejected.** Letting edges expire admits the whole offered load at each expiry.

**Cost.** Chains of version 3 keep the bug until they raise their version. After thousands of changes in one block, some of the shard's other forwarders match the filter, and are unthrottled until a header names them again: 2.4% after 4,096.

**Tests.** `removing_a_forwarding_rule_lifts_the_throttle`, `header_lists_ended_forwarding_rules_from_version_4`, `ended_rules_lift_the_throttles_of_their_accounts_only`.
