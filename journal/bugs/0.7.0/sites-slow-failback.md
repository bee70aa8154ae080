# sites-2: a failback across regions delays payments to 4.7 s

**Found by** a [full-size run](../../measurements/full-size-runs.md#five-sites) on contended machines. It was first listed as part of sites-1, but no lost leader is involved. **Open.**

**Cause,** from the code and the simulation. The real run's logs were not examined.

1. Once finality takes over a tick, the standby has already sealed its next block when it learns of the failback. It drops that block and its mempool, and the clients resend up to two ticks of payments.
2. The returned owner seals the tick that has already begun at once, before any of them arrives. That block has no payments.
3. It cannot seal the next one until a quorum has stored the first. Its connections are new, and on real machines such first blocks were [certified after up to 486 ms](../../decisions/consensus/optimistic-proposal.md#what-stands-in-the-way).
4. The resent payments are in its second block, and their credits take another one.

The simulation has no TCP, so a delay of the owner's messages for its first 1.5 s stands for the slow start. Oregon returns after a pause of 12 s, with 15 validators and 5 shards.
Each cell has the slowest of 80 payments from its shard to another, over three or four seeds. Simulated clients have no network delay.

| Slowest payment, ms | No delay | 300 ms | 500 ms |
|---|---|---|---|
| `work_per_ms` 15: the standby drops no block | 1,630 to 1,730 | 2,430 to 2,570 | 2,320 to 2,530 |
| `work_per_ms` 4: it drops one | 2,440 to 2,530 | 2,990 to 3,080 | 3,630 to 4,520 |

So it takes both slow verifiers and slow first messages. The delays were chosen and not measured, so this shows a sufficient cause, and not that the real run had no other.

**Not built.** A failback could name a future tick, so that the standby finishes its blocks and clients move first. That changes the master state.
A new owner could skip the tick that has begun, but after a failover that block is what ends the gap.

**Test:** `payments_settle_within_the_target_during_a_failback` is expected to fail.
