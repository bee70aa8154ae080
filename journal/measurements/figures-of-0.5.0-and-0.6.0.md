# Figures of 0.5.0 and 0.6.0

**Subject:** The manual's performance page before 0.7.0, with committees, floods and catch-up

Every figure on this page is from release 0.5.0 or its earlier builds, except those of the first section and of sections that name their build or link to its journal entry.

## Release 0.6.0 against 0.5.0

Medians and ranges of three alternated full-length runs, on one machine with 32 AMD EPYC cores that needs about twice the CPU time of the one below. Every audit was clean.

| Workload | Figure | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `standard` | p99 (ms) | 1,315 (1,312-1,320) | 1,327 (1,323-1,329) |
| `standard` | Server CPU per payment (µs) | 94 (93-94) | 99 (96-99) |
| `faults` | Settled payments/s | 12,825 (12,786-12,887) | 12,889 (12,888-12,918) |
| `faults` | Server CPU (s) | 1,344 (1,343-1,352) | 1,363 (1,343-1,369) |
| `faults`, three further runs | Resumes after the kill of a collator (ms) | 994 (986-994) | 1,056 (1,054-1,065) |
| The same | Resumes after the restart of every process (ms) | 3,217 (3,194-3,317) | 3,278 (2,937-4,036) |

In both releases, over 1% of the payments of `faults` do not settle, so its p99 is infinite.
Without an indexer, collators write 498 bytes per payment in `standard`, up from 265.

## One machine

All servers, the generator and the audit share one virtual machine: 32 AMD EPYC (Zen 5) cores with AVX-512, and one
disk. Its host withheld up to 12% of the CPU time. Unless stated, there are 4 validators that each re-execute and store everything. Every audit was clean.
Figures marked † are from earlier builds of 0.5.0, on machines of the same type that needed about a third more CPU time per payment.

### Results

`rubicon bench workloads/NAME.toml --duration-scale 0.3`, one run each unless stated. The measured phase lasts 9 to 12 s, except in `soak`.
Every payment settled, and latency is from submit to settled. CPU is the sum over all server processes, and memory
includes [`min_resident_mib`](../../docs/operations/deployment.md#configtoml). From `hot_account` down, low-priority work shared five of the cores.

| Workload | Payments/s | p99; p99.9 (ms) | Tick to final: p50; p99 (ms) | CPU per payment | Verifier memory |
|---|---|---|---|---|---|
| `standard`, 3 runs | 150,000 | 1,253-1,286; 1,274-1,312 | 40-59; 55-84 | 40-45 µs | 1.6 GiB |
| `peak`, 5 runs | **300,000** | 1,286-1,303; 1,308-1,330 | 50-66; 83-99 | 31-33 µs | 1.9 GiB |
| `soak --disk-budget-mib 128`, scale 0.1: 120 s with pruning | 150,000 | 1,257; 1,285 | 41; 62 | 43 µs | 1.7 GiB |
| `standard_hot` | 150,000, 44% to one account | 1,261; 1,287 | 40; 58 | 43 µs | 1.7 GiB |
| `hot_account` | 76,000, 88% to one account | 1,254; 1,273 | 44; 70 | 64 µs | 0.8 GiB |
| `load_step`, scale 0.5: from idle, without a ramp | 300,000 | 1,277; 1,297 | 59; 88 | 32 µs | 1.9 GiB |
| `single_shard` | 100,000 | 1,250; 1,270 | 27; 51 | 27 µs | 0.8 GiB |
| `single_shard_costly` | 15,000 | 1,235; 1,250 | 20; 39 | 627 µs | 0.8 GiB |
| `wide`, scale 0.4: 150 validators | 2,000 | 1,292; 1,313 | 80; 108 | 5.5 cores in all | 125 MiB |
| `wide_area`, scale 0.4: 40 validators, 60 ms apart | 10,000 | 1,510; 1,527 | 301; 321 | 4.9 cores in all | 147 MiB |

- In `peak`, each verifier takes 3.7 to 3.9 µs per payment, and the collators together 16 to 17.
- In `standard`, a full validator receives 101 bytes per payment, and logs 122. At 500,000/s those are 98 and 112.†
- In `hot_account`, the other payments' p99 is at most 1,238 ms without the hot traffic, and 1,256 with it.
- In `hot_account_costly`, 86% of the hot traffic is refused, and the rest takes 3.7 s at p50. No other payment is refused, and their p99 is at most 1,274 ms meanwhile.

[The journal](release-measurements.md) has every other workload, and the comparison with earlier releases.

The [signature code](../../docs/internals/signatures.md) is chosen at run time, and is much faster with AVX-512. To measure a processor:
`cargo run --release -p rubicon-types --example signature_cost`.

### At and beyond the machine's limit

Except for `single_shard`, these use `--audit-signature-interval 16`. The bench takes a further 12 µs per payment, and its own lag counts as latency.

| Workload | Measured | Offered/s | Settled/s | p99 (ms) | Generator lag, p99 (ms) |
|---|---|---|---|---|---|
| `peak_500k` straight after a large run | 16 s | 500,000 | All | 1,374 | 83 |
| The same after a small run, 2 runs† | 16 s | 500,000 | All | 2,089-2,155 | 469-712 |
| `peak_500k` through two pruning cycles; collators have `disk_budget_mib = 96`† | 80 s | 500,000 | All | 1,746 | 172 |
| `peak_700k` | 12 s | 700,000 | 680,000; none refused | 1,623 | 174 |
| The same, 2 runs† | 20 s | 700,000 | 576,000-607,000 | 7,119-8,863 | 5,747-7,672 |
| `single_shard --rate 200000`† | 15 s | 200,000 | All | 1,349 | |
| `single_shard --rate 250000`, 2 runs† | 15 s | 250,000 | All | 2,053-2,295 | 90-169 |
| `peak --rate 40000` on 6 cores, generator included† | 16 s | 40,000 | All | 1,330 | 40 |
| The same with `--rate 160000`† | 16 s | 160,000 | 31,000 | Most are refused | 903 |
| The same with `shards = 4`† | 16 s | 160,000 | 155,000 | 3,267 | 136 |

After a small run, set-up also took longer, probably because the host had taken back the free memory.
64 shards cost about 2 cores at any load, so give a small machine few shards.

### Reads and concurrent payments

| Operation | Result† | Example program |
|---|---|---|
| A proved balance during `standard`, through a gateway; 3 runs of 300 reads | p50 1.9-2.1 ms; p99 12-13 | `measure_api --rate 0` in `rubicon-gateway` |
| A proved status, with its sender | p50 1.9-2.2 ms; p99 10-13 | The same |
| Either, straight from the collator | p50 1.0-1.1 ms; p99 7-12 | The same with `--direct` |
| Verified receipts from an indexer, for random ones of 540,000 old payments; one run, on a Zen 5 machine that other work shared | 8,010/s | `measure_receipts` in `rubicon-indexer` |
| 1,000 concurrent payments of one account through one SDK client, on a devnet; 3 runs | All settle in 0.7-1.9 s | `concurrent_payments` in `rubicon-bench` |
| The same with Python's `send_payments`; with a thread per `send_payment` | 2.3 s; 4.0-4.6 s | |

### Faults

Time until the affected shards finalize new payments, in one run of `faults.toml --duration-scale 0.6`. Of the ordinary payments during the faults, 0.4% were refused as `destination_congested`.

| Fault | Resumes |
|---|---|
| A collator killed, paused, cut off or wiped | 1.0-1.1 s after the start |
| The master leader killed; a validator wiped or rolled back | 0.4 s after the start |
| Slices delayed or dropped; 3 of 7 validators cut off | 0.4-0.5 s after the end |
| Every process killed | 2.1 s after the restart |

### Catch-up and contended cores

`scripts/measure_stress.py CASE`. A *spinner* is a busy loop at the default priority, and the *worst second* is the highest p99 of any second.

| Case | Load | Runs | Result† |
|---|---|---|---|
| `catch-up` | 3 of 10 validators return after 48 s, at 200,000/s | 5 | None refused; worst second 1,351, 1,476, 1,580 and 1,829 ms, and 2,567 beside a build. They vote on every shard from 3 s after their return |
| `starved-verifiers` | 32 spinners on the verifiers' 4 cores for 5 s, at 70,000/s | 3 | No change of owner; 0, 771 and 14,462 refused; longest finality gap 1.6-1.9 s; worst second 3.2-4.6 s |
| `shared-cores` | 8 spinners on the servers' 8 cores, at 80,000/s | 3 | None refused; worst second 1,627-1,672 ms |
| `shard-flood` | 500,000/s into one shard on 8 cores, beside 20,000/s on the same connections | 2 | 0 and 2.4% of the unrelated payments refused; the others have a p99 of 3.3-3.8 s |
| `restart` | Every process killed at 12,000/s: 8 shards and 7 validators on 4 cores, beside 4 spinners | 3 | Resumes 2.2-4.1 s after the restart |

In two runs of `catch_up.toml` on the build of [Results](#results), none was refused, and the worst seconds were 1,829 and 2,567 ms.

### Floods

These run on 7 validators and 16 shards, at 50,000 payments/s.†

| Flood | Ordinary p99 | Largest process | Remarks |
|---|---|---|---|
| [`peer_floods`](../../docs/internals/network.md#measuring-floods): 50 MB/s of 20 kinds of message with a validator's key, and 14 with a collator's; 6 s each | 1,229-1,250 ms; 1,229-1,240 without a flood | 496 MiB | No other shard missed a tick. Requests for old blocks or slices take up to 12 idle cores, at the lowest priority |
| [`floods every-method`](../decisions/api/port-limits.md#floods) `--shards 16 --validators 7 --payments-per-s 50000`: 64 worst-case requests of every API method; 2 runs of 12 s | 1,318-1,326 ms | 1,496-1,550 MiB | Every ordinary payment settled |

Ten other `floods`, from `unfinished-messages` to `new-accounts`, ran for 10 s each with that program's default chain, on a Zen 5 machine that other work shared.
Every ordinary payment settled, with a p99 of 1,214 to 1,284 ms, and no process exceeded 585 MiB.

### Memory settings

A process keeps freed memory, so its resident size stays at its peak; `MIMALLOC_PURGE_DELAY=1000` returns it.

## Separate machines

These are virtual machines on AMD EPYC (Zen 5), 2-3 ms apart, with an MTU of 60,000 unless stated. Their traffic passes through tunnels that run on their own cores.
The CPU columns leave that out, and the core counts do not. **Two clusters of the same type can differ in speed by a third or more.**
Each row is one run with default settings, proved results and, unless stated, a clean audit, which verified one signature in 16. A chain comes from `rubicon genesis --workload` and
`rubicon host`; the load from `rubicon bench --api URL --part I/N` and `rubicon bench-merge` ([benchmarking](../../docs/reference/benchmarking.md)).
The traffic is that of `rated_750k.toml`, at the stated rates.

### Every validator re-executes every block

There are 150 validators on 4 cores each and 64 collators on 2, so 728 server cores, and 101 signers per block.

| Offered/s | Length | Settled/s | p99 (ms) | Block interval: mean, max (ms) | Cores per validator; per collator |
|---|---|---|---|---|---|
| **450,000** | 110 s | All | **1,463** | 600, 728 | 2.18; 0.19 |
| 500,000, directly afterwards | 40 s | All | 1,556 | 600, 687 | 2.37; 0.21 |
| 500,000, as the machines' first load | 12 s | 290,000; 0.3% refused | 9,103 | 687, 2,068 | 2.17; 0.22 |
| 750,000 | 12 s | 547,000; the rest refused | 6,419 of the settled | 602, 716 | 2.51; 0.23 |
| 800,000, with 15 validators on half of their cores | 70 s | 514,000; 459,000 in the worst 10 s | 4,139 of the settled | 600, 901 | 2.38; 0.23 |
| 150,000 | 12 s | All | 1,307 | 594, 613 | 1.00; 0.12 |

The worst second of the first row had a p99 of 1,557 ms. A validator used 2.7 GiB of memory, and pruned its log from about the 50th second. At saturation
it receives 56 MB/s and sends 51, and its machine is over 80% busy. Latency was normal 2 s after the overload ended.
With 16 such validators, `rated_triple.toml` held 450,000/s for its full 180 s, at a p99 of 1,401 ms.
On the 150 validators' machines, version 0.4.0 did not hold 450,000/s. [The journal](five-times-the-rated-load.md) has that comparison, the builds, and the likely cause of the third row.

| Fault | Rate | Worst p99 of a second | Remarks |
|---|---|---|---|
| 15 validators are cut off silently for 45 s | 480,000/s | 2.0 s, and usually 1.55 s | None refused |
| They return, and 5 others restart with empty disks | 480,000/s | 2.6 s, and over 2 s for 4 s after the return and three times later | None refused. 19 of them vote on every shard within 21 s, and one within 50 s |
| 49 validators lose power for 11 s | 150,000/s | 1.9 s, and 2.6 s as they return | None refused |
| Every server loses power, and restarts | 150,000/s | 17.9 s; normal about 13 s after the restart | The longest finality gap is 13 s. Of the clients' backlog, 50,534 payments are refused as `overloaded` and 89,800 as `destination_congested` |

### Three sites

Nine three-core validators and 64 collators were spread evenly over three sites, 80, 120 and 180 ms apart, with an MTU of 1,500 and 1 million accounts.
At 150,000 payments/s for 25 s, none was refused, p99 was 2,555 ms, and the longest block interval 663 ms. The clients had no added delay.

### With gateways, an archiver and indexers

Ten four-core validators took 450,000 payments/s for 54 s through four gateways, with one archiver and four indexers on machines of their own.
None was refused, p99 was 1,376 ms, and the history was current at the end.

| Role | Each validator | All collators | All gateways | Archiver | All indexers |
|---|---|---|---|---|---|
| Cores | 2.1 | 10.7 | 1.6 | 1.1 | 6.5 |

### Committees of 23

![Settled payments per second against server cores](scaling.svg)

These are a half and a quarter of `scale_5m.toml`: shards, validators and accounts shrink together, so each machine has its full-size load. **The full size has not been run.**
Validators have six cores, and collators three; the hottest shard's two have four. A block has 16 signers. A further 10% or 20% of the payments go to one account, which then has its full-size rate.

| Shards; validators | Server cores | Offered/s | At full size | Length | p99 (ms) | Remarks |
|---|---|---|---|---|---|---|
| 32; 75 | 548 | **2,000,000** | 4 million | 120 s | **1,478** | None refused. Blocks were 600 ms apart, and at most 685 |
| 16; 37 | 272 | 1,000,000 | 4 million | 15 s | 1,436 | One ordinary shard's collator is stopped for 5 ms in every 20. None refused |
| 16; 37 | 272 | 1,000,000 | 4 million | 60 s | 2,205 | A collator's machine is destroyed, and two validators lose power for 13 s. None refused; the worst second had 3.1 s |
| 16; 37 | 272 | 1,250,000 | 5 million | 120 s | 3,033 | 0.2% refused. **The audit failed**, because the hottest shard's export fell behind its pruning |

In the first row, the median validator's machine was 65% busy and sent 76 MB/s, and the median collator's was 54% busy. In the last, most blocks that reached a limit
reached `owner_checks`: the collator had not checked the waiting payments' signatures by the tick.

The first row is 3,650 payments/s per server core. NEAR has published about 1 million transfers/s at 893 per core, with 2.1 s blocks and two producers per shard
(`near/one-million-tps`).
