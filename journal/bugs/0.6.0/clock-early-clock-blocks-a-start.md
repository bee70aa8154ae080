# seed-721640: one validator's early chain clock keeps two others from starting (open)

**Found by** the simulation's random seeds, one in 2,000.

**How it showed.** After a reboot, one validator set its chain clock while a quorum of wall clocks was 1.9 s ahead. Those were corrected, and the fourth validator was paused. The chain waited for it.

**Cause.** It is a cost of [suspected-3's fix](clock-set-by-half-of-the-clocks.md): two clocks against one are no quorum, and a running clock does not step back without one. No fix was tried.

**Test,** expected to fail: `three_validators_start_although_one_has_set_its_clock_ahead`.
