# exports-1: `restore-archive` refused the chain's newest backup after an older one

**Found by** an independent model that tested the fix of [restore-4](restore-4-backup-with-another-recovery.md), which caused it.

**How it showed.** The older backup had blocks that a recovery dropped, and the newer one lacked them. The export then showed the dropped branch.

**Cause.** Both cases have a start that only the backup has, and blocks above its parent that only the archive has.

**Fix.** The side with the later chain time is the chain. The error names both cases. This has no cost.

**Test.** `backup_of_a_recovered_chain_is_restored_after_an_older_one_with_dropped_blocks`.
