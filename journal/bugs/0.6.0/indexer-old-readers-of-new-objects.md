# restore-2: an indexer of 0.5.0 did not see a new archiver's objects

**Found by** an independent model that tested the fix of [recovery-6](archive-restored-backup-lost-history.md), which caused it.

**How it showed.** A 0.5.0 indexer that was down until the replicas had pruned reported a gap. The gap closed after its upgrade.

**Cause.** Every new object was named `FIRST-LAST-HASH`, which 0.5.0 ignores.

**Fix.** The writer and `restore-archive` use the name `FIRST` again, unless another such object spans that height. Unique names are in their own directory.
An archiver cannot tell an ordinary restart from a lost archive, so each object whose first block was final at its start also gets a unique copy.

**Cost.** The blocks that an archiver catches up on after a restart, or repairs, are stored twice. Each look-up lists one more directory.
The search for the tip, and the first look-up of a missing height, read the objects of up to 8,192 heights, because `FIRST` does not say where an object ends.

**Tests.** `version_0_5_0_finds_written_and_restored_blocks` and `copy_that_overwrites_objects_only_adds_blocks`.
