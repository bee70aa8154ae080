# indexer-lag-1: indexers fell behind at 450,000 payments/s across sites

**Found by** a full-size run of 3b12315f: 150 validators, 64 shards, five sites 12 to 65 ms apart, and 450,000 payments/s for 100 s.
Five indexers with four cores and a fifth of the shards each ended 18 to 25 s behind, using about 0.9 cores. Both archivers kept up.

**Confirmed,** by the code and a test. The prefetcher admitted 600,000 messages. It counts those of all shards, because even a split indexer downloads every block,
and a master block holds its permits until it is indexed. A payment is two messages, so a master block had about 540,000.
From 250,000 payments/s, two no longer fitted: the indexer requested the next block's shard blocks only after it had indexed the last one.
The slowest of 64 downloads, the decoding, the split into segments and the indexing then had to fit into one tick of 600 ms together. More indexers shorten only the last two.

**Inferred.** The lag means about 730 to 800 ms per master block. The metrics do not time the stages, so the download's share is unknown.
In one site the downloads are presumably short enough, which would be why four indexers of 0.5.0 kept up at this rate.
Each indexer hedged few requests and logged no warning. export-1 is in other code: it concerns a collator's exports.

**Fix.** One master block takes at most a third of the permits, so two load while one is indexed. Nothing changes below 200,000 messages per block (167,000 payments/s).
Above it, the follower and each partition rebuild hold three loaded master blocks instead of one or two. That memory was not measured; the indexers' peak was 0.6 GB before.
A larger limit would have raised the memory of every rebuild, and only moved the threshold.

**Tests.** `three_large_master_blocks_load_concurrently` withholds the shard blocks, and counts the master blocks that the indexer starts to load. It found one before the fix.
`smaller_master_blocks_load_up_to_the_message_limit` checks that the limit still holds.

**Not confirmed:** that the fix is enough at full size. It has not run on real processes, and another limit, such as the download window of 48 MiB, may be next.
