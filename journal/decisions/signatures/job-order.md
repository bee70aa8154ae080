# The order of a verifier's jobs

**Subject:** Why validators saturated while idle

**Status:** Current

## Problem

Validators saturated while 14% idle, and held their latency only up to 68% busy. On 20 Zen 3 validators at saturation, the median one had built its blocks 94 ms after the tick,
and voted after 210 ms. In between it checked signatures, and three kinds of work for the *next* tick took the same cores:

| Work | Why it competed |
|---|---|
| Early signature checks | A thread five nice levels lower still gets a quarter of a core. Under overload, a third of the next window arrives at the tick |
| Builds of drafts | They shared one FIFO queue with the sealed blocks |
| Decoding | It ran on the async threads, above all compute threads |

## Choice

Jobs start in the order of their ticks, and an early check starts only on a thread that would be idle. Decoding is a job like the others.

| Instead of | Why not |
|---|---|
| Drafts on the background threads | A vote would wait for a draft that is queued behind a demoted shard's work or a snapshot |
| One pool for all live work | On a shared host, one process's early checks would compete with another's sealed blocks |
| Ordering by the proposal's chain time alone | An owner could name a tick 2 s ago. The key is at least the last tick |

## Staggered flushes

At 72% busy, the same validators still voted 180 ms after the tick. Every owner flushed at 220, 400 and 545 ms, so a quarter of a tick's payments arrived in the last 55 ms, after the cores
had waited for them. A fluid model of 64 shards gives the work that is left at the tick, in ms of all cores, without the blocks' hashing. In it 85% of the work can precede the tick, as with AVX2.

| Flushes before the tick | 70% busy | 80% | 90% | 95% |
|---|---|---|---|---|
| 220, 400, 545 | 64 | 81 | 98 | 107 |
| 250, 410, 520 | 48 | 58 | 109 | 135 |
| Five, from 180 to 550 | 30 | 34 | 39 | 65 |
| Three, staggered, each 1.6 times as early as the next plus 80 ms | 39 | 44 | 50 | 53 |
| The same with 2 and 50 | 32 | 37 | 56 | 72 |
| Four, staggered | 27 | 31 | 35 | 37 |

Each further flush costs every process a message per shard, and makes the owner's checks smaller. So three are staggered, with 1.75 and 65.
In the simulation at 85% of the cores, the debits' p99 fell from 752, 749 and 752 ms to 679, 676 and 676. Raising the granted share of a tick from 90% to 95% then left it at 677, 677 and 680.

## A flood into one shard

It got 0.56 of the ordinary goodput, with 30% of the cores idle. Each overload cut the destination's credits to a third of what the cores could settle, and they regrew by an eighth per block.
The regrowth overshot, because it counted a credit's work without its payment's. The grant now scales the busiest destination by a target over the total demand.

| Simulated goodput in percent of the cores, three seeds | Ordinary traffic gets | The flood |
|---|---|---|
| Target 90% of the capacity | 90 | 68, 72, 70 |
| The same | 95 | 75, 74, 74 |
| **95%** | 95 | 79, 80, 86 |
| 100% | 95 | 92, 92, 92 |

At 100% nothing keeps the flood from filling its connections' queues, in which [other payments wait](../../bugs/0.7.0/admission-flood-delays-unrelated-payments.md).

## Two faults that the new schedule exposed

- The [uplink limit](../network/uplink-limit.md) could collapse after a failback: 11, 3, 5 and then 0 payments per block. A small batch's wait is mostly fixed costs, so it lowered the measured rate.
  A short wait can now only raise the rate. Letting the limit grow while nothing is sent made it worse: a returning owner overfilled its link, and lost the shard again.
  A collator with two shards also gave each of them the whole link, so one failover caused the next. They now share it.
- One seed's run differed from its repetition in four of eight tries. A shard's inbound loads shared a `FuturesUnordered` and waited on the same `watch` channels. They are now polled in order of height.
