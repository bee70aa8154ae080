# archive-1: with a damaged recovery start, the Parquet export contained dropped payments

**Found by** an independent model that tested the fixes. The fix of recovery-9 caused it.

**How it showed.** After one flipped bit in `epoch-2/start`, the file had dropped payments and none of epoch 2. The command said only that rows may be missing.

**Cause.** The export skips damaged objects. That also skipped epoch starts, so the dropped blocks verified.

**Fix.** The export first reads the starts strictly. It also fails if a directory's epoch has no start.

**Cost.** A damaged start stops the export until an archiver or a backup repairs it, as in 0.5.0.

**Test.** `scan_fails_if_an_epoch_start_is_damaged_or_missing`.
