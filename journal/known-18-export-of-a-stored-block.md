# known-18: an export that lags a busy shard gets `pruned` for a block that its collator stores

**Found by** a benchmark whose audit failed ([five million](five-million.md)). The export reports the block, and omits nothing silently.

**Cause.** A trace needs the messages that its block received. Their source shards store and prune them independently.

**Fix.** Without an indexer, a collator logs each slice that it fetches from another process, and reads it from there first. With one, the SDK continues from the archive.

**Cost.** Such a collator writes its inbound credits once more, so its budget holds fewer blocks. A slice is pruned with its log segment, which can precede its block's, by much under a deep backlog.

**Test.** `block_is_exported_while_its_collator_stores_it`.
