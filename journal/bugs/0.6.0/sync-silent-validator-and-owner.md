# checks-2: waits for silent peers added up to over 5 s

**Found by** holding the simulation's random seeds to 5 s.

**How it showed.** With a validator and a shard's owner both silent, the shard resumed 5.2 to 8.5 s after a restart.

**Cause.** The owner is a witness, for which validators wait 2.5 s, and its deadline starts after that. Two further waits were needless.
A validator discarded a recovery query if its clock had been unset when the wait for the witnesses began, and paused before the next one.
It also suspected every peer from before that peer began to vote, so its nullify vote went to nobody for 800 ms.

**Fix.** It checks the clock after the witnesses, and the pause overlaps those waits. Suspected leaders collect nullify votes if there are too few others, and a probe's result does not override a later vote.
A like wait in snapshot downloads was [fixed earlier](sync-silent-snapshot-providers.md).

**Cost.** None. The two inherent waits leave little margin.

**Test.** `restart_without_a_validator_and_an_owner_resumes_within_five_seconds`. Further waits of this kind are in [a later entry](sync-waits-before-a-snapshot.md).
