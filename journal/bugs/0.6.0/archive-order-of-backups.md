# exports-1: `restore-archive` refused the chain's newest backup after an older one

**Found by** an independent model that tested the fix of [restore-4](archive-backup-with-another-recovery.md), which caused it.

**How it showed.** The older backup had blocks that a recovery dropped, and the newer one lacked them. The export then showed the dropped branch.

**Cause.** Both cases have a start that only the backup has, and blocks above its parent that only the archive has.

**Fix.** A start that `recover` has applied on this machine is accepted. Otherwise the error names both cases.
Our first fix compared chain times, which caused [resends-4](archive-backup-of-a-drill-accepted.md).

**Test.** `backup_of_a_recovered_chain_is_restored_after_an_older_one_with_dropped_blocks`.
