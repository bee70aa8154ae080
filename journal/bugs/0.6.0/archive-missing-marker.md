# restore-3: a backup restored into an empty archive had no marker

**Found by** an independent model that tested the fix of [recovery-6](archive-restored-backup-lost-history.md), which caused it.

**How it showed.** `export --parquet` and `recover` refused the restored archive.

**Cause.** `restore-archive` never copied `progress/`.

**Fix.** It copies a marker last, if the archive's is missing, damaged or at height 0. That has no cost.

**Test.** The end of `legacy_backup_is_restored_into_a_legacy_refill_with_the_same_names`, which failed without the fix.
