# One machine: 0.7.0 against 0.6.0

**Subject:** CPU per payment, latency and memory in five workloads, on a processor without AVX-512

Both CPU targets for `peak` are missed on this machine. At 300,000 payments per second, the p99 is 1.36 s with 0.7.0, against 2.0 to 3.5 s with 0.6.0.

| Target for `peak` | Ratio of the medians | Each pair of runs | Verdict |
|---|---|---|---|
| Verifiers' CPU per payment: at most 0.5 of 0.6.0's | 0.55 | 0.55, 0.54, 0.55 | Missed |
| Collators' CPU per payment: at most 0.8 | 0.83 | 0.83, 0.83, 0.86 | Missed |

## Method

0.6.0 is 2aac5fe7, and 0.7.0 is 8ff1867d. The virtual machine has 32 cores and 128 GiB, and runs nothing else; its host has other tenants.
Its processor is an AMD EPYC of family 25, model 1 (Zen 3), **without `avx512ifma`**, so these figures say nothing about the AVX-512 kernel.

The versions alternated for three rounds, 0.6.0 first, with no warm-up round. In each round a version ran the five workloads in this order, with its own generator and audit, and the same workload files:

```sh
cargo build --release --locked -p rubicon
target/release/rubicon bench NAME.toml --duration-scale SCALE --report NAME.json
```

| Workload | Shards | Accounts | Validators | Scale | Measured phase | Offered per second |
|---|---|---|---|---|---|---|
| `peak` | 64 | 5,000,000 | 4 | 1 | `steady`, 40 s | 300,000 |
| `standard` | 64 | 5,000,000 | 4 | 0.4 | `steady`, 16 s | 150,000 |
| `hot_account` | 64 | 1,000,000 | 4 | 0.3 | `hot`, 12 s | 75,667 |
| `single_shard` | 1 | 1,000,000 | 4 | 0.4 | `steady`, 12 s | 100,000 |
| `wide` | 4 | 100,000 | 150 | 0.3 | `steady`, 9 s | 2,000 |

CPU per payment is the phase's `cpu_s_by_role`, which sums all processes of a role, divided by the payments that settled in the phase. Memory is `roles.verifier.peak_rss_bytes`, over the whole run.

## Results

All 30 runs exited with 0. Every good payment of every phase settled, and the audit found no violation. Each cell is the median and the range of three runs; a ratio is 0.7.0's median over 0.6.0's.

| Workload | Version | Settled per second | p99, ms | Verifiers, µs | Collators, µs | Generator, µs | A verifier's peak RSS, MiB |
|---|---|---|---|---|---|---|---|
| `peak` | 0.6.0 | 300,793 (298,232-300,993) | 2,865 (2,049-3,455) | 42.6 (42.4-43.8) | 41.9 (40.3-42.0) | 20.2 (19.8-20.6) | 2,171 (2,135-2,171) |
| `peak` | 0.7.0 | 301,449 (301,281-301,449) | 1,359 (1,359-1,370) | 23.4 (23.2-23.6) | 34.8 (34.7-34.9) | 18.5 (18.4-18.6) | 1,744 (1,682-1,760) |
| | Ratio | | 0.47 | 0.55 | 0.83 | 0.91 | 0.80 |
| `standard` | 0.6.0 | 146,485 (146,454-152,145) | 1,316 (1,307-1,317) | 46.9 (45.7-48.2) | 47.7 (47.0-48.9) | 21.1 (20.4-22.1) | 1,678 (1,672-1,685) |
| `standard` | 0.7.0 | 152,138 (152,137-152,234) | 1,287 (1,281-1,292) | 33.3 (30.6-33.4) | 43.7 (41.3-43.8) | 19.9 (18.8-20.1) | 1,270 (1,266-1,294) |
| | Ratio | | 0.98 | 0.71 | 0.91 | 0.94 | 0.76 |
| `hot_account` | 0.6.0 | 69,406 (69,197-69,420) | 1,267 (1,266-1,268) | 50.2 (49.4-51.2) | 60.5 (59.3-60.9) | 21.7 (20.6-21.8) | 848 (848-849) |
| `hot_account` | 0.7.0 | 69,410 (69,404-69,410) | 1,254 (1,251-1,255) | 34.8 (32.1-34.9) | 57.5 (54.0-57.8) | 20.8 (19.3-21.2) | 842 (842-844) |
| | Ratio | | 0.99 | 0.69 | 0.95 | 0.96 | 0.99 |
| `single_shard` | 0.6.0 | 100,129 (100,042-100,144) | 1,274 (1,272-1,277) | 36.9 (36.2-38.5) | 29.7 (29.2-30.9) | 14.0 (13.8-14.8) | 834 (832-836) |
| `single_shard` | 0.7.0 | 100,012 (99,996-100,020) | 1,269 (1,263-1,270) | 20.6 (18.6-21.1) | 28.7 (26.1-29.4) | 13.3 (12.0-13.6) | 861 (861-861) |
| | Ratio | | 1.00 | 0.56 | 0.97 | 0.95 | 1.03 |
| `wide` | 0.6.0 | 2,008 (2,008-2,009) | 1,302 (1,300-1,316) | 4,414 (4,407-4,661) | 120.6 (117.3-127.8) | 48.7 (46.5-52.6) | 117 (116-118) |
| `wide` | 0.7.0 | 2,007 (2,007-2,013) | 1,300 (1,294-1,307) | 4,437 (4,197-4,666) | 127.9 (118.1-134.0) | 83.6 (69.5-91.4) | 117 (117-119) |
| | Ratio | | 1.00 | 1.01 | 1.06 | 1.72 | 1.00 |

## What is worse or unchanged

- In `wide`, the generator uses 1.7 times the CPU, and the ranges do not overlap. The cause was not investigated.
- In `wide`, the servers gain nothing. Their medians are slightly higher, and the ranges overlap.
- In `single_shard`, a verifier's peak RSS is 27 MiB higher. The collators' ranges overlap.

## Limits

- In `peak`, 0.6.0 is near saturation: its servers and generator use about 31 of the 32 cores, against 23 for 0.7.0. The generator's lag at p99 was 143 to 195 ms, against 71 to 72.
  So the two versions' CPU is compared at different utilizations.
- A short phase's rate depends on which ticks fall inside it. In `standard`, that probably explains 146,000 against 152,000 per second, and it can move CPU per payment by the same 4%.
  `hot_account` steps up from 9,000 per second, so about one second of its payments settles after the phase.
- The virtual CPUs waited for the host for 6.0, 14.6 and 5.9 s in 0.6.0's rounds, which used 2,640, 2,581 and 2,524 CPU seconds.
  In 0.7.0's they waited for 41.3, 12.3 and 3.9 s, and used 2,052, 2,033 and 1,968. Its third round was the cheapest in every workload. No run was discarded.
