# clocks-1, clocks-2: a recovery resumed at a chain clock that was behind

**Found by** an independent model that tested the clock fixes. Keeping the clock record across a recovery, for [suspected-3](clock-set-by-half-of-the-clocks.md), caused both.

**How it showed.** A restored backup brought back a chain clock that was 10 minutes behind, and an `expired` payment settled. With such a lag, a plan also omitted its resend rules, and a `failed` payment settled.

**Cause.** The kept clock outranked the wall clock, by which the plan judges expiry.

**Fix.** Until a recovery's first block, a process estimates the later of the two.

**Cost.** If a quorum's wall clocks are ahead at a recovery, chain time jumps with them, as it did in 0.5.0.

**Test.** `recovery_resumes_at_the_later_of_the_chain_clock_and_the_wall_clock`.
