# recovery-6, public-1, known-6: restoring an archive backup lost more history

**Found by** two independent models, which tested recoveries and library assumptions. The overlap of two archivers' objects (known-6) was already recorded.

**How it showed.** An archive was lost and refilled, and its backup was copied back. That restored nothing, hid blocks, or overwrote their only copy.

**Cause.** An object was named only by its first height, a refill has other boundaries, and a look-up read only the nearest name.

**Fix.** A name is `FIRST-LAST-HASH`, so it determines the content. Readers, and the search for the tip, try every object that can hold a height.
Empty entries and `late/` objects are no longer written. `rubicon restore-archive` copies a backup's objects under such names, which also merges two archives of 0.5.0.

**Failure.** These names hid every new object from 0.5.0. [restore-2](indexer-old-readers-of-new-objects.md) keeps them only for refills and overlaps.

**Cost.**

- An old name does not say where its object ends. The first look-up of a missing height therefore reads the old objects of up to 4,096 heights below it.
- A plain copy of a 0.5.0 backup over a 0.5.0 refill still overwrites objects. Only the command avoids that.

**Tests.** `rubicon-archive/src/tests/backups.rs`, and the restore in `pruned_history_survives_in_a_directory_on_another_host_than_the_indexer`.
