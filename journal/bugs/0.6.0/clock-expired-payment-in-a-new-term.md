# readers3-1: a term that started after a step back of the clock executed an expired payment

**Found by** an independent model that read the fix of [quorums-1](clock-expired-payment-after-a-clock-step.md). Release 0.5.0 has it too.

**How it showed.** The validators rebooted with clocks 40 s behind. A collator that had kept running took over a shard, and settled a payment 20 s after its expiry.

**Cause.** The time from which the clock had stepped back was a field of the ownership term. A standby did not record it, and an owner forgot it with its term.

**Fix.** Each replica tracks it at every event, in every role. It extrapolates the previous reading by the monotonic clock, so a pause of the process hides no step.
Until its chain clock is set, it counts from the last final block. So a collator that starts before the validators also notices that their time is too early, [if its wall clock agrees](clock-pause-after-a-reboot.md).

**Cost.** After `confirm-clock` has moved chain time back, a collator that kept running takes no payments in later terms either. Restarting it ends the wait.

**Open,** as part of [suspected-3](clock-set-by-half-of-the-clocks.md). The record is in memory, so a restart loses it, and a shard that the collator gains later does not get it.
A durable record was rejected: the collator cannot tell a confirmed correction from slow clocks, so nothing would end a needless wait.
A payment that expires after the step can still execute late. Refusing those would also refuse every new payment whose lifetime is shorter than the step, because clients count from chain time.

**Tests.** `term_that_starts_after_a_step_back_takes_no_payments_for_that_long`, `standby_that_kept_running_executes_no_expired_payment_after_a_reboot_with_slow_clocks` and
`collator_that_waited_for_validators_with_slow_clocks_executes_no_expired_payment`.
