# Signature jobs and forgeries

**Subject:** Job sizes, forging owners, and forgeries from clients

**Status:** Current

## Problem

The [new kernel](signature-windows.md) needs jobs of thousands, but a job started at 1,024 waiting payments. One invalid batch made its whole job run in the library, and then again batch by batch.
And 2% of invalid signatures from clients cut the goodput to 0.72.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| A batch waits for a sixteenth of the time until its tick, which also limits its job | One job size | The flushes at 220 and 400 ms are two thirds of a block, and have time. The last batches wait for nothing |
| With [staggered flushes](job-order.md), it waits for a quarter | A sixteenth | Batches no longer arrive together. A job that is full starts at once, so a busy verifier waits no longer |
| Hints in the signed part of the batch's message | In the batch | No hash, log or stored format changes, and a relay cannot slow its group. They cost the network's hash 8 bytes |
| The owner computes hints when it sends the batch | At admission | The library does not expose its roots, and the mempool would hold 32 more bytes per payment. It costs 0.47 µs with AVX-512 and 1.2 with AVX2, in the shard's task |
| An owner is isolated for 10 minutes after an invalid batch | Bisecting each failed job | A unit test has 64 owners, one of which forges in each batch. After the first flush, only that owner's batch is checked twice |
| The kernel finds an owner's forgeries, and the library confirms both sides | Library batches of 16, then single checks | See below |

## On one machine

`peak.toml`, 2aac5fe7 and 7558721b in turn, on a 32-core Zen 3 without AVX-512 that ran nothing else. Jobs were then limited to 8,192, and averaged 3,700 to 4,400.
In the first and third rounds the host took more of the cores' time from both, and 0.6.0 fell behind.

| | 0.6.0 | With the kernel, hints and jobs |
|---|---|---|
| µs per payment in the four verifiers | 45.0; 39.3; 45.3 | 34.3; 32.2; 34.0 |
| The kernel's share of a verifier's samples | 71%; 72%; 73% | 63%; 65%; 64% |
| µs per payment in the collators | 44.7; 38.0; 43.0 | 42.1; 40.3; 42.0 |
| Settled per second | 277,869; 301,553; 285,697 | 302,171; 301,046; 301,870 |
| Tick to certificate, p50 in ms | 345; 118; 329 | 151; 105; 143 |

So the verifiers take 0.76 of the CPU time by the medians, and 0.82 in the quietest pair, where the collators take 6% more. A limit of 16,384 then gained 2% to 8% per signature
in the kernel's benchmark, and 32,768 nothing clear until [buckets were sorted](sorted-buckets.md). The gain of the waiting alone was not measured.

## Forgeries from clients: the target of 0.85 is missed

The same runs had 8 shards and 4 validators on four cores, offered 200,000 payments/s.

| | 0.6.0 | 7558721b |
|---|---|---|
| Goodput, all valid | 63,305; 68,236; 58,061 | 68,599; 78,510; 70,818 |
| Goodput, 2% invalid | 42,620; 51,101; 44,380 | 48,851; 54,849; 54,738 |
| Ratio | 0.67; 0.75; 0.76 | 0.71; 0.70; 0.77 |
| Another connection's p99, all valid, ms | 1,641; 1,635; 1,651 | 1,788; 1,745; 1,837 |
| The same, 2% invalid | 1,729; 1,750; 1,790 | 2,041; 2,015; 1,930 |

With AVX2 the search took 18.4 µs per signature, and the library's batch 17.5. A ratio of 0.85 leaves the search about 8 µs. Each key needs about 70 point additions in a group that is small
enough to locate anything, and with two square roots that is already 8 µs. With AVX-512 the search took 6.5 µs, and the library 6.6; its goodput was not measured.

| Tried or computed | Result |
|---|---|
| A second sum with weights times the index names a group's one forgery, instead of eight single sums | Kept. At 2,048, on a busy Zen 4: 7.7 to 6.8 µs with AVX-512, and 28.8 to 24.9 with AVX2. At 128 it loses 5% to 20% |
| Charging a screened check 2 units instead of 3 | In the runs above, and reverted. It lengthens the forging connection's turns, which I take for the cause of the last row. Not measured again |
| Pippenger's method on groups of 16 to 64; bisection by 16, 4 and 1 | By count, no fewer additions |
| Trusting the kernel for a forging connection's valid signatures | It would meet the target, but drops the owner's independent check for whoever sends one forgery. Not built |

Why the other connection's p99 also rose by 150 ms with valid traffic is not known. The collators' share of the cores rose from 49% to 56%, so the wait for their checks is one suspect.
The other was a mistake in those runs: a job's size followed the slack at its batches' arrival, so a backlog started large jobs of low priority just before the tick. It now follows the slack at the job's start.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Time until the batch's tick | It waits for others | Its job takes batches until it has |
|---|---|---|
| Over 256 ms | A quarter of that time | 32,768 payments |
| Less | A quarter of that time | 128 payments per millisecond, and at least 1,024 |
| None | No time | 1,024 payments |

The size follows the time that is left when the job starts. Fewer payments than that also wait for the running jobs, and before the tick a job starts only on a thread that would be idle. With a backlog, a job takes a thread's
share of it: up to 4,096 in the background, and up to 32,768 once a vote waits. If a job fails, its batches are checked separately. The owner of an invalid batch is
then *isolated* for 10 minutes: its batches share no check and get none from the library, so each costs only its own check. The verifier logs a warning with the collator's index.

`rubicon_signature_checks_total` counts the checked payments, repeated checks included, and `rubicon_signature_jobs_total` the jobs.
