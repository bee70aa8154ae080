# engine-3: one payment to a draining hot account stopped its shard

**Found by** an independent model that tested the collator's core.

**Symptom.** After a backlog of 140 to 300 blocks, one more payment to the account stopped its shard for 2 to 13 s.

**Cause.** To reach that message, the range searched every slice in between. The cache had dropped them, and each failed plan named one.

**Fix.** A dropped slice leaves the sorted 8-byte prefixes of its destinations. The planner passes a slice whose summary lacks the account, at the same charge,
so blocks do not change, in any protocol version. Such slices no longer count against a window, which therefore reaches the late message before the plan does.
After a restart the window slides over the unknown slices in the same way, during the last six blocks of the backlog.

**Rejected.** A protocol limit on the search would have delayed the late payment by a minute, and left running chains as they were.

**Cost.** Up to 24 MiB of summaries for a shard with a backlog. A replica that restarts in the last seconds of such a backlog still loads the slices one segment at a time.

**Tests.** `payment_to_a_draining_hot_account_does_not_stop_its_shard`, `range_reaches_a_late_message_without_loading_the_slices_before_it`.
