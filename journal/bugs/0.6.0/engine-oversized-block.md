# engine-1: one block over 64 MiB stopped the archiver and the indexer

**Found by** an independent model that tested the collator's core.

**How it showed.** After a block with 215,000 payments and 183,600 forwards, every replica logged `message exceeds the channel's limit`. The archiver and the indexer stayed below it.

**Cause.** One response held the commit record and all payments. Each is limited to 63 MiB, but their sum is not.

**Fix.** A replica answers `Oversized`, and the reader requests chunks of 32 MiB. Existing messages keep their bytes. The fixed timeout of 5 s would have had the same
effect on a link under 13 MB/s, so it now doubles up to 80 s, with a warning.

**Cost.** A replica reads and expands such a block once per chunk.

**Test.** `block_of_any_valid_size_is_downloaded`. The growing timeout has no test.
