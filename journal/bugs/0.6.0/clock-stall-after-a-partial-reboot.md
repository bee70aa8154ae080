# timing-2: a partial reboot stalled a quorum whose wall clocks were all right

**Found by** an independent model that tested the fix of [suspected-3](clock-set-by-half-of-the-clocks.md), which caused it.

**How it showed.** Chain time was 2 s from the wall clocks. One validator of four was down, and two others rebooted. No block followed, not even after `confirm-clock`.

**Cause.** The rebooted validators proposed their wall clocks and the third its chain clock, so no quorum agreed. A confirmation changed only what a validator proposed.

**Fix.** The clock record also holds the chain clock's lead over the wall clock. After a reboot, a validator adds that lead if a running clock agrees with the sum. A confirmed validator
needs only more than `f` supporters of its own time. Letting the running validator propose its wall clock was rejected, because a wrong step of all wall clocks would then move chain time.

**Cost.** The clock record has format version 2, which 0.5.0 ignores with a warning. A confirmation of wrong clocks on `f + 1` hosts can set chain time, as it could in 0.5.0.

**Tests.** `partial_reboot_continues_a_chain_clock_that_differs_from_the_wall_clocks` and `confirmed_clock_starts_although_one_validator_is_down_and_another_disagrees`.
