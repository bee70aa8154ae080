# known-18: an export that lags a busy shard gets `pruned` for a block that its collator stores

**Found by** a benchmark whose audit failed ([five million](../../measurements/five-million.md)). The export reports the block, and omits nothing silently.

**Cause.** A trace needs the messages that its block received. Their source shards store and prune them independently.

**Fix.** Without an indexer, a collator logs each slice that it fetches from another process, and reads it from there first. With one, the SDK continues from the archive.

**Cost.** Such a collator writes its inbound credits once more, so its budget holds fewer blocks. A slice is pruned with its log segment, which can precede its block's, by much under a deep backlog.

**With an archive.** A tester then saw `pruned` for a block of 30 s, with an archiver and no indexer. The collator read such a block from the archiver, but not its inbound slices.
It now asks the archiver for those and their master blocks too, which also covers a deep backlog. While the archiver is down or lacks them, the export is `unavailable`.
A block above three minutes of age is still `pruned` once no replica has it; the Parquet export reads it.

**Tests.** `block_is_exported_while_its_collator_stores_it` and `recent_block_is_traced_with_slices_from_the_archive`.
