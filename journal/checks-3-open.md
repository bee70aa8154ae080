# checks-3: a block reads `pruned` while its last holder is down (open)

**Found by** removing the simulation's tolerance of false `pruned` answers.

**Cause.** A download reports `pruned` once a quorum of the verifiers lacks the block, whether or not the other replicas have answered.

**No fix was tried.** Requiring every replica's answer would make pruned blocks `unavailable` for as long as any replica is down.

**Test,** expected to fail: `block_is_not_reported_as_pruned_while_its_last_holder_is_down`.
