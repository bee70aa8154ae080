# The clients' backlog after a restart

**Subject:** Why it was refused as congested, and how windows start after an outage

## Problem

After every server lost power at 150,000/s, 89,800 payments of the clients' backlog were refused as `destination_congested`.
The owners' `attempt` events of that run, which cover only about the first 6 s, show this:

- The first three ticks took 0.9 to 1.6 s to certify. They debited 540,000 payments, whose credits then arrived together.
- Two late blocks in a row halve a window, and that limit also bounds the inbound credits. Shard 15's second block had 271 payments and no credit, so it
  fell to the minimum of 1,725 credits per block, and was still at its limit 6 s later. Shard 26 did the same. Their blocks were not late because of their size.
- The busiest recipient's shard, which I had suspected, executed about 8% of each tick's payments, which is roughly its share.

The logs do not name the refused destinations, so the cause is inferred.

## Options

A simulation has 32 shards at 35% of the capacity, with 8% of the payments to one shard. Every node loses power, and 13 s of payments arrive once all are ready.
The verifiers' syncs take 700 ms for three ticks, and then 150 ms. Each row has seeds 1 to 8, with 6,592 payments each.

| | Refused as congested | Refused otherwise | Seeds without a refusal |
|---|---|---|---|
| Before | 27 | 1,410 | 2 |
| The equal share lasts for 16 blocks | 308 | 0 | 0 |
| **And the inbound credits get their whole grant for those blocks** | 0 | 193 | 6 |

The last row is from cc79c04. A review then found that it kept an idle shard's decay for the 16 blocks, and gave two restarting shards of 64 only a 64th each. Both are fixed.

The simulation showed a second fault first. Shards that restart together began with an equal share of the grant, but one block without a backlog ended that.
If clients reconnected just after the first block, every shard took the whole grant at once. With verifiers at a third of their speed for three ticks, that block
was never certified: the shards that I looked at failed over twice, and had no block for 9 s. With the equal share, the slowest block of the busiest shard took 783 ms.

| Rejected by reasoning | Why |
|---|---|
| Sources ignore backlogs for a while after their own outage | It hides the slow shard, and admits a real flood too |
| The decay never bounds the inbound credits | A block whose credits are too many for a link or a disk would be retried forever. For that reason, one timed-out block also ends the 16 |

## Limits

The change has not run on separate machines. A backlog that waits over 7 s is still refused as `overloaded`, and a decayed window for payments still
grows by only a sixth per block while certificates take 400 ms.
