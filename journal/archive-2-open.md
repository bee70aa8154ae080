# archive-2: `restore-archive` keeps an older marker, so the export omits restored payments and exits with 0

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

**Minor; no loss.** H10. 78fca36 is incomplete; 0.5.0 has no such command.
**Steps.** With the chain stopped and the archive lost, restore an older backup and then a newer one. Run `export --parquet`.
**Result.** Exit 0 with 96 of 192 settled payments missing (2 of 2 runs). It prints "the archive ends at master height 21", while `recover inspect` restores to 37. The opposite order (`--control`) passes. The archiver was not restarted, as the command advises; no validator survives here.
**Cause.** `restore_object` copies a marker only if the archive's is missing or 0, and the export ends at the marker.
**Fix.** Copy a backup's later marker too, or make the export report blocks above the marker.
