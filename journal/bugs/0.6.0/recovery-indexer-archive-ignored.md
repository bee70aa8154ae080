# operations-11: `recover` ignored the archive of a chain without an archiver

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** 24 settled payments were undone, although the local indexer's own archive held them.
- **Cause.** A topology without an archiver counted as having no archive.
- **Fix.** `recover` reads a local indexer's archive, and otherwise asks for `--archive` or `--no-archive`. With archivers, it prefers an archiver's `[archive]` table to
  another process's, which is its part of operations-4.
- **Cost.** On such a chain, a host without an indexer needs one of those options, except for `approve`.
- **Test.** `chain_without_an_archiver_is_restored_from_the_archive_of_its_indexer`, and the second half of operations-2's.
