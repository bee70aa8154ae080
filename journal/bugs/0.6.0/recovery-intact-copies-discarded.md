# runbook-2: a recovery discarded the intact copies of a damaged archive object

- **Found by** an independent model that followed the runbook.
- **Symptom.** Every replica held blocks whose archive object was damaged. After the recovery only `retired-*` had them, and a rebuilt indexer lacked 51 entries.
- **Cause.** The plan trusted the progress markers, and copied only the 300 master blocks below them.
- **Fix.** `propose` reads each archived block that a data directory also has. The plan and `apply` keep the blocks from the first bad one, so the archiver repairs it.
- **Cost.** `propose` reads as much of the archive as the data directories cover.
- **Test.** `plan_counts_the_archive_only_up_to_its_first_damaged_block`.
