# ranges-1: the download window took latency for a low rate

**Found by** an independent model that tested the fixes.

**How it showed.** At a round trip of 450 ms and 2,000 payments/s, blocks resumed after 41 s. Before the fix of cluster-1, they had resumed after 8 s.

**Cause.** The window was sized by the whole duration, which included three round trips. At one block it measured nothing, and so never grew.

**Fix.** The time until the first block, up to 2 s, is not counted, and a window has at least two blocks if memory allows.

**Test.** `window_follows_the_rate_of_a_link_and_not_its_latency`, which failed before the fix.

**Cost.** On a busy machine and with a debug build, the case resumed after 14 s, and that of cluster-1 was ready after 15 s.

**Open (ranges-1).** At a round trip of 450 ms and 2,000 payments/s, blocks resumed after 16 to 17 s in two runs, against 7.7 s in one run before the download window. No test shows it.
