# archive-2: `restore-archive` kept an older marker, so the export omitted restored payments

**Found by** an independent model that tested the fixes.

**How it showed.** After restoring an older and then a newer backup, the export lacked 96 of 192 payments, and exited with 0.

**Cause.** The command copied a marker only over a missing or empty one, and the export ends at the marker.

**Fix.** It also copies a marker with a later epoch or height, after the objects that it claims. This has no cost.

**Test.** `newer_backup_advances_the_marker_of_an_older_one`.
