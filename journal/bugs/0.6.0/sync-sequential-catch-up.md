# history-3: catching up took two or three round trips per block

**Found by** an independent model that tested the whole cluster.

**Symptom.** A returning replica that the shard needed resumed it after 16 to 30 s, at round trips of 100 to 200 ms. At 450 ms it did not catch up.

**Cause.** Each block's master block, record and batches were fetched in sequence, and one block at a time.

**Fix.** A replica that is not synced downloads its missing blocks concurrently into its log, and then applies them. The first version also did so
beyond 64 blocks, in place of a snapshot; an existing test caught that.

**Cost.** See [ranges-1](sync-latency-taken-for-a-low-rate.md), which replaced the concurrent requests by one for a range.

**Open.** In the simulation at 450 ms, the shards are synced 2.0 s after the start. The master chain then takes over 3 s more for the returning validator's query and two changes of the leader.

**Test.** `verifier_that_lacks_55_blocks_catches_up_within_20_round_trips`.

**Slow links.** A needed verifier that had missed 27 s, behind a link of three times its steady traffic, did not resume its shard. The master chain needed that verifier too. So the owners took their timeouts for a stop of the chain,
kept their windows, and sent it their whole backlog with each attempt. From the second timeout in a row, an attempt is now at most as large as the last certified blocks, or a sixteenth of the one that timed out.

| Simulation, four seeds | Blocks resume after | Payments in the next 40 s, of 1,000 and a backlog |
|---|---|---|
| Before | 57 s; over 96 s in three | 0 |
| With that slow start | 15 to 19 s | 578; 1,324 to 1,517 in three |
| And without the window's minimum during it | The same | The same |

The missed blocks alone need 9 s of that link. In the slowest seed, the window overshoots the link again after the first blocks, and attempts time out for up to 5 s at a time. A slower growth would delay the recovery from every outage, and was not tried.
The test is `needed_verifier_catches_up_over_a_slow_link`.
