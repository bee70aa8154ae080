# readers-2: a valid cursor gets `history_dropped`

**Found by** an independent model that tested the fixes of the API and the indexer.

**How it showed.** An indexer that restarted with a slow clock ended a subscription, although there was no recovery.

**Cause.** The fix of connectors-4 judged by the local clock that the index had passed the cursor.

**Fix.** The index must also have reached the head that a replica reported.

**Test.** `cursor_above_the_checkpoint_is_not_dropped_by_a_slow_clock` in crates/rubicon-indexer/tests/indexer/restarts.rs.

**Limit, by reading.** A slow clock and a replica that lags as far could still cause it together.
