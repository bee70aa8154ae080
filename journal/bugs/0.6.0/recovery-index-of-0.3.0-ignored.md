# runbooks-1: `recover` ignores an index of 0.3.0

**Found by** an independent model that tested the operator's tools.

**How it showed.** A chain of 0.3.0 lost its replicas before the migration. `recover` reported no dropped block, although the local indexer listed a later payment. Release 0.5.0 has it too.

**Cause.** `recover` looked only for `index/`, and took a data directory with `history/` for one without an index.

**Fix.** While no source knows an epoch after 0, such a directory is an error that names the risk, as an unreadable index is. `--no-indexer` continues.

**Test.** `recovery_does_not_ignore_an_index_of_0_3_0`.

**What remains.** `recover` does not list the payments of such an index. The operator reads them with release 0.3.0. `index_of_0_3_0_is_a_source_of_a_recovery` is expected to fail.
