# history-3: catching up took two or three round trips per block

**Found by** an independent model that tested the whole cluster.

**Symptom.** A returning replica that the shard needed resumed it after 16 to 30 s, at round trips of 100 to 200 ms. At 450 ms it did not catch up.

**Cause.** Each block's master block, record and batches were fetched in sequence, and one block at a time.

**Fix.** A replica that is not synced downloads its missing blocks concurrently into its log, and then applies them. The first version also did so
beyond 64 blocks, in place of a snapshot; an existing test caught that.

**Cost.** A process has up to 256 blocks or about 200,000 messages in flight, estimated from the newest header. One with many busy shards therefore
still fetches one block per shard at a time.

**Test.** `verifier_that_lacks_55_blocks_catches_up_within_20_round_trips`.
