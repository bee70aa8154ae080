# indexer-1: wrong answers near a gap of the index

**Found by** independent models that read the indexer's source.

| How it showed | Cause | Fix |
|---|---|---|
| A lagging indexer with any gap called a later payment or its proof `pruned` | Only `unknown` depended on the lag | It answers `UNAVAILABLE`. A gap below a block that has not executed a credit no longer counts for it |
| A resume point could repeat entries that it told the reader to keep | Its cursor was always empty, but a block within a gap can be stored | The cursor follows the last such block |
| A gRPC statement did not say whether its period is complete | Only the JSON form computed that | `StatementPage.is_period_complete`. The gateway waits up to 5 s, as over HTTP |

**Tests.** `lagging_indexer_with_a_gap_does_not_call_a_later_payment_pruned` and `search_by_reference_lists_a_gap_for_an_entry_without_a_known_reference`. The second row has
`resume_point_skips_the_stored_blocks_that_the_reader_keeps`. The proofs of the first have none.
