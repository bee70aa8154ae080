# operator2-3, -4: the archiver never returns to the history of version 1 (open)

**Found by** an independent model that tested the operator's tools.

**How it showed.** A damaged or deleted object of 0.3.0 was neither repaired nor counted (operator2-3). Blocks whose only holder started 20 s late in the migration were never archived (operator2-4).

**Cause.** The scrubber starts above those heights, because such history may have gaps. The writer gives up on them after 10 s.

**Fix.** Not tried. The scrubber could check version 1 too, accept a trace for a block, and ask the replicas again for what is absent.

**Test.** `archiver_notices_lost_history_of_version_1`, expected to fail. operator2-4 has none.
