# api-5: an export said `pruned` while the indexer restarted

**Found by** an independent model that tested the API.

**Symptom.** With the indexer down for 2 s, an export of archived blocks failed at once with 410.

**Cause.** The SDK took the error's code from the collators alone, which had pruned those blocks.

**Fix.** The error is definite only if every server's is.

**Cost.** While an indexer is down, an export of blocks that are really lost fails after 10 s, and as `UNAVAILABLE`.

**Test.** `export_of_a_pruned_block_waits_for_an_unavailable_indexer`.
