# version-3: an archiver that was too old for the epoch showed as ok

**Found by** an independent model that tested the fixes.

**How it showed.** An archiver left on 0.5.0 stopped at the start of version 4. `rubicon status` printed `ok`, and exited with 0.

**Cause.** The archiver measures its lag against the blocks that it can verify, and the status repeated its own verdict.

**Fix.** The status compares the archiver's height with the chain's, so it shows after 6.5 minutes. One that has stored no block of a current epoch of protocol version 4 shows after 90 s,
the bound before [resends-2](archive-idle-archiver-failing.md). For that, an archiver writes each epoch's first block within 5 s (`first_block_of_an_epoch_is_archived_within_seconds`).

**Test.** `archiver_that_cannot_follow_the_chain_is_failing_whatever_it_reports`, which failed before the fix.

**What remains.** That process's own `/ready` passes, because its code is released.
