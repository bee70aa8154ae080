# wallets-3: an indexer served dropped credits after a second recovery from one backup

**Found by** an independent model that tested the clients.

**How it showed.** Only the indexer's disk survived the first recovery's chain. After the second, it listed a dropped credit in a period that it called complete, never followed the chain, and saved no list.

**Cause.** Both recoveries had one epoch number. Requests named only that number, and the indexer asked only for starts above its own.

**Fix.** Requests also carry the epoch's id. While no new state verifies, the indexer compares the validators' starts with its own. It follows another recovery only if that has a final block from the
last minute which is later than all that it knows, so an outdated or Byzantine replica cannot lead it back. It saves the dropped payments, starts an empty index and restarts.

**Cost.** One request every 2 s while the chain stalls. A client of release 0.5.0, or one without the headers, can get the old answer until the indexer has noticed. An archiver does not follow by itself.

**Test.** `surviving_indexer_follows_a_second_recovery_from_one_backup`.
