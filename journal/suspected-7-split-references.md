# suspected-7: a search by reference omitted forwards and bounces on split indexers

**Found by** an independent model that reproduced suspected wrong answers.

**Symptom.** With `--indexer-shard-groups 2`, `statement --reference R --csv` exited with 0 without a forward and a bounce that had that reference.

**Cause.** An internal message carries only its payment's id. The indexer took the reference from the stored debit, which another group had.

**Fix.** An indexer already downloads every shard's blocks. It now stores one row for each payment with a reference in a shard that it does not
index. A split index of an earlier release lacks these rows, and is rebuilt once.

We rejected searching earlier blocks on demand: a backlog makes the search unbounded, and a forwarded fee payout has no debit to find.

**Cost.** On a split indexer, 29 bytes plus the reference for every such payment of the chain, within the retention window. Its effect on the
indexing rate was not measured. An indexer with all shards is unchanged.

**Open.** If the debit's block is lost or expired, a later forward or bounce still has no reference. A search whose period starts after that gap omits it without listing a gap.

**Test.** `indexers_with_one_shard_each_answer_like_one_with_both`, which used to exempt this reference.
