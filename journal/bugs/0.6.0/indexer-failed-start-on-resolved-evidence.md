# recovery-10: an indexer failed at every start after a fork's recovery

- **Found by** an independent model that tested recovery.
- **Symptom.** It exited with `fork_evidence: it does not prove a fork of this chain`.
- **Cause.** Evidence that a recovery has resolved no longer verifies, and that counted as a damaged file.
- **Fix.** Resolved evidence is ignored.
- **Cost.** None.
- **Test.** The end of `fork_halts_the_indexer_across_restarts_until_a_recovery_drops_its_branch`.
