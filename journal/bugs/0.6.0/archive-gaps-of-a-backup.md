# vaults-3: a fully restored archive kept counting the gaps of 0.3.0 as lost

**Found by** an independent model that tested the fix of [operator2-3](archive-version-1-history-not-refilled.md), which caused it.

**How it showed.** After a refill and `restore-archive`, `rubicon_archiver_incomplete_heights` was 11, although the backup was complete.

**Cause.** The command skipped the lists of old gaps.

**Fix.** It copies a list that the archive lacks, or marked as unknown when it was empty. It keeps any other, since an old backup's longer list would hide a loss.

**Test.** `restored_backup_brings_its_list_of_old_gaps`.
