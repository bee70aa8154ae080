# seed-300437: validators restarted with fourfold timeouts

**Found by** the simulation's random seeds.

**How it showed.** After eight failed terms and a power loss, the master chain made no block within 5 s. Two of four validators could only nullify the first view, and nobody timed it out.

**Cause.** A starting validator replays the nullifications in its log. Each counted as a term whose leader had been too slow, so the timeout of 800 ms became 3.2 s.

**Fix.** The count is reset after the replay. The log does not show why a term failed.

**Cost.** If the terms really were too short, a restarted validator's timeouts take up to six more failed terms to grow again.

**Test.** `nullifications_in_the_log_do_not_extend_the_timeouts_after_a_restart`. The seed fails only on an earlier commit, whose log showed the cause.
