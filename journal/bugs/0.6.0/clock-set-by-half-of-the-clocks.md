# suspected-3: half of the clocks set chain time

**Found by** an independent model that tested suspected bugs.

**How it showed.** After a power loss, two of four validators booted 39 s behind, and a payment settled 33 s after its expiry. With two clocks 30 minutes ahead,
chain time stayed ahead.

**Cause.** The lower median of the first responses set the chain clock, however far they disagreed. A running clock had the same mistake: two frozen
virtual machines of four moved the other validators back.

**Fix.** A start that depends on proposals needs a quorum within 1 s of the result, and a query waits for slow validators until it has one. A running clock steps
back by over 1 s only with a quorum, in which the local wall clock counts, so the frozen half steps forward. A Byzantine validator is one wrong clock.
A recovery used to drop the clock record with the store, and now copies it.

In one run of ten, the late payment was then `refused` as `expiring`: a gateway is ready once any shard advances, but only a final block of the payer's shard proves an expiry. The gateway now
resends a single submission twice before it gives that answer, which takes 2.4 s (`single_submission_is_sent_three_times_while_it_is_refused_as_expiring`).

**Cost.** If all validators restart while one of four is down and another has a wrong clock, the chain waits for the correction. A validator that set its clock with a wrong
quorum just before the others were corrected does not count either, until they run. Five rows of `start_needs_an_honest_running_clock_or_a_quorum` expected a start without
an agreeing quorum, and now have one.

Those five rows cannot start by themselves: `[x, x, x + D]` with one validator down is also what two clocks that are `D` behind produce. They start after `confirm-clock`, which
`confirmed_clock_starts_although_one_validator_is_down_and_another_disagrees` asserts. `quorum_of_right_clocks_starts_whatever_the_others_answer` asserts progress within the fault model.

**No fix** exists if a quorum reboots with the same plausible error, unless [another process kept running](clock-running-clocks-ignored.md). Take two runs:

- In A, all hosts lose power for 6 s and have right clocks. The chain must resume within 5 s (P4), and then executes some payment `p` that expires at `e`.
- In B, the stop lasts `D` longer and ends after `e`, every clock is `D` behind, and the client resends the same `p`.

Each process has the same disk, clock readings and messages in both, so B executes `p` after its expiry. That holds for every `p`, which rules out skipping ahead by a payment's longest lifetime, or waiting that long.
The later correction looks like a wrong step, which chain time must not follow. Only an outside statement of the time helps, and requiring one after every reboot gives up P4.

**Attempt.** A rebooted validator proposed no time without `confirm-clock` or a running clock. No payment then executed at all: the chain stayed stopped after a power loss
with right clocks, and `power_loss_right_after_an_answer_keeps_the_payment` timed out. The kernel's flag for a synchronized clock was not tried. It would stop every chain whose time server is down, and
trusts one that is wrong. `expired_payment_stays_void_after_a_reboot_with_slow_clocks` is expected to fail.

**A durable record** of the latest clock reading adds nothing to that: nothing runs during the stop, so A and B have the same record. What does tell them apart is a collator that
starts before the validators. Its monotonic clock proves that the stop lasted at least as long as its wait, and it [now uses that](clock-expired-payment-in-a-new-term.md).
Its wall clock alone proves nothing, and trusting it would let one wrong clock stop a shard.

**Tests.** `recovery_resumes_at_the_later_of_the_chain_clock_and_the_wall_clock`, `reboot_with_half_of_the_clocks_wrong_waits_for_the_correction` and `half_of_the_chain_clocks_do_not_move_the_others_back`.
