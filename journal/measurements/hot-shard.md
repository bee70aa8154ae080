# The hottest shard, and a slow collator

**Subject:** Why credits fell behind at 5 million payments/s, and what limits a three-core collator

## Problem

At a [quarter of `scale_5m.toml`](five-million.md), the rate of 5 million payments/s had a p99 of 1,575 ms, and blocks named `owner_checks`. The
suspect was the owner's signature check.

On one machine that did not reproduce. A collator took 78,000 payments/s on two pinned cores, stopped for 5 ms in every 20, at a p99 of 1,272 ms. It needed
10 to 12 µs per payment, of which 4 were on its async thread. One shard held 250,000/s on six cores, with one validator, at 1,321 ms. Each is one run of 10 s.

## Method

Five three-core collators and seven three-core validators ran on separate Zen 5 machines, whose tunnels use their cores. Each shard had 780,000 accounts and took 78,000
payments/s, so each core had about its full-size load. Two thirds or more of the payments went to one account, which gave its shard about the credits of the
full size's hottest. **So these p99 are those of the hottest account's payments**, which at full size are 5% of all. A run had 5 s of warm-up and then 12 s.
An owner sent eight copies of each batch, against five in a committee of 23.

A collator there took 13 to 20 µs per payment, and sent 92 to 122 MB/s. The host took up to 0.7 of its cores, differently in each run.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| Over 129,000 credits executed after the tick | That threshold lay between the rehearsal's two rates | The queue takes part of `max_external_work`, as far as the expected externals leave it |
| After one low grant, the inbound budget grew by an eighth per block | A block of 91,000 credits was followed by nine more with a backlog, and the sources refused payments | A backlog of up to one block gets the whole grant |
| An overloaded verifier of ten shards granted one of them a tenth of its capacity for credits | Computed: 3.5 million units, where the hottest shard needs 5.7 | The number of shares is rounded up. Not measured: five shards have one share either way |
| The owner's checks lowered its own grant | They count as 25 units, take longer, and wait at a low priority. Three collators estimated 5.7 to 9.3 million units, of a nominal 16.2; the hottest needs 7.8 | They are no longer metered |
| A three-core collator had one async thread | It was up to 69% busy, while over half a core was idle | It gets two |
| A collator grew to 2.2 GiB in 100 s, with a floor of 1.2 on three cores | One local run | The floor is 800 MiB per core. Not measured |
| A batch that was checked across a finalization searched whole buckets of the outcome window | Computed: over 20 entries each after 90 s, with 64 shards | The search stops at the checked block. Not measured |

With 168,000 credits per block:

| Build | p99 (ms) | Refused | Tick to final: p50, p99 (ms) |
|---|---|---|---|
| e3fd27d | 2,269; 1,902 | 3,733; 0 | 123, 218; 116, 260 |
| Credits before the tick | 2,435 | 9,506 | 90, 149 |
| Also two async threads | 1,701 | 0 | 86, 146 |

In all four, the backlog from the ramp decided p99. After it, single seconds had up to 2,319 and 1,755 ms in the first row, and up to 1,492 and 1,434 in the others.

With 192,000 credits per block, on other machines. Three of the collators, the hottest included, were stopped for 5 ms in every 20:

| Build | p99 (ms) | Remarks |
|---|---|---|
| The first three changes | 2,137 | None refused. Some credits missed a tick |
| Also unmetered checks | 1,507 | `owner_checks` limited 28 blocks |
| Also checks at the builds' priority | 228,950 refused | The host took a further 0.63 cores from a stopped collator |
| Also two async threads | **1,363** | `owner_checks` limited 3 blocks |
| The same with three | 2,533 | The host took a further 0.22 cores from the hottest collator, which saturated. The audit did not finish |
| Two async threads, and checks at their old priority (**kept**) | 2,345 | The same, with 0.24 cores |

Each row is one run, and the host's share varied more than the builds differ. So the table does not prove any single change. I had planned alternated
pairs with e3fd27d, and lost seven runs to start times that were too early or had passed. **A collator that loses a quarter of its time holds p99 only if its host takes
little more**, at least on the hottest shard.

## Other workloads

Alternated, on a shared machine with a load average of 50 to 150:

| Workload | Before | After |
|---|---|---|
| `shard_flood`, 8 cores, 18 s: p99 of unrelated payments, of which none was refused. With checks at the builds' priority | 1,571; 1,738 ms | 1,446; 2,359 ms |
| The same, with the kept changes | 1,722; 1,503 ms | 1,680; 2,403 ms |
| `single_shard --rate 250000`, 12 s: p99 | 2,159; 2,449; 1,353 ms | 1,336; 2,046; 1,303 ms |
| `peak --rate 160000`, 6 cores: thousands settled per second, with metered and unmetered checks | 168; 132; 66; 102; 84 | 123; 98; 71; 84; 100 |

The last row's means are 110 and 95, which this noise cannot separate. `shard_flood` may be worse: two of four new runs exceeded 2.3 s, and no old one did.

## What did not help

| Option | Result |
|---|---|
| Checks at the builds' priority, from a tick's first flush (00ec52b) | No gain above. Under the overload on 6 cores, 114 and 87 thousand/s settled against 123 and 98. It also lets unverified signatures delay builds. Reverted |
| One code generation unit for the signature library, and prefetching mempool entries before accepting | The first made a check of 2,048 about 10% faster in isolation. Both together left a collator at 9.7, 9.7 and 10.5 µs, against 10.2, 9.9 and 10.1. Not kept |
| Checks of 4,096 signatures | About 5% faster than 2,048 in isolation, which is 0.15 µs. Not built |
| Compressing the export | Not built. It is about a third of a collator's bytes, but compressing would cost most of what the tunnel saves (estimated) |
| A key cache of 16 million slots | Not built. It would save a validator of 7.7 million accounts about 1% (computed) |
