# checks-1: syncs of 2 s nearly stop the shards (open)

**Found by** adding slow syncs to the simulation's fault tests. It has not been tried on real processes.

**Symptom.** With syncs of 2 s on a needed validator, the master chain makes 18 blocks a minute, and a shard 2. With 1 s, the shard makes 20.
With syncs of 300 ms or more on every disk, a restart can take over 5 s.

**Cause.** Not traced. The verifiers have voted for the shard's next blocks, which do not become final.

**Tests,** expected to fail: `shard_advances_with_slow_syncs_on_a_needed_validator`, `blocks_resume_within_five_seconds_with_slow_syncs`.
