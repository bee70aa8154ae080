# recovery-13 and suspected-1: a second recovery reused the epoch id

- **Found by** two independent models, which tested recovery and suspected wrong answers.
- **Symptom.** After a second loss of every disk, `recover resume` started the same epoch again. A running gateway halted, dropped receipts verified, and a batch
  reported unpaid rows as paid.
- **Cause.** A start was a function of its parent alone, `apply` kept no record of it outside the data directories, and a batch journal named a recovery by its number.
- **Fix.** `apply` records the starts in the deployment directory, which is a source, so the next recovery gets the next number. If that record is lost too, a random
  nonce gives the start another id. It is an entry of `dropped_blocks` that no block's hash can equal, so released programs accept it. A journal stores the id.
  A repeated `resume` reuses the nonce that a local key has signed, because a key signs only one start per epoch.
- **Cost.** Release 0.5.0 cannot approve a new plan, and its indexers resume a dropped cursor from height 0. A journal of 0.5.0 that has seen a recovery proves its results
  once more. Applying one plan twice, or resuming from a backup that was taken between `approve` and `apply`, still repeats the id.
- **Test.** `second_recovery_from_one_backup_invalidates_dropped_receipts`, `recovery_follows_an_applied_start_that_no_disk_or_archive_holds` and
  `other_recovery_with_the_same_epoch_number_discards_the_results`.

## Design for protocol version 4

This design was not implemented. Smaller fixes without a new version replaced most of it: [known-23](operations-8-start-ahead-of-the-archive.md),
[suspected-4](suspected-4-unlisted-receipt.md), [suspected-5](suspected-5-void-payment-resent.md), [the list](known-11-edited-payment-list.md) and [the empty log](known-12-empty-log.md).
No field of a start can tell two applications of one plan apart, because both have the same signed bytes.

A start names its parent, but commits neither to the parent's ancestors nor to what it undoes. A version 4 start
appends these fields, and its id covers them. `config.protocol_version` selects the encoding.

| Field | Rule | Fixes |
|---|---|---|
| `nonce` | Replaces the entry in `dropped_blocks` | |
| `history_root` | The root of a Merkle mountain range over the hashes of master blocks 1 to the parent. The master state keeps its peaks, so a reconfiguration's start has it too. A reader that knows a start accepts an earlier block only with an inclusion proof. `dropped_blocks` is then only a hint | suspected-4; forged history in known-12; readers of the archive need no outage heuristic |
| `superseded_ids` | The starts that this one undoes. `previous_id` names the epoch of the parent, whose validators approve, and the new number is above every superseded one. A reader that knows a superseded start also requires a quorum of that epoch, so retired keys cannot undo it | known-23, and backups whose start is ahead of their blocks |
| `dropped_payments_hash` | The hash of `dropped_payments.jsonl`, which `apply` checks | The unsigned list in known-11 |
| `reservations_root` | Per shard, the root over `(sender, sequence, id, outcome, expires_at_ms)` of the known dropped payments. The plan carries the entries, and the shard's state holds them until every competing payment has expired. Only that id may use that sequence number, and a failure stays a failure. Skipped sequence numbers are reserved for no id | suspected-5 |

- An old receipt has no inclusion proof. Servers add one on request. Offline, `verify` must report such a receipt as unconfirmed, not as valid, once its
  checkpoint has a later recovery or a retired epoch.
- The first version 4 start must compute the peaks from the archive. If history is lost, the range begins above the gap, and older blocks stay unconfirmed.
- Archive directories, progress markers and cursors name an epoch by its number. They need a prefix of its id, because two starts can share a number.
- A replica with an empty log should read `checkpoint.json`, as a gateway does. That part of known-12 needs no new version.
