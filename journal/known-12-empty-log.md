# known-12: retired keys misled a replica with an empty log

- **Found by** [a review](readers-across-epochs.md), and shown in the simulation.
- **Symptom.** A wiped collator entered an epoch that the replaced validators of the genesis had signed.
- **Cause.** Its log was its only record of the epochs.
- **Fix.** Collators and verifiers write `checkpoint.json` as a gateway does, and an empty log begins with its starts.
- **Cost.** One more file in each deployment directory, once the members have changed.
- **Still open.** A host without the file, or with an outdated log, trusts its last known epoch. Retired keys can also forge old blocks of their own epoch for a
  client: only an inclusion proof in each receipt would prevent that, and no stored receipt has one.
- **Test.** `wiped_replica_refuses_an_epoch_start_of_retired_keys` and `wiped_replica_begins_with_the_epochs_that_its_host_has_saved`.
