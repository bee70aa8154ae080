# The order of a verifier's jobs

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

## Two faults that the new schedule exposed

- The [uplink limit](uplink-limit.md) could collapse after a failback: 11, 3, 5 and then 0 payments per block. A small batch's wait is mostly fixed costs, so it lowered the measured rate.
  A short wait can now only raise the rate. Letting the limit grow while nothing is sent made it worse: a returning owner overfilled its link, and lost the shard again.
  A collator with two shards also gave each of them the whole link, so one failover caused the next. They now share it.
- One seed's run differed from its repetition in four of eight tries. A shard's inbound loads shared a `FuturesUnordered` and waited on the same `watch` channels. They are now polled in order of height.
