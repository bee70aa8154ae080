# restore-1: `restore-archive` merged a conflicting branch

**Found by** an independent model that tested the fix of [recovery-6](archive-restored-backup-lost-history.md), which caused it.

**How it showed.** After a fork within one epoch, restoring the other branch's backup succeeded. The archive then restored nothing.

**Cause.** The command compared only epoch starts.

**Fix.** Before it writes, it compares the last block of each master object with the archive's block at that height or the next, and the two newest states' outages.

**Cost.** It reads both master streams once more. Such a backup is refused whole, including its blocks before the fork. A plain file copy is not checked.

**Test.** `backup_of_another_branch_is_refused`, which failed without the fix.

**Later.** If the abandoned branch's backup was restored first, the kept branch's was refused. If the last recovery hides the archive's branch and its outages match the backup's, that backup's master blocks now go to
the recovery's directory (`backup_of_the_kept_branch_is_restored_beside_an_abandoned_one`).
