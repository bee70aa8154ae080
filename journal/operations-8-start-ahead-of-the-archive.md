# operations-8, operations-12 and known-23: an archived epoch start is ahead of the archived blocks

- **Found by** an independent model that tested the operator's tools, and by [a review](readers-across-epochs.md).
- **Symptom.** `recover` reports `restores to: nothing` for an archive or a backup that has an epoch's start, but not every block up to its parent. That happens
  just after a recovery or an upgrade, with several archivers, and in a backup that overlaps a change of members. A backup with the epoch's blocks but
  without its start needs `--skip-damaged-objects`.
- **Cause.** A start's parent is never below that of the previous start, so no recovery can go back beyond one.
- **Not fixed.** `inspect` now always names the start and the manual remedy of `docs/recovery.md`. That remedy was run on real processes after a recovery and
  after a change of members, and the chain resumed with a correct history both times. The new epoch now has another id than the discarded one.
  The fix is [`superseded_ids`](recovery-13-reused-epoch.md#design-for-protocol-version-4) in protocol version 4.

| Option | Why it was rejected on reading |
|---|---|
| `recover` ignores such a start, with consent | Two starts then share a number and an archive directory. Every reader of the archive would refuse the new one |
| An archiver waits until every shard has reached the parent | It helps no backup. One stopped archiver would stop all of them, and two that skip lost blocks would wait for each other |
| A reader derives a missing start from the epoch's last block | That start becomes a lower bound which no operator can remove, so a backup that restores today could restore nothing |
