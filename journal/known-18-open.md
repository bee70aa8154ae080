# known-18: an export that lags a busy shard gets `pruned` for a block that its collator stores

**Found by** a benchmark whose audit failed ([five million](five-million.md)). It is open. The export reports the block, and omits nothing silently.

**Cause.** A trace needs the messages that its block received. Their source shards store and prune them independently.

**Considered.** A collator could store those messages with each block. Within the same disk budget it would then prune its blocks earlier, so a lagging export would still
fail. With an archiver and an indexer, the SDK already continues from the archive.

**Test.** `block_is_exported_while_its_collator_stores_it`, expected to fail.
