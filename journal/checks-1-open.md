# checks-1: slow syncs delay a restart (partly open)

**Found by** adding slow syncs to the simulation's fault tests.

**Symptom.** With syncs of 2 s on a needed validator, the master chain made 18 blocks a minute, and a shard 2. That part is [fixed](storage-5-slow-syncs.md).
With syncs of 300 ms or more on every disk, a restart can still take over 5 s.

**Cause.** Not traced for the restart.

**Test,** expected to fail: `blocks_resume_within_five_seconds_with_slow_syncs`.
