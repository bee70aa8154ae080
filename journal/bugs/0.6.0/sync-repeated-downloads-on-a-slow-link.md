# downloads-2: below 4 Mbit/s, a catch-up downloaded everything three or four times

**Found by** an independent model that tested the fixes.

**How it showed.** At 250 kB/s, blocks resumed after 38 to 48 s, against 18 s in release 0.5.0.

**Cause.** The first window of 2 MiB outlasted its timeout. The hedge delay followed the newest header, which was empty once the load had stopped.

**Fix.** The window starts at 256 KiB, and the hedge delay also follows the size of the blocks downloaded last.

**Cost.** About one more round trip on a fast link.

**Test.** `slow_link_carries_the_missed_blocks_less_than_twice` fails without either half of the fix.
