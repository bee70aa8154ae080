# checks-2: waits for silent peers add up to over 5 s (open)

**Found by** holding the simulation's random seeds to 5 s.

**Symptom.** With a validator and a shard's owner both silent, the shard resumed 5.2 to 8.5 s after a restart.

**Cause.** The restarted validators wait 2.5 s for the silent one, and only then does the owner's deadline start. A like wait in snapshot downloads is [fixed](checks-2-silent-snapshot-providers.md).

**Test,** expected to fail: `restart_without_a_validator_and_an_owner_resumes_within_five_seconds`.
