# vaults-1: with a replica down, an index rebuild stalled at a gap of 0.3.0

**Found by** an independent model that tested the fix of [operator2-4](archive-version-1-history-not-refilled.md), which caused it.

**How it showed.** A new index stayed at master block 3, where release 0.5.0 was ready after 11 s.

**Cause.** Indexers shared the archiver's longer wait for a failing replica.

**Fix.** An indexer waits 10 s again for a block of version 1. It rebuilds if the archive gets that block later.

**Test.** `blocks_of_a_validator_that_starts_late_are_archived_and_refilled`.
