# recovery-3: the archive kept an abandoned branch

**Found by** an independent model that tested the archive and recoveries.

**How it showed.** After a fork was recovered without the archive, the export had the undone payments and lacked the final ones. The replicas pruned the real blocks.

**Cause.** The marker was rewound by the number of blocks that the epoch start lists. Nothing checked that the archived blocks are ancestors of its parent.

**Fix.** Before it stores a recovery's start, and once in each run, the archiver follows parent hashes down until the archive matches. Below a lost block it compares outages.
It records the first abandoned height as an object. Readers hide the earlier epochs' blocks from there, and markers are rewound below it. Three related mistakes, found by reading, are fixed without a test:
cached master blocks and unheld heights survived a recovery, so did lost heights, and a replica of an earlier restart epoch could supply blocks.

**Cost.** Readers list one directory per later recovery for each master object. After a recovery, the archiver reads its backlog of master blocks twice.

**Exports.** An archive of 0.5.0 can have a recovery's start without that check. The export therefore repeats the search with the archive alone, and fails if it finds a branch or
cannot decide. It also compares consecutive master blocks, and the outages across each gap. The comparison across a gap has no test.

**Tests.** `archive_ends_at_the_common_ancestor`, which fails with the search disabled; `check_of_the_epochs_fails_until_an_abandoned_branch_is_hidden`; `scan_fails_if_the_archive_has_two_branches`.
