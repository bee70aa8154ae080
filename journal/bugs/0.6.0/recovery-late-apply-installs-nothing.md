# runbooks-2: `recover apply` installs nothing on a replica that has run

**Found by** an independent model that tested the operator's tools.

**How it showed.** Every replica of a shard was started once before its `recover apply`. That command then reported success, and the shard stayed stalled. Release 0.5.0 has it too.

**Cause.** `apply` skipped a process that had entered the new epoch, to keep its votes. A follower enters it within a second, without any shard's state.

**Fix.** Such a process keeps its store, and gets the snapshot, blocks and slices of each shard for which it has no snapshot from the plan's height on. Replacing the store instead would lose its votes, and the blocks of its other shards.

**Test.** `shard_resumes_if_its_replicas_entered_the_epoch_before_the_plan_was_applied`.
