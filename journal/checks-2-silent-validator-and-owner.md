# checks-2: waits for silent peers added up to over 5 s

**Found by** holding the simulation's random seeds to 5 s.

**How it showed.** With a validator and a shard's owner both silent, the shard resumed 5.2 to 8.5 s after a restart.

**Cause.** The owner is a witness, for which validators wait 2.5 s, and its deadline starts after that. Two further waits were needless.
A validator discarded a recovery query if its clock had been unset when the wait for the witnesses began, and paused before the next one.
It also suspected every peer from before that peer began to vote, so its nullify vote went to nobody for 800 ms.

**Fix.** It checks the clock after the witnesses, and the pause overlaps those waits. Suspected leaders collect nullify votes if there are too few others, and a probe's result does not override a later vote.
A like wait in snapshot downloads was [fixed earlier](checks-2-silent-snapshot-providers.md).

**Cost.** None. The two inherent waits leave little margin.

**Open.** A needed verifier whose next block is pruned turns to a snapshot only after its requests to silent providers have timed out. Ending a search once only unreachable providers remain
shortened that restart from 6 s to 5.04 s. It was not kept, because it still missed the bound, and a distant provider also counts as unreachable during its handshake.

Seed 400036 showed the same kind: the simulation dropped the response to a snapshot request just before its faults ended, and that request waits 5 s, or 10 s after an earlier timeout.
Repeating it sooner was rejected by reading: a second request for the first chunk can replace the snapshot that a provider is still encoding, so a large one would never be downloaded.

**Tests.** `needed_verifier_installs_snapshots_past_silent_providers_within_five_seconds` and `needed_verifier_repeats_a_lost_snapshot_request_within_five_seconds` are expected to fail. The fix has `restart_without_a_validator_and_an_owner_resumes_within_five_seconds`.
