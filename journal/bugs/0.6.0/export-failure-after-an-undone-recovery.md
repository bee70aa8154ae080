# exports-2: after a recovery below an earlier recovery's parent, the Parquet export always failed

**Found by** a developer who read two fixes together, and by an independent model that tested them.

**How it showed.** The export asked for an archiver's check of the earlier recovery, which archivers skip.

**Cause.** It compared the archive with a recovery that a later one had undone.

**Fix.** It skips such a recovery too. This has no cost.

**Test.** `check_of_the_epochs_skips_an_undone_recovery`.
