# suspected-7: a search by reference omitted forwards and bounces on split indexers

**Found by** an independent model that reproduced suspected wrong answers.

**Symptom.** With `--indexer-shard-groups 2`, `statement --reference R --csv` exited with 0 without a forward and a bounce that had that reference.

**Cause.** An internal message carries only its payment's id. The indexer took the reference from the stored debit, which another group had.

**Fix.** An indexer already downloads every shard's blocks. It now stores one row for each payment with a reference in a shard that it does not
index. A split index of an earlier release lacks these rows, and is rebuilt once.

We rejected searching earlier blocks on demand: a backlog makes the search unbounded, and a forwarded fee payout has no debit to find.

**Cost.** On a split indexer, 29 bytes plus the reference for every such payment of the chain, within the retention window. Its effect on the
indexing rate was not measured. An indexer with all shards is unchanged.

**Gaps.** A forward or bounce whose debit was lost or expired was omitted too, without a listed gap. A message that emits another now passes its reference on. An entry
whose reference is still unknown is indexed as such, and a search lists its master height as a gap. To tell an unknown reference from an empty one, a split indexer with a
retention window or a loss stores a row for every payment.

**Tests.** `indexers_with_one_shard_each_answer_like_one_with_both`, which used to exempt this reference; `search_by_reference_finds_a_forward_after_a_gap`;
`search_by_reference_lists_a_gap_for_an_entry_without_a_known_reference`.
