# recovery-15: a recovery ignored the local indexer

- **Found by** an independent model that tested the clients.
- **Symptom.** With every replica lost, `recover resume` undid a payment that the indexer in the same directory listed, without `--drop-final-blocks`.
- **Cause.** An index was not a source.
- **Fix.** `recover` reads each local index, and those given with `--disk`, through a temporary copy with linked tables. Their master blocks are verified and compared
  like any others, and their payments are listed. The newest rows of a running indexer are only in memory, so `recover` first creates `checkpoint_request` in its
  data directory, and waits until the indexer deletes it. If a validator logged a block only as notarized, the index's finality proof now keeps it.
  An index has no commit records or certificates, so a block that only it holds is still dropped.
- **Cost.** A loss of every replica needs the flag even if the indexer is ahead only by idle blocks. Reading a running indexer takes up to a second.
  `rubicon-recovery` depends on `rubicon-indexer`.
- **Test.** `payment_that_only_a_running_indexer_holds_needs_consent_and_is_listed`.
