# resends-2: an idle chain's archiver showed as failing

**Found by** an independent model that tested the fixes.

**How it showed.** After 90 s without a payment, `rubicon status` exited with 1.

**Cause.** The fix of version-3 allowed a lag of 150 master blocks. An idle archiver writes only every 512.

**Fix.** It allows 650.

**Test.** `archiver_that_cannot_follow_the_chain_is_failing_whatever_it_reports`, whose new case failed before the fix.
