# seeds-2: chain time resumes ahead after a corrected clock and a power loss (open)

**Found by** the simulation's random seeds, one in 2,000.

**How it showed.** In seed 610071, the audit reported five payments as settled before their credits' blocks. By the log, each of the three that were compared followed the certification of that block: chain time was 0.83 s ahead of the clients' clock, which the audit does not allow for.

**Cause.** From the log, and not confirmed by a patch: ten hosts' wall clocks were 834 ms behind, were corrected, and lost power 49 ms later. The validators then applied the offset that they had saved before the correction.

**Fix.** Not tried, because it was found after the last change of the code.

**Test.** None. The seed passes since site collectors changed the messages. A script in which every host is 834 ms behind, is corrected and loses power 49 ms later does not show the fault: a saved offset counts only if a running clock agrees.
