# One machine, earlier releases

**Subject:** The figures of releases 0.1.0 to 0.4.0

These were the manual's figures up to version 0.3.0, and in the last two sections 0.4.0. The soak, the roofline and the other operations have not been measured since.

All servers, the generator and the audit share 32 cores and one disk. Unless stated, there are 4
validators that each re-execute and store everything, and 3 signers per block. Every audit was clean.

| Name | Hardware |
|---|---|
| Zen 5 | Virtual machine: 32 AMD EPYC cores with AVX-512, 125 GiB, a disk of 350-400 MB/s |
| Slower Zen 5 | The same on another host, where a payment takes about 20% more CPU time and new memory arrives at under 1 GiB/s |
| Zen 3 | Virtual machine: 32 AMD EPYC cores with AVX2 only |

## Results

`rubicon bench workloads/...` with nothing else running, one run each unless stated. Latency is from submit to
settled; the p99.9 is that of the last run. CPU is the sum over all server processes. Memory includes [`min_resident_mib`](../../docs/operations/deployment.md#configtoml).

| Workload | Hardware | Payments/s | p99, p99.9 (ms) | CPU per payment | Verifier memory |
|---|---|---|---|---|---|
| `soak.toml --rate 300000 --duration-scale 0.17`: 204 s, version 0.2.0 | Zen 5 | **300,000** | 1,338; 1,389 | 48 µs | 1.2 GiB |
| The same, version 0.3.0 | Slower Zen 5 | 300,000 | 3,755; under 1,500 in every second after the first 16 | 62 µs | |
| `peak.toml`, 2 runs | Slower Zen 5 | 300,000 | 1,388-1,417; 1,457 | 58-61 µs | 1.2 GiB |
| `peak.toml --rate 350000`, version 0.1.0 | Zen 5 | 350,000 | 1,382; 1,434 | 51 µs | 1.3 GiB |
| `standard.toml --duration-scale 0.4`, version 0.2.0 | Zen 5 | 150,000 | 1,301 | 60 µs | |
| `standard.toml`, 2 runs | Slower Zen 5 | 150,000 | 1,307-1,313; 1,346 | 70-73 µs | 1.1 GiB |
| `standard.toml --duration-scale 0.3`, 3 runs | Zen 3 | 150,000 | 1,341-1,349 | 118-122 µs | |
| `standard.toml --duration-scale 0.5 --accounts 50000000`, version 0.1.0 | Zen 5, shared | 150,000 | 1,325; 1,364 | 65 µs | 6.3 GiB |
| `standard_hot.toml`, 2 runs | Slower Zen 5 | 150,000, 44% to one account | 1,300-1,325; 1,364 | 70-77 µs | 1.1 GiB |
| `single_shard.toml`, 2 runs | Slower Zen 5 | 100,000 | 1,304-1,496; 1,694 | 51-57 µs | 0.8 GiB |
| `single_shard_costly.toml`, 2 runs | Slower Zen 5 | 15,000 | 1,304-1,324; 1,358 | 670-740 µs | 0.8 GiB |
| `wide.toml`: 150 validators, 101 signers, 2 runs | Slower Zen 5 | 2,000 | 1,334-1,410; 1,460 | 9.4-11.8 cores in all | 100 MiB |

- The first row is the highest rate that ran past the disk budget. 350,000/s ran for 40 s only.
- The second has a ramp of under 1 s. On the slower host, that left a backlog in about one short run of five, in both versions.
- The high rates need the cores: beside 9 cores of other load, `peak.toml` refused 8%.
- In `wide.toml` the warm-up phase had a p99 of 1.5 to 1.9 s.
- The generator sends to each shard every 10 ms. At `--batch-interval-ms 4`, a payment costs about 10% more.
- A block of 400-round messages with skewed receivers builds in 1,068 ms on one thread, 294 on 4 and 157 on 8
  (`cargo run --release -p rubicon-ledger --example build_benchmark -- threads`).

[The last section](#overload-up-to-version-040) has the hot-account and hostile workloads.

Alternated three times on the Zen 3, the first working commit settled 66,000-90,000/s of `standard.toml` and refused the rest. It took
twice the CPU for `hot_account.toml` and `single_shard.toml`, and a quarter more for `single_shard_costly.toml`. `journal/measurements/baseline.md` lists every run.

The rest of this section was measured with version 0.1.0, apart from the faults.

## Roofline

A payment is verified five times (owner and verifiers), and executed and logged six times (the standby too).

| Resource | Floor per payment | Measured in `peak.toml` | Limit of the Zen 5 |
|---|---|---|---|
| Server CPU | 5 x 3.8 µs of signatures + 6 x 3 µs of execution, hashing and I/O = 37 µs | 51 µs | 490,000/s at the measured cost, with 14 µs for the generator and audit |
| Disk | 6 x 157 bytes of payment | 6 x 190 bytes | 310,000-350,000/s, the lowest limit |
| Network | 5 x 157 bytes, and the slices | About 1.7 KB | Loopback: counted as CPU |
| Latency | 1,200 ms of ticks at p99 | 1,382 ms | |

Builds come in a burst at the tick, so latency rises before the cores are all busy. About 3 cores do not depend
on the rate, which is why a payment costs more at 150,000/s.

| Server CPU in `standard.toml` | µs per payment |
|---|---|
| Signatures: verifiers; owner | 23; 7 |
| Builds: verifiers; owner, standby and export | 7; 6 |
| Collators' async threads: gRPC, admission, answers, network | 14 |
| Verifiers' async threads: network, payment ids, slices | 5 |
| Log writers | 3 |

The signature code is chosen at run time. In batches of 1,024, a signature takes 3.8 µs with AVX-512 IFMA on the
Zen 5, and 12-19 µs with AVX2 on the Zen 3, where scalar code takes 25-43. To measure a processor:
`cargo run --release -p rubicon-types --example signature_cost`.

## From tick to finality

Means from `rubicon_block_phase_seconds` in `standard.toml`, under a profiler. Without it, the median from tick to
final is 65-71 ms, and the p99 about 90.

| Step ends | ms after the tick |
|---|---|
| A verifier has the proposal and its last batch | 33 |
| It has built the block (5 ms; the rest is queueing behind other shards) | 51 |
| It has synced and voted | 58 |
| The owner has the certificate | 64 |
| The master block, which waits for all 64 shards and takes 16 ms, is final at the replicas | 91-95 |

## Soak

`rubicon bench workloads/soak.toml` runs the rated load for 20 minutes, through several snapshot and pruning
cycles. On the Zen 5, beside 4 cores of other load on average, all 180 million payments settled.

| Figure | Value |
|---|---|
| p99, p99.9, maximum | 1,299, 1,333, 1,409 ms; the worst second's p99 was 1,347 |
| Longest block interval | 645 ms |
| Server CPU per payment | 62.5 µs; 59-60 in the last 8 minutes |
| Peak memory | A verifier: 1,135 MiB after 2 minutes, 1,164 after 20. A collator: 198 MiB |
| Disk in all | 23-31 GB from the fifth minute on |

## Faults

Time until the affected shards finalize new payments, on the slower Zen 5.

| Load | Fault | Resumes |
|---|---|---|
| `faults.toml` | A collator killed, paused, cut off or wiped | 1.4-1.8 s after the start |
| | The master leader killed; a validator wiped or rolled back | 0.2-0.4 s after the start |
| | Slices delayed or dropped; validators cut off | 0.2-0.7 s after the end |
| | Every process killed | 3.9 s after the restart |
| Version 0.2.0: 40 s of `peak.toml`, then 20,000/s | Every process killed | 6.0 s after the restart |

## Other operations

On the Zen 5, with the chain of `standard.toml` (64 shards, 5 million accounts) after 20 s of its load and with a
warm page cache.

| Operation | Time |
|---|---|
| `rubicon genesis` | 0.5 s |
| `rubicon host` until ready: new chain; restart of all processes | 0.6 s; 1.4 s |
| From a kill until ready: collator; verifier; verifier with an empty disk | 0.2 s; 0.4 s; 1.0 s |
| `rubicon audit` of 2.9 million payments | 1.7 s |
| `rubicon export` of one shard: 43 blocks, 62 MB of JSON | 1.4 s |
| `rubicon bench` set-up: 5 million accounts; 50 million | 2-3 s; 24 s |
| A read through the gateway during `standard.toml`, p50 and p99: balance; status with its sender | 1.0 and 7.3 ms; 1.0 and 4.5 ms |
| `rubicon devnet` until ready; one `rubicon pay` on it | 0.4 s; 0.9-1.0 s |

## Version 0.4.0

All servers, the generator and the audit share one virtual machine: 32 AMD EPYC cores with AVX2 but no AVX-512, and one
disk. Unless stated, there are 4 validators that each re-execute and store everything. Every audit was clean.

### Results

`rubicon bench workloads/NAME.toml --duration-scale 0.3`, one run each unless stated. The measured phase lasts 9 to 12 s, so
no run crosses a pruning cycle. Latency is from submit to settled. CPU is the sum over all server processes, and memory
includes [`min_resident_mib`](../../docs/operations/deployment.md#configtoml).

| Workload | Payments/s | p99; p99.9 (ms) | Tick to final: p50; p99 (ms) | CPU per payment | Verifier memory |
|---|---|---|---|---|---|
| `standard`, 3 runs | **150,000** | 1,312-1,334; 1,343-1,371 | 65-88; 105-125 | 98-105 µs | 1.3 GiB |
| `standard_hot` | 150,000, 44% to one account | 1,311; 1,347 | 68; 111 | 99 µs | 1.3 GiB |
| `hot_account` | 76,000, 88% to one account | 1,261; 1,275 | 50; 61 | 107 µs | 0.8 GiB |
| `single_shard` | 100,000 | 1,284; 1,301 | 41; 49 | 85 µs | 0.8 GiB |
| `single_shard_costly`, on a machine with AVX-512 | 15,000 | 1,233 | | | |
| `wide`, scale 0.4: 150 validators | 2,000 | 1,287; 1,299 | 79; 96 | 9 cores in all | 106 MiB |
| `wide_area`, scale 0.4: 40 validators, 60 ms apart | 10,000 | 1,505; 1,515 | 296; 307 | 9 cores in all | 121 MiB |

- In `standard`, each verifier takes 13 to 15 µs per payment, and the collators together 45. A full validator receives
  101 bytes per payment, and logs 122.
- With all cores busy with other work, `single_shard_costly` has a p99 of 2.3 s. Admission waits while the owner executes.

These loads exceed the machine:

| Workload | Offered/s | Settled/s | Remarks |
|---|---|---|---|
| `peak` | 300,000 | 276,000 | p99 of 2,523 ms; tick to final of 349 ms at p50, and 940 at p99 |
| `peak`, 2 runs while the host withheld CPU time | 300,000 | 184,000-198,000 | 5-9% refused; 16 and 22 changes of owner |
| `peak_500k` | 500,000 | 229,000 | 46% refused; 4 changes of owner |
| `single_shard --rate 250000` | 250,000 | 186,000 | 22% refused; the cadence holds |

### Faults

Time until the affected shards finalize new payments, in one run of `faults.toml --duration-scale 0.35`. At that scale, faults overlap.

| Fault | Resumes |
|---|---|
| A collator killed, paused, cut off or wiped | 0.8-1.2 s after the start in four cases, and 2.2 s in one |
| The master leader killed; a validator wiped or rolled back | 0.5-0.6 s after the start |
| Slices delayed or dropped | 0.1-0.3 s after the end |
| Every process killed | 2.9 s after the restart |

## Overload up to version 0.4.0

One run each on the slower Zen 5 host, with 4 validators and default limits. Every audit
was clean. Latencies are p99 from submit to settled, in ms. *Others* is the worst of the payments into the hot shard, out
of it and elsewhere, none of which was refused; *quiet* is their p99 without the hot traffic.

| `rubicon bench workloads/...` | Hot traffic | Quiet | Others |
|---|---|---|---|
| `hot_account.toml` | 66,667/s to one account all settle, in 1,302 | 1,286 | 1,306 |
| `hot_account_costly.toml` | Of the same load, 5,600/s are accepted. They take 2.8 s at p50, and the first burst up to 16 s | 1,291 | 1,282 |
| `hot_moving.toml` | Heat moves between costly accounts, and one also sends | 1,231 | 1,265 |
| `heavy_senders.toml` | 40,000/s from one sender, then 255-recipient payouts to new accounts. All settle | 1,220 | 1,255 |
| `hot_forwarder.toml` | 40,000/s through a forwarding account all settle, in 1,256 | 1,222 | 1,256 |
| `hot_forwarder_costly.toml` | Three backlogs forward into one; 5,400/s are accepted | 1,255 | 1,264; 1,398 in the first 12 s |
| `warm_accounts.toml` | 600, then 6,000 accounts overload one shard. Accepted payments into it take 3.1 s once it is throttled, and 6.3 s before | 1,224 | 1,252 outside that shard |
| `many_ranges.toml` | 5,500 accounts reach `max_open_ranges`. Accepted payments take 3.0 s once it is throttled, and the burst 20 s | 1,221 | 1,220 outside that shard |

The throttle takes two ticks to reach the sources, and until then they debit as much of the offered load as the cores can execute.
For `hot_account_costly.toml` 32 cores take it all. On 18, other payments queued behind it, with a p99 of 4.1 s.

With `--server-cores 8` on a host without AVX-512, and `--duration-scale` from 0.25 to 0.4:

| Workload | Result |
|---|---|
| `overload.toml --rate 1000000` | 101,000/s settle, and 103,000/s at the onset. Blocks are at most 766 ms apart |
| `costly_overload.toml`, 3 runs | Of 60,000/s at 400 rounds, 13,200 to 13,800/s settle; of 1,000 payouts/s, 330. Blocks are at most 848 ms apart |
| `greedy_connection.toml --rate 1000000` | A connection with 22,000/s beside the flood has no refusal, and a p99 of 1,830 |
| `shard_flood.toml`, 3 runs | Beside 500,000/s into one shard, 20,000/s on the same connections have a p99 of 2,089 to 3,015. In one run, 0.6% of them were refused |

On the first host, in version 0.3.0, the good payments of `hostile_traffic.toml --rate 120000 --server-cores 8` took 1,285 alone, up to 1,365 beside
as many expired, duplicate or forged ones, and up to 1,918 beside a stream with 2% forgeries.

### A deep backlog

[`deep_backlog range`](../../docs/reference/benchmarking.md) in version 0.2.0, as collator / verifier. Each figure is one run on 8 cores.

| Queued for one account | 30,000 | 3 million |
|---|---|---|
| CPU per block, ms | 94 / 106 | 96 / 104 |
| Kill to ready, ms | 81 / 88 | 89 / 169 |
| Kill to the first block or vote, ms. It falls on a tick | 258 / 241 | 243 / 813 |
| Resident after a restart, MiB | 82 / 116 | 112 / 116 |
| Resident without one, MiB | 86 / 112 | 158 / 204; 102 / 108 with `MIMALLOC_PURGE_DELAY=1000` |

A replica holds only the slices that its next blocks read. The last row is the allocator's peak from filling the queue.

### Port floods

Each row is one run of 10 s with a release build, on 32 cores that other work shared. Memory is the highest
peak of any process. Every ordinary payment settled.

| Flood | Peak MiB | Ordinary p99, ms |
|---|---|---|
| `none` | 104 | 1,245 |
| `unfinished-messages` | 216 | 1,283 |
| `unfinished-bodies --restart-delay-ms 10000` | 283 | 1,389 |
| `unfinished-bodies`, two runs: over 10,000 new connections per second saturate the accepting thread | 409 | 2,852 and 5,087 |
| `idle-connections` | 180 | 1,216 |
| `idle-streams` | 107 | 1,236 |
| `exports` | 111 | 1,235 |
| `empty-payments` | 172 | 1,220 |
| `unfunded` | 117 | 1,373 |
| `block-work`, `block-work-via-gateway`, `block-work-via-http` | 170, 188, 156 | 1,254, 1,257, 1,218 |
| `block-bytes` | 183 | 1,418 |
| `new-accounts --duration-s 50`: credits bounce after 3 million accounts | 1,065 | 1,262 |
