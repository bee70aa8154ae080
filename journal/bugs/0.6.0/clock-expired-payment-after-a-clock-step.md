# quorums-1: an owner that had kept the right time executed an expired payment

**Found by** an independent model that tested the fix of [core-3](clock-running-clocks-ignored.md), which caused it for a shard with one collator.

**How it showed.** The validators rebooted with clocks 40 s behind while the owner kept running. A payment settled 19 s after its expiry.

**Cause.** The owner followed the validators back and resumed at once. Its stall had been what kept such payments out. With two collators, the standby had always taken over and executed them.

**Fix.** The owner makes blocks at once, but they take no payments until the chain clock is back at the time from which it stepped. It thereby keeps the shard, and executes credits.

**Cost.** The shard's payments wait for as long as the error, now also with a standby, and also after `confirm-clock` has moved the time back. Restarting the owner ends the wait.
Chain time stays behind, so a payment that expires after the step can still execute late ([suspected-3](clock-set-by-half-of-the-clocks.md)).

**Test.** `owner_that_kept_running_executes_no_expired_payment_after_a_reboot_with_slow_clocks`. `payments_resume_after_all_but_an_owner_reboot_with_slow_clocks` shows the cost, and is expected to fail.

The same reading showed that a proposal's id can now repeat, so a slow sync from before the step could have marked the new block durable. Only an id's last outstanding sync now counts
(`sync_from_before_a_step_back_of_the_clock_makes_no_new_block_durable`).

Another independent model then showed two gaps. The guard skipped steps of over an hour as confirmed, which a long outage does not need, so a payment settled 110 minutes late (readers3-2).
That exception is gone (`owner_takes_no_payments_after_a_step_back_of_any_size`). The guard also [lasted only one term](clock-expired-payment-in-a-new-term.md).
