# known-4: without an indexer, a recent payment read `pruned`

**Found by** an independent model that tested under network faults.

**Symptom.** With `disk_budget_mib = 1` and no indexer, 53 answers were `pruned` within the window of 90 s. The default budget of a collator has the same effect at a high rate.

**Cause.** Pruning kept blocks from the newest snapshot's parent on, whatever their age. A result's proof needs its block and that block's master block.

**Fix.** For each shard that no indexer covers, a collator keeps the log segments of the last 150 blocks out of pruning (`recent_blocks.rs`). Copying the blocks forward
would have rewritten 90 s of traffic at every pruning. A stopped shard holds nothing after 600 master blocks.

**Cost.** Such a collator's log holds 90 s of traffic, in up to eight budgets, or two with an archive. The lower limit is that of the case of recovery-12, which has an archive, no indexer
and a budget of 1 MiB, and needs a pruning within 70 s. With less than two budgets free it prunes as before, because a full disk would stop it.
A collator that has just installed a snapshot still lacks the blocks before it; its peers have them.

**Test.** `recent_result_survives_pruning`, which now also restarts both collators. The other scenarios set `recent_block_count` to 0, which is the behaviour with an indexer.

**Open.** Results beyond those limits still read `pruned`; reading their blocks from the archive was not tried. Verifiers keep no such blocks. In a rerun of the recorded faults, 7 of 892 results were still `pruned`, after one collator was restored from a backup and the other wiped.
