# operations-8, operations-12 and known-23: an archived epoch start is ahead of the archived blocks

- **Found by** an independent model that tested the operator's tools, and by [a review](../../decisions/epochs/readers-across-epochs.md).
- **Symptom.** `recover` reports `restores to: nothing` for an archive or a backup that has an epoch's start, but not every block up to its parent. That happens
  just after a recovery or an upgrade, with several archivers, and in a backup that overlaps a change of members. A backup with the epoch's blocks but
  without its start needs `--skip-damaged-objects`.
- **Cause.** A start's parent is never below that of the previous start, so no recovery can go back beyond one.
- **Fix.** A recovery's parent may be below the previous epoch's. The new epoch takes the next number, so every reader that knows the undone start follows it, and no
  archive directory is reused. `recover` does this only if no later state is complete, and counts the blocks up to the undone parent as dropped.
  The members are those of the parent's state, because its shard owners are indexes into that list of collators.
- **Cost.** Release 0.5.0 refuses such a start. The validators of the latest epoch approve, and those of the older state must run.
- **Test.** `archive_restores_although_an_epoch_start_is_ahead_of_its_blocks` and the other tests of `undone_epochs.rs`.

| Option | Why it was rejected on reading |
|---|---|
| `recover` ignores such a start, with consent | Two starts then share a number and an archive directory. Every reader of the archive would refuse the new one |
| An archiver waits until every shard has reached the parent | It helps no backup. One stopped archiver would stop all of them, and two that skip lost blocks would wait for each other |
| A reader derives a missing start from the epoch's last block | That start becomes a lower bound which no operator can remove, so a backup that restores today could restore nothing |
