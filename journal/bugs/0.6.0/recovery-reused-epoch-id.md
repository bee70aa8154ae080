# recovery-13 and suspected-1: a second recovery reused the epoch id

- **Found by** two independent models, which tested recovery and suspected wrong answers.
- **Symptom.** After a second loss of every disk, `recover resume` started the same epoch again. A running gateway halted, dropped receipts verified, and a batch
  reported unpaid rows as paid.
- **Cause.** A start was a function of its parent alone, `apply` kept no record of it outside the data directories, and a batch journal named a recovery by its number.
- **Fix.** `apply` records the starts in the deployment directory, which is a source, so the next recovery gets the next number. If that record is lost too, a random
  nonce gives the start another id. It is an entry of `dropped_blocks` that no block's hash can equal, so released programs accept it. A journal stores the id.
  A repeated `resume` reuses the nonce that a local key has signed, because a key signs only one start per epoch.
- **Cost.** Release 0.5.0 cannot approve a new plan, and its indexers resume a dropped cursor from height 0. A journal of 0.5.0 that has seen a recovery proves its results
  once more.
- **Test.** `second_recovery_from_one_backup_invalidates_dropped_receipts`, `recovery_follows_an_applied_start_that_no_disk_or_archive_holds` and
  `other_recovery_with_the_same_epoch_number_discards_the_results`.

## One plan applied twice

- **Symptom.** After a restore from between `approve` and `apply`, both runs of the epoch had one id, so the first run's receipts verified with the second's checkpoint.
- **Cause.** Both have the same signed bytes, so no field of a start can tell them apart. They are a fork within one epoch, and a checkpoint named only the epoch.
- **Fix.** `rubicon checkpoint` adds the newest final block with its state, and a verifier compares every proof with it. The second run's outage contradicts the first run's blocks.
  The same holds for a restored quorum that never ran `recover`.
- **Cost.** A few KB per file. Release 0.5.0 refuses the field, so a version 3 chain has it only after a recovery. A reader whose checkpoint is from the lost run now reports a fork.
- **Test.** `applying_one_plan_twice_invalidates_dropped_receipts`.

A second `apply` also gave a validator that had lost its disk a complete store, with which it could vote twice. The deployment directory now records each store, and a second one stays incomplete
(`plan_that_is_applied_again_leaves_a_wiped_validator_incomplete`).

## Two runs within 3 s

`applying_one_plan_twice_invalidates_dropped_receipts` failed once in 27 runs: the dropped receipt verified. The second run shows only by its outage, which needs a gap of 3 s.
From the first stop to the second start, eight runs of the test took 2.4 to 7.3 s, most of them 3.2 s. That is the probable cause; the failed run's blocks were not kept.
For a while the test waited for that gap, which hid the case. Version 5 now records the first block of every recovery as an outage, whatever its gap, and the wait is gone.
`any_two_states_show_two_runs_of_one_recovery` has gaps of 700 and 2,000 ms, and failed before.
The first blocks of an upgrade are part of its plan, so two runs of that still differ only by a gap of 3 s after the old release's last block.
