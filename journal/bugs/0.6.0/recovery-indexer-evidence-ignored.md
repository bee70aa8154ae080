# recover-indexer-evidence: `recover` ignored an indexer's evidence of a fork

- **Found by** an independent model that read the recovery's sources.
- **Symptom.** If only an indexer had seen the other branch, `recover` reported no fork, and dropped that branch's block without consent.
- **Cause.** It read the index, but not the file `fork_evidence` beside it.
- **Fix.** Both blocks of that file are known final blocks, as those of a replica's evidence are.
- **Cost.** A damaged file needs `--no-indexer`.
- **Test.** `fork_that_only_an_indexer_has_seen_is_reported`.
