# restore-4: restoring a backup could hide the live chain

**Found by** an independent model that read `restore-archive`.

**How it showed.** In a unit test only. A backup has a recovery, but the chain was restored to before it, and continued in the old epoch. Restoring the backup hid every later block.

**Cause.** The command compared only the epoch starts that both archives have, and blocks at equal heights of one epoch.

**Fix.** It refuses a start that the archive lacks if that would drop the archive's newest block, unless the backup has that block too, or the machine has applied that start. An archive that is only older still takes the backup.

**Cost.** None. The first version had no exception for applied starts, which caused [exports-1](archive-order-of-backups.md).

**Test.** `backup_is_refused_if_its_recovery_would_drop_blocks_that_it_never_had`.
