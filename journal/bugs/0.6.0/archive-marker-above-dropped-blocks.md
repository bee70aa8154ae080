# plans-1: after a fork's recovery, the archiver again skipped the kept branch's blocks

**Found by** an independent model that tested the fix of suspected-4, which brought back recovery-3.

**How it showed.** The archiver was ready, the replicas pruned, and 128 final payments were in no archive.

**Cause.** A start's ancestor times now hide abandoned blocks. The search for the abandoned height saw no block there, so it did not rewind the marker.

**Fix.** That search counts hidden blocks too. This has no cost.

**Test.** `marker_is_rewound_below_the_blocks_that_ancestor_times_drop`.
