# Site collectors

## Problem

Across five regions, a block took seven wide-area hops from its owner to finality, five of them to or from one leader. In the simulation, with the round trips of
`workloads/world.toml`, that was 659 ms at the median. Over 600 ms, every credit misses a block, so payment p99 was 2.57 s.

## Options

| Option | Verdict |
|---|---|
| Every validator sends its votes to all | Modelled within 12 ms of collectors, for about 600 messages per validator and block. Not built |
| Each voter chooses the collectors from its own suspicions | Voters that disagree leave a collector without a quorum. Not built |
| **The proposal names one collector per site** | All voters agree, a collector knows its job, and the recovery rule below stays exact |

## The recovery rule

A validator without its disk may nullify the highest view if that had no notarization, and the leader's word used to suffice. With collectors, the leader can deny a
notarization that another validator holds. The model check finds the resulting double vote (`Bug::IgnoresCollectors`).

If every leader reported its proposal as a vote, four validators in one site would stall whenever one is down and another is wiped, which they survive today. So only a leader
that has named collectors does, and it names none while no quorum is reachable. Honest validators send notarize votes to no unnamed collector, so the rule holds even if their site labels differ.

## Other changes

- A suspected leader was awaited for 30 ms plus eight round trips: up to 1.8 s for each dead leader's term. It is now 30 ms.
- Validators resent their tick votes only after the new leader's first block was final, and collators saw no nullification. Both now follow the certificate.
- The leader counted any block dated after a tick as that tick's. A block for the previous tick's stragglers then made it propose the next tick's first shard alone, and the rest
  had to wait for a whole round of votes.
- A replica counted as synced only at a moment without any lag. At a round trip of 450 ms, new blocks could always become final during its last fetch.

## Measurements

`finality_times` with 20 validators and 10 shards. The payment latencies are derived from the blocks' times, for evenly spread payments. Times are in ms.

| World, healthy | Tick to final, p50 / p99 | Payment p99 |
|---|---|---|
| 0.6.0 | 659 / 827 | 2,568 |
| Site collectors | 480 / 545 | 2,230 |

Payment p99 stays a tick too high, because finality plus the loading of slices still exceeds the tick for distant owners.
