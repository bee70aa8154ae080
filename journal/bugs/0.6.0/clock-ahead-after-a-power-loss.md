# seeds-2: chain time resumes ahead after a corrected clock and a power loss (fixed in 0.7.0)

**Found by** the simulation's random seeds, one in 2,000.

**How it showed.** In seed 610071, the audit reported five payments as settled before their credits' blocks. By the log, each of the three that were compared followed the certification of that block: chain time was 0.83 s ahead of the clients' clock, which the audit does not allow for.

**Cause.** From the log, and not confirmed by a patch: ten hosts' wall clocks were 834 ms behind, were corrected, and lost power 49 ms later. The validators then applied the offset that they had saved before the correction.

Seed 7300950 of 0.7.0 confirmed it: three validators of four were 814 ms behind, were corrected, and lost power 11 ms later. A saved lead counted if a running clock was within 1 s of the sum, which a stale lead of under 1 s always is.

**Fix.** That running clock must also be no nearer to the wall clock alone. A Byzantine process gains nothing: it could already support the lead or not.

**Test.** `lead_over_a_corrected_wall_clock_does_not_survive_a_reboot`, in which chain time was 765 ms ahead before the fix. An earlier script rebooted every host and did not show the fault, because a saved lead counts only if a running clock agrees.
