# Time table

**Subject:** How servers and the bench find the slow step of a tick

**Status:** Current

## Problem

The first table of where a tick's time goes needed a sampler on each machine, and a script that guessed each sample's tick from the differences of cumulative histograms.
A benchmark's user, and an operator, had neither.

## Options

| Option | Verdict |
|---|---|
| The bench scrapes `/metrics` once per tick | Every scrape renders all series and measures the data directory, on the machines under test. A step that ends in a later tick is mixed with that tick's |
| A call in the shard and consensus machines for each step | They are pure, and every new step would need a second call |
| **A layer of the metrics recorder files each sample of the two step histograms under its tick** | Chosen. The tick is the chain clock minus the sample. A new step appears in the table by itself |

A process keeps 100 ticks, and the bench reads them every five ticks, so that its CPU figures cover whole ticks. Compute time is the process's total minus
the async and disk threads, since the time of a thread that has ended is only in the total.

A tick is slow relative to the last minute's median. A fixed limit would call every tick slow across regions, or none in one site. So a lasting slowdown stops counting after
half a minute; the histograms show that.

**Wrong guess:** the limit of finality as a mean over every owner and every observer. That gives 268 ms for `workloads/world_full.toml`. A client hears from the owner, which gives 255 ms.

## First results

`workloads/world.toml`, scaled down to 15 shards, 20 validators and 3,000 payments/s, once each, on a machine whose 32 cores were busy with other work.

| p99 in ms | `steady` | `site_failure` | `site_down` | `site_return` | `after` |
|---|---|---|---|---|---|
| Release 0.6.0's protocol, with standbys in other sites (7a04acf4) | 2,559 | 4,555 | 5,331 | 2,867 | 2,499 |
| With vote collectors and [relay groups](../network/relays-and-sites.md) | 2,025 | 3,613 | 2,535 | 2,483 | 2,379 |
| Limit | 1,477 | 1,559 | 1,559 | 1,477 | 1,477 |

In the second run's `steady`, half of the verifiers had voted after 88 ms, had the master proposal after 329, its notarization after 423, and finality after 520. They waited for 83% of that time.
