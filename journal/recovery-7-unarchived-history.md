# recovery-7: a recovery discarded unarchived blocks that its approvers held

- **Found by** an independent model that tested recovery.
- **Symptom.** The proposer had synced from a snapshot while the archiver was down. After `apply`, the archiver skipped 144 payments as lost.
- **Cause.** `apply` wrote only the plan's data, in which history is optional.
- **Fix.** `apply` also reads the process's retired files, and copies the parent's ancestors from 300 blocks below the height that the proposer found archived.
  A process that misses the plan still retires its files without copying them.
- **Cost.** `apply` takes more time and space, up to the whole log if the proposer read no archive.
- **Test.** `applying_a_plan_keeps_the_local_history_that_it_lacks`.
