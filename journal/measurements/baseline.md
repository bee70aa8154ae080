# Baseline

**Subject:** The first working commit, against a later one

The baseline is b7aedc4, the first commit that passed `smoke.toml` with a clean audit. The comparison is
17a0018 (the Zen 5 binary lacked its latest changes to slice retention). Runs alternated, and every audit was clean. The baseline's generator sends every 4 ms and the
later one every 10 ms; at 4 ms the later commit took 66.9 µs on Zen 5, with a p99 of 1,300 ms.

## Zen 5, shared

`rubicon bench workloads/standard.toml --duration-scale 0.5`. *Other load* is the cores that unrelated
jobs used. It was higher in every baseline run, so this table overstates the gain: in quieter moments,
commits close to the baseline took 68-70 µs with a p99 of about 1,315 ms.

| Commit | Other load | Settled/s | p99, ms | Tick to final p50, ms | Server µs per payment | Verifier MiB |
|---|---|---|---|---|---|---|
| Baseline | 17.0 | 86,380 | Infinite (refusals) | 528 | 127.3 | 1,995 |
| Later | 4.0 | 148,528 | 1,301 | 65 | 64.5 | 1,074 |
| Baseline | 6.0 | 135,122 | 4,567 | 108 | 85.9 | 1,593 |
| Later | 3.6 | 148,573 | 1,311 | 71 | 64.4 | 1,088 |
| Baseline | 8.3 | 152,805 | 1,406 | 145 | 81.5 | 1,321 |
| Later | 5.6 | 148,660 | 1,309 | 69 | 64.3 | 1,074 |

## Zen 3, no AVX-512, nothing else running

`rubicon bench workloads/standard.toml --duration-scale 0.4`.

| Commit | Settled/s | p99, ms | Tick to final p50, ms | Server µs per payment | Verifier MiB |
|---|---|---|---|---|---|
| Baseline | 59,622 | Infinite | 1,893 | 475 | 2,094 |
| Later | 152,105 | 1,338 | 97 | 115 | 1,067 |
| Baseline | 109,458 | Infinite | 1,248 | 248 | 2,080 |
| Later | 152,126 | 1,336 | 98 | 115 | 1,063 |
| Baseline | 71,509 | Infinite | 1,490 | 390 | 2,544 |
| Later | 152,056 | 1,337 | 96 | 116 | 1,069 |

The [AVX2 verifier](../decisions/signatures/avx2-signatures.md) alone had given a p99 of 2.2-2.3 s and 150-153 µs. Those runs
waited about 80 s for the host's CPUs, against under 1 s here, so the remaining gain cannot all be
credited to the [batches](../decisions/signatures/signature-batches.md), [allocator](../decisions/runtime/allocator.md) and
[priorities](../decisions/runtime/thread-priorities.md).

## The highest rate

`peak.toml` at 17a0018 on the Zen 5, every run:

| Offered | Steady phase, s | Other load | Settled/s | p99, ms |
|---|---|---|---|---|
| 300,000 | 24 | 9.1 | 258,976 | Infinite |
| 300,000 | 28 | 6.5 | 302,027 | 1,401 |
| 350,000 | 24 | 5.0 | 293,042 | 4,951 |
| 350,000 | 40 | 0 | 351,644 | 1,382 |
| 400,000 | 24 | 6.1 | 314,358 | Infinite |
| 400,000 | 24 | 0.1 | All | 4,759; under 1,500 in the last 10 s |

At 400,000/s the ramp left a backlog that took 15 s to clear.

## Not built

I expected the disk to bind at `peak.toml`. It took 350,000/s, about 370 MB/s, for a minute, which is
its nominal limit and above the target. So two savings stayed on paper: a compact stored form of batches (about 20 of 190
bytes) and a standby that logs no externals (one of six copies). The second would also make a new owner
depend on its peers for old blocks. On a slower disk they are the next step.

The profile at the rated load is flat: outside the signatures, no function of the servers exceeds 2 µs per
payment. Slice copies in the request server did not appear in it.

## Against 7b01958

Alternated three times on an idle 32-core machine without AVX-512. Every audit was clean.

| Workload, `--duration-scale` | | b7aedc4 | 7b01958 |
|---|---|---|---|
| `standard.toml`, 0.4 | Settled/s | 28,385; 34,649; 110,052, with refusals | All |
| | p99, ms | Infinite | 1,348; 1,358; 1,346 |
| | Server µs per payment | 1,008; 841; 239 | 119; 129; 119 |
| `hot_account.toml`, 0.25 | Hot p99, ms | 1,386; 1,397; 1,412 | 1,282; 1,282; 1,278 |
| | Server µs per payment | 294; 300; 306 | 144; 147; 144 |
| `single_shard.toml`, 0.4 | p99, ms | 1,348; 1,362; 1,356 | 1,321; 1,322; 1,316 |
| | Server µs per payment | 206; 210; 213 | 99; 100; 96 |
| `overload.toml`, 0.7, 500,000/s on 8 cores | Settled/s | 40,609; 23,783; 41,343 | 97,524; 99,474; 99,596 |
| | Longest interval, onset included, ms | 3,918; 4,104; 2,959 | 760; 793; 776 |

## Against 0ad7b8a

The same method. Every audit was clean.

| Workload, `--duration-scale` | | b7aedc4 | 0ad7b8a |
|---|---|---|---|
| `standard.toml`, 0.3 | Settled/s | 77,049; 90,499; 65,509 | All |
| | p99, ms | Infinite | 1,347; 1,349; 1,341 |
| | Server µs per payment | 370; 302; 431 | 119; 122; 118 |
| `hot_account.toml`, 0.25 | Hot p99, ms | 1,380; 1,374; 1,372 | 1,277; 1,280; 1,278 |
| | Server µs per payment | 287; 277; 275 | 141; 142; 140 |
| `single_shard.toml`, 0.3 | p99, ms | 1,353; 1,345; 1,335 | 1,322; 1,319; 1,314 |
| | Server µs per payment | 199; 196; 189 | 91; 91; 87 |
| `single_shard_costly.toml`, 0.3 | p99, ms | 1,418; 1,419; 1,417 | 1,272; 1,277; 1,266 |
| | Server µs per payment | 659; 645; 621 | 509; 508; 505 |

The shared workloads ran twice on the slower Zen 5, at a31d59e and 45 minutes later at 0ad7b8a. The code between them does not touch
their path, yet the second runs took 4 to 25% more CPU, and `single_shard.toml` went from 1,304 to 1,496 ms. I take that for the host's variation.

### A suspected regression at a sudden 300,000/s

`soak.toml --rate 300000 --duration-scale 0.17` had a p99 of 3,755 ms, against 1,338 earlier on the faster host. All of it came from the first
16 s, and I suspected the new execution limits. Short runs of the same start, in mixed order, p99 in ms:

| 006c0a8 | 0ad7b8a |
|---|---|
| 1,368; 1,381; 1,438; 1,377; 1,369; 6,567; 1,397; 3,159 | 5,131; 1,376; 1,627; 1,404; 1,390; 1,401; 1,397; 1,642 |

Both builds fail at times, and those runs used 2 to 5 more cores. That points to the host's slow page supply, though I did not profile it.
A bad run of `hostile_traffic.toml` (1,918 ms beside 2% forged) did not recur either: 1,424 and 1,402 for 006c0a8, alternated with 1,419 and 1,386.
