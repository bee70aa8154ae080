# upgrade-6: a gateway that missed the replacement of all collators never recovered

**Found by** an independent model that tested upgrades and changes of members.

**Symptom.** A gateway was down for 6 s while both collators were replaced. It then stayed unready, and its payments ended `unknown`.

**Cause.** Collators were the only source of master states, which name the collators.

**Fix.** After 2 s without a master state, a direct client asks the indexers for epoch starts. If it lacks a state of the newest epoch, it takes
one proved state from an indexer. It takes no more, so that a gateway without collators stays unready.

**Cost.** One small call every 2 s per direct client while the chain is stopped.

**Without an indexer.** After 3 s without a master block, a gateway also asks the other gateways, and any new collator in `members.json`, which a validator on its host keeps current.
Their answers are verified like any other.

**Open.** If none of these runs, the gateway knows no running API server. Only the peer network then knows the new collators, and deployments keep gateways off it.
Copying a current `members.json` to its host ends that, without a restart.

**Tests.** `client_without_a_reachable_collator_gets_the_master_state_from_an_indexer`, and both of `replaced_collators.rs`.
