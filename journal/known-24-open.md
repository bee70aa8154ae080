# known-24: a stopped shard or a deep backlog grows logs past their budget (open)

**Found by** the project's own runs ([pruning](pruning-space.md), [deep backlog](deep-backlog.md)).

**Cause.** Every log keeps the master blocks and slices that a shard has not read. They are needed data, and no fix was tried.

**Test,** expected to fail: `log_stays_within_its_budget_while_a_shard_is_stopped`. The growth of memory is the allocator's peak, which the simulation does not have.
