# known-12: retired keys misled a replica with an empty log

- **Found by** [a review](../../decisions/epochs/readers-across-epochs.md), and shown in the simulation.
- **Symptom.** A wiped collator entered an epoch that the replaced validators of the genesis had signed.
- **Cause.** Its log was its only record of the epochs.
- **Fix.** Collators and verifiers write `checkpoint.json` as a gateway does, and an empty log begins with its starts.
- **Cost.** One more file in each deployment directory, once the members have changed.
- **Second fix.** A replica with an outdated log ignored the file, and could then overwrite it with the forged epochs. It now installs the file's starts before it asks a peer,
  and no process replaces a file whose epoch its own chain lacks. The tests are `replica_with_an_outdated_log_refuses_an_epoch_start_of_retired_keys` and
  `checkpoint_is_extended_but_not_replaced_by_conflicting_epochs`.
- **No fix is possible without the file.** The replica then knows only keys that the attacker holds. A world in which the forged chain is the true one, and all other peers are
  down or lie, gives it the same messages, and there it must follow that chain. Asking more peers can reveal a conflict, but not which side is true.
- **Still open.** Retired keys can also forge old blocks of their own epoch for a
  client: only an inclusion proof in each receipt would prevent that, and no stored receipt has one.
- **Test.** `wiped_replica_refuses_an_epoch_start_of_retired_keys` and `wiped_replica_begins_with_the_epochs_that_its_host_has_saved`.
