# gales-1: payments paused after the reboot of a chain that was ahead of right wall clocks

**Found by** an independent model that tested the fix of [readers3-1](clock-expired-payment-in-a-new-term.md), which had caused it.

**How it showed.** Chain time was 30 s ahead, and every host rebooted. The validators waited 30 s for their wall clocks, and payments then paused for another 30 s.

**Cause.** Each collator expected the last final block's time plus its own wait, and took the validators' right time for a step back.

**Fix.** Until its chain clock is first set, a collator expects no later time than its wall clock. A wall clock that is ahead still costs nothing by itself.

**Cost.** A collator whose wall clock is as slow as the validators' does not notice their error, which is [suspected-3](clock-set-by-half-of-the-clocks.md).

**Test.** `payments_resume_with_the_blocks_after_a_reboot_of_a_chain_that_was_ahead_of_the_wall_clocks`.
