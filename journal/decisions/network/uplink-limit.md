# Uplink limit

**Subject:** Sending at the rate of an owner's own link

**Status:** Current

## Problem

An owner learned that its link was full only from late votes, after a whole block. One block of a sudden load could occupy the link for longer than a term, so the
shard changed owners again and again ([ranges-6](../../bugs/0.6.0/network-overloaded-links.md)). The one passing test of this passed by luck. With site collectors it failed on one seed of five, and with an
[early `master_ref`](../consensus/early-master-ref.md) on another: 196, 243, 583, 1,091 and 1,342 payments per 15 s without that, and 8, 345, 773, 948 and 1,214 with it.

## Options

| Option | Result |
|---|---|
| Start each term slowly, or lower the smallest window | Not run. It slows every failover and every step from idle, and still reacts a block late |
| Compare vote times with the lowest recent one | Not run. That base changes when a site is lost, and creeps up under a long overload |
| Time the relays' acknowledgements | Not run. They include the round trip, and direct sends have none |
| The age of each link's send queue | Not run. One paused or Byzantine recipient has an old queue, and relays use each link too rarely for a median |
| **Time each multicast until a third of its copies are written** | Chosen. It is local, has no distance in it, and reacts within the tick |

The meter divides the work of the batches by the time for which any was unsent. It limits nothing until a batch has waited 200 ms, because on a free link that
quotient only measures the scheduler.

## Result

The simulation, with 2 shards, 4 validators and uplinks of 100 kB/s, which carry about 2,250 payments in 15 s. The load steps from 60 to 1,500 payments/s.

| Payments in the 15 s from 10 s after the step, five seeds | Before | Now |
|---|---|---|
| Default limits | The test expected under 225 | 2,132 to 2,292 |
| A small window | The same | 2,168 to 2,315 |

The three expected failures of ranges-6 now pass, with the same seeds and bounds.

## Left

- It has not run over real TCP at a full link. Socket buffers hide the first few hundred kilobytes of a backlog there.
- It sees only the owner's link. A relay's or a verifier's full link still shows as late votes, so the decay and the slow start stay.
