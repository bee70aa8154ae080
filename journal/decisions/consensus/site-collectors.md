# Site collectors

**Subject:** Assembling certificates in every site

**Status:** Current. [Who leads, and for how long](leader-schedule.md) has since added the reports of lateness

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

Cells are tick to final p50 / p99, and payment p99. Each is one run of one seed; a lost site is paused, and its rows give the range over the five sites.

| Run | 0.6.0 | Site collectors alone | Also [anchored timeouts](anchored-timeouts.md), [an early `master_ref`](early-master-ref.md) and relays by site |
|---|---|---|---|
| World | 659 / 827; 2,568 | 480 / 545; 2,230 | 476 / 542; **1,699** |
| Continent | 186 / 233; 1,399 | Not run at this size | 138 / 160; 1,343 |
| One site | 29 / 32; 1,230 | 29 / 31; 1,229, with 10 validators | 30 / 32; 1,230 |

| Payment p99 | World: 0.6.0 | World: all changes | Continent: 0.6.0 | Continent: all changes |
|---|---|---|---|---|
| The first 13 s without a site | 2,399 to 6,707 | 2,375 to 3,269 | 1,425 to 2,232 | 1,345 to 1,369 |
| The next 120 s (world) or 60 s | 3,026 to 4,533 | 1,712 to 1,846 | 1,394 to 1,439 | 1,345 to 1,370 |
| The 25 s after its return | 2,347 to 2,574 | 1,670 to 1,718 | 1,377 to 1,395 | 1,336 to 1,343 |
| The longest gap | 6,743 | 2,161 | 2,428 | 1,532 |

Collectors alone leave the world's p99 a tick too high, because finality plus the loading of slices still exceeds the tick for distant owners. Without Virginia and with 10 validators they gave 588 / 669; 2,429.
The suspected leader's timeout and the keepalive were not measured apart from them. A simulated site of 20 validators took 42.4 s of CPU time before and 40.7 s after, on a shared machine, so the keepalive's cost is below that noise.

## What is left

These blocks are nearly empty. Without Virginia, a leader in Tokyo or São Paulo needs five hops of 130 ms, and real blocks add their execution to that. Such a leader is too close to the median to resign.
Preferring central leaders needs signed reports of lateness, and beside a lost fifth it may exclude only 13% more of the validators.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

A proposal names one *collector* in each site other than the leader's: its first unsuspected upcoming leader, for up to seven sites. A collector assembles the view's
certificates as the leader does, and passes them on within its site. Steps 4 and 6 then cross no wide-area link, so a block is final after five such hops from its
owner instead of seven. A faulty collector costs its site only the wait for the leader's copy.

With several sites, tick votes, headers and readiness statements always go to the leader's successor (from a collator, to two) and to each site's first upcoming leader too. Whoever leads after
the loss of a whole site then already holds them. Site labels decide only routing, so processes need not agree on them.

```sh
cargo run --release -p rubicon-simulation --example finality_times -- world --lost-sites 0,1,2,3,4
```

This prints the times from tick to finality in the simulation, and the payment latencies that follow from them.
