# operator2-3, operator2-4: the archiver never returned to the history of version 1

**Found by** an independent model that tested the operator's tools.

**How it showed.** A damaged or deleted object of 0.3.0 was neither repaired nor counted (operator2-3). Blocks whose only holder started 20 s late in the migration were never archived (operator2-4).

**Cause.** The scrubber started above those heights, because such history may have gaps. The writer gave up on them after 10 s.

**Fix.** The scrubbers check version 1 too, accept a trace for a block, and ask the replicas again for what is absent. A failing holder gets the usual 10 minutes, unless the archive has the block's trace.
A stored list of the heights that the archive has never had tells a gap from a loss. An indexer rebuilds when such a gap is filled.

**Rejected.** Counting every absent block needs no list, but a chain with a gap from 0.3.0 would raise a critical alert forever, and every migration would until its import ends.

**Cost.** If a replica is down in the migration and the indexer has gaps, the archiver waits up to 10 minutes for it. An archiver that first starts over 25 blocks
after the migration cannot tell its empty archive from a lost one, and counts old gaps until the operator deletes the list.

**Limit.** An object that is deleted before any scrubber has seen it counts as a gap. That includes what an archive had lost under 0.5.0. A damaged one counts as a loss.

**Tests.** `crates/rubicon/tests/migration/pruned_history.rs`. The expected failure `archiver_notices_lost_history_of_version_1` deleted traces of blocks that the archive also had in full, so it lost nothing. It now uses a chain with pruned blocks.
