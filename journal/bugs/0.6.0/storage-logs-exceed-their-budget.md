# known-24: a stopped shard or a deep backlog grows logs past their budget (open)

**Found by** the project's own runs ([pruning](../../decisions/storage/pruning-space.md), [deep backlog](../../decisions/engine/deep-backlog.md)).

**Cause.** Every log keeps the master blocks and slices that a shard has not read. They are needed data.

A large state no longer adds to it: [change files](../../decisions/state/saved-states.md) replaced the snapshot that each pruning waited for. What remains is data that only an archive could take over.
That was not built, because messages in flight would then be on one or two disks instead of a quorum's.

**Test,** expected to fail: `log_stays_within_its_budget_while_a_shard_is_stopped`. The growth of memory is the allocator's peak, which the simulation does not have.
