# readers-1: the upgrade deletes an intact split index

**Found by** an independent model that tested the fixes of the API and the indexer.

**How it showed.** Entries that the archive had lost, and that 0.5.0 still served, were gone after the upgrade.

**Cause.** The fix of suspected-7 treated an older split index as damaged, which rebuilds it at once.

**Fix.** The index stays, and refuses searches by reference until the operator rebuilds it.

**Test.** `split_index_of_an_earlier_release_is_kept_and_refuses_only_searches` in crates/rubicon-indexer/tests/indexer/restarts.rs.
