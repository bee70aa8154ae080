# history-3: catching up took two or three round trips per block

**Found by** an independent model that tested the whole cluster.

**Symptom.** A returning replica that the shard needed resumed it after 16 to 30 s, at round trips of 100 to 200 ms. At 450 ms it did not catch up.

**Cause.** Each block's master block, record and batches were fetched in sequence, and one block at a time.

**Fix.** A replica that is not synced downloads its missing blocks concurrently into its log, and then applies them. The first version also did so
beyond 64 blocks, in place of a snapshot; an existing test caught that.

**Cost.** See [ranges-1](ranges-1-latency-taken-for-a-low-rate.md), which replaced the concurrent requests by one for a range.

**Open.** In the simulation at 450 ms, the shards are synced 2.0 s after the start. The master chain then takes over 3 s more for the returning validator's query and two changes of the leader.

**Test.** `verifier_that_lacks_55_blocks_catches_up_within_20_round_trips`.

**Slow links (open).** Under load, a needed verifier that had missed 27 s resumed its shard after 20 s behind a link of 5 times its steady traffic. At 3 times, it received 35 MB in 120 s and did not.
`needed_verifier_catches_up_over_a_slow_link` is expected to fail.
