# known-4: without an indexer, a recent payment reads `pruned` (open)

**Found by** an independent model that tested under network faults.

**Symptom.** With `disk_budget_mib = 1` and no indexer, 53 answers were `pruned` within the window of 90 s. Such an answer decides nothing, but the manual promises the result.

**Likely cause,** from the source alone. Pruning keeps blocks from the newest snapshot's parent on (`KeptHeights`), whatever their age. A collator
that restarts fills its outcome window only from retained blocks.

**Not fixed, and no fix was tried.** Replicas would have to keep each shard's last 150 blocks, and their master blocks, beyond the budget. Copying
them forward would rewrite 90 s of traffic at every pruning. So the store should not request their segments, as for unarchived blocks, in a topology without an indexer.
