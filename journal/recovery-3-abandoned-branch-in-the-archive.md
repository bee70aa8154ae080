# recovery-3: the archive kept an abandoned branch

**Found by** an independent model that tested the archive and recoveries.

**How it showed.** After a fork was recovered without the archive, the export had the undone payments and lacked the final ones. The replicas pruned the real blocks.

**Cause.** The marker was rewound by the number of blocks that the epoch start lists. Nothing checked that the archived blocks are ancestors of its parent.

**Fix.** Before it stores a recovery's start, and once in each run, the archiver follows parent hashes down until the archive matches. Below a lost block it compares outages.
It records the first abandoned height as an object. Readers hide the earlier epochs' blocks from there, and markers are rewound below it. Three related mistakes, found by reading, are fixed without a test:
cached master blocks and unheld heights survived a recovery, so did lost heights, and a replica of an earlier restart epoch could supply blocks.

**Cost.** Readers list one directory per later recovery for each master object. After a recovery, the archiver reads its backlog of master blocks twice.

**Still open.** An export of an archive that no archiver has checked since the recovery does not compare parent hashes. Nor is a branch found that lies below a gap, under a block that matches.

**Test.** `archive_ends_at_the_common_ancestor`, which fails with the search disabled.
