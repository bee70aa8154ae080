# Final runs of 0.7.0

**Subject:** The release at full size, beside 0.6.0; on one-core machines; with a billion accounts

## Questions

[The first full-size runs](full-size-runs.md) used earlier builds and short steps. One machine cannot answer these:

1. Which rate does the release sustain for 120 s with 150 validators, and which does 0.6.0 on the same machines?
2. Does it meet the targets for five sites, with the optimistic proposal and the new order of leaders?
3. What do gateways, archivers and indexers cost and delay at that size?
4. Do 150 validators of six one-core machines hold the rated load, which is their highest rate, and what does a power loss of 50 do?
5. Do the fixes for evicted addresses let [a billion accounts](a-billion-accounts.md) hold 1.2 million payments/s?
