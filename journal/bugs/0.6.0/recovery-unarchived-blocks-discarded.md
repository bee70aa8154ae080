# recovery-7: a recovery discarded unarchived blocks that its approvers held

- **Found by** an independent model that tested recovery.
- **Symptom.** The proposer had synced from a snapshot while the archiver was down. After `apply`, the archiver skipped 144 payments as lost.
- **Cause.** `apply` wrote only the plan's data, in which history is optional.
- **Fix.** `apply` also reads the process's retired files, and copies the parent's ancestors from 300 blocks below the height that the proposer found archived.
  A process that misses the plan retires its files without copying them, so the history server now falls back to the retired stores. Copying at the process's start
  was rejected, because it can fill the disk, and a crash would repeat it. A shard block is requested by its hash. A master block is served if it has the kept branch's tag, or links to an epoch's parent.
- **Cost.** `apply` takes more time and space, up to the whole log if the proposer read no archive. The first request for a missing block indexes the retired stores, and that index stays in memory until they are deleted.
  Archivers still ask only validators for master blocks.
- **Test.** `applying_a_plan_keeps_the_local_history_that_it_lacks`, `process_that_misses_a_plan_keeps_its_unarchived_blocks` and `validator_that_misses_a_plan_passes_on_its_master_blocks`.
