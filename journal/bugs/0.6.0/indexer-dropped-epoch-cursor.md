# connectors-4: a cursor of a dropped epoch was accepted

**Found by** an independent model that tested the clients and connectors.

**Symptom.** A recovery dropped a change of members. A cursor from after that change then got an empty, "complete" statement, or 503 for as long as the chain had a lower epoch.

**Cause.** The recovery reused the epoch's number, and the indexer took a cursor beyond its tip for one from a faster indexer.

**Fix.** A cursor's block was final before the request. So an indexer that does not lag waits until its tip reaches the cursor, or passes the
request's time by 2 s. In the second case, the cursor is dropped. This needs no new cursor format, so it also covers the cursors that clients have stored.

**Cost.** Such a request takes about 3 s.

**Test.** `cursor_above_a_current_tip_is_dropped`.
