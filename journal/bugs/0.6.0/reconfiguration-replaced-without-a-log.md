# operations-13, runbook-5: a replaced member never learned that it had left

**Found by** two independent models that tested the operator's tools and the runbooks.

**How it showed.** A replaced validator that returned with an empty disk ran on, and advised `confirm-clock`. So did a collator that was partitioned from its peers while it was replaced.

**Cause.** A process asked no gateway while it knew the members of a later epoch than its log had, because retired keys could have forged the answer. That is the state after the loss of the log,
and also after the first answer.

**Fix.** It accepts a state that follows a block of the validators that it knows. Retired keys can forge a start that lists those validators, but not their signatures.

**Cost.** None.

**Test.** `process_without_its_log_trusts_only_blocks_of_the_validators_that_it_knows`, and `removed_validator_with_an_empty_disk_learns_that_it_has_left` on real processes.
