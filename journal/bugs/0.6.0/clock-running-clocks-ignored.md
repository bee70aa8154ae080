# core-3: rebooted validators moved the running processes back

**Found by** an independent model that tested the core.

**How it showed.** The consensus hosts rebooted with wall clocks 45 s behind, while collators and verifiers kept running. Chain time went back, and shards made no block for 43 s.

**Cause.** Starting validators asked only each other, although other processes still had the chain clock. Those then stepped back behind ticks that they had already sealed.
A payment that had expired during the stop was valid again.

**Fix.** Every collator and verifier serves its chain clock. A validator adopts that of its own other processes. Collators may be Byzantine, so a majority of them can add at most 5 s,
which the slew removes, and otherwise only keeps it from proposing an earlier time. Only forgetting the sealed ticks was rejected: shards would resume, but at the wrong time.

**Cost.** After a reboot, an unresponsive process delays a validator's proposal by up to 2 s. With wrong clocks, the chain waits for the correction. A Byzantine majority
of the collators can make a reboot of a quorum need `confirm-clock`.

**If the clocks still step back,** because the operators confirm a clock that is behind or at most half of the collators keep running, a shard waited that long. Its owner and its replicas now forget
the uncertified proposals that are over 2 s in the future. One vote per tick only limits an owner's rate; the master chain decides between blocks.
Its payments [still wait](clock-expired-payment-after-a-clock-step.md).

**Tests.** `shard_resumes_after_all_but_its_collator_reboot_with_slow_clocks`, `proposals_from_before_a_step_back_of_the_clock_outrank_no_later_one`, `running_processes_keep_rebooted_validators_from_moving_chain_time_back` and `collators_add_up_to_5_s_to_a_proposal_and_prevent_an_earlier_one`.
