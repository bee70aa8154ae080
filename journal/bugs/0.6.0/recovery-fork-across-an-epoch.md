# operations-1: a fork across a change of members was dropped unlisted

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** `recover` reported 0 payments for a fork with 24, and wrote an empty list.
- **Cause.** It skipped every block that an epoch start excludes, also where a reconfiguration did so and no operator had consented.
- **Fix.** Only a recovery's start hides a block of a data directory or an index. Other excluded blocks form a branch that cannot be restored, and are listed as dropped.
  The archive's reader hides them, so a second reader, which knows only the archive's own starts, looks for them there.
- **Cost.** None.
- **Test.** `fork_beyond_the_end_of_its_epoch_is_listed` and `archived_fork_beyond_the_end_of_its_epoch_is_listed`.
