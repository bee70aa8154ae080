# recovery-9, public-5: one damaged object stopped an index rebuild and the export

**Found by** two independent models, which tested recoveries and library assumptions.

**How it showed.** With a damaged object of pruned blocks, a rebuilding indexer retried without limit, and `export --parquet` wrote no file.

**Cause.** Only the archiver treated damage as a loss. Through an archiver, an empty object also read as an outage.

**Fix.** Every `History` and the export treat a damaged object as missing, and report the gap. The export also reports a shard whose last blocks a missing master block may list.

**Cost.** An indexer no longer waits for a repair. It rebuilds once the archive regains the block.

**Tests.** `pruned_block_in_a_damaged_object_is_lost_for_an_indexer`, `empty_object_is_sent_and_is_no_outage` and the end of `integrator_scenarios_pass`. All failed without the fix.
