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

**Second fix.** Without an archive, only the free space limits those blocks. With one, a collator reads a block of the last three minutes from the archiver, together with its master block.
The tests are `recent_block_survives_a_load_of_many_budgets` and `recent_block_survives_pruning_beyond_two_budgets`.

**Open.** Without an archive, results still read `pruned` if the disk is nearly full or both collators lose their disks.
`recent_block_survives_nearly_full_disks` and `recent_block_survives_the_loss_of_both_collators` are expected to fail.
