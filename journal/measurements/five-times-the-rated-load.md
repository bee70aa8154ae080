# Five times the rated load

**Subject:** The missed target of 750,000 payments/s, and a master chain that stayed late

The target was 750,000 payments/s on 150 four-core validators. It was missed: 450,000/s holds, and these validators saturate at about 540,000.
[The page of 0.5.0](figures-of-0.5.0-and-0.6.0.md#separate-machines) has the final rows, which are of 87cfe2d. All runs are on Zen 5 and single unless stated, because
a minute of the full cluster costs 13 core-hours.

## Against 0.4.0

The headline figure is the same as that of 0.4.0, which was measured on faster machines. So 0.4.0 ran on this cluster too, directly after the headline run.

| Offered/s | 87cfe2d | 0.4.0 |
|---|---|---|
| 450,000 | All settle; p99 1,463 ms | About 410,000/s settle; p99 over 4.5 s |
| 500,000 | All settle; p99 1,556 ms | About 330,000/s settle |

The figures of 0.4.0 are scaled from two of the eight generators' logs, since my timeout ended six of them before their audits finished.
The headline run was the machines' second load, and 0.4.0 their third.

## Earlier builds

| Validators | Load | Result |
|---|---|---|
| 10, at 7cc7a31 | 450,000, 550,000, 650,000 and 750,000/s | p99 1,347, 1,528 and 2,215 ms; 668,000/s settle |
| 10 | 550,000/s, two phases | 2,024 and 1,373 ms with 24 verifier cores; 0.4.0 had 2,583 and 1,737 ms with 26 |
| 10, one on half of its cores | 750,000/s for 84 s | 596,000/s without decay; idle within 5 s |
| 10 | The warm-up to 450,000/s | 1,910 ms; 1,366 once processes dialed, touched memory and filled the key cache before reporting ready |
| 150, on another cluster | 550,000 and 600,000/s, 10 s each | 1,575 and 2,337 ms; at most 615,000/s settle; a stall of 3.7 s at 700,000/s |
| 10, at 87cfe2d | 480,000/s; two return after 45 s and one restarts empty | Worst second 2,693 ms; 11,868 refused; all three vote within 7 s |

That other cluster's remaining runs never started: my script gave the chain less time to start than it needed. It cost 282 core-hours.

## Profile

A validator's machine was 81% busy at 550,000/s: 32% in background signature checks, 23% in builds and the last checks, 12% in the async threads, 5% in
the tunnel and 4% in the log. That is 5.9 µs per payment, and 750,000/s needs 4.3. [CPU per payment](cpu-per-payment.md) lists what was tried.
None of the remaining options is estimated at over 7%.

| Mean ms after the tick, over 66 validators | 150,000/s | 480,000/s, 15 validators away | Saturated |
|---|---|---|---|
| Tick vote sent | 49 | 175 | 243 |
| Master proposal received | 59 | 229 | 340 |
| Final | 92 | 336 | 391 |

The generators' clocks were some 80 ms behind, so their figures for tick to final are too low. Latencies use one clock.

## A master chain that is late stays late

At 500,000/s, one late master block was followed by 25 s in which finality took 1.5 to 3.5 s. A quorum still stored most blocks within 450 ms, and the
machines were less busy than before. Terms were nullified every few seconds. The episodes had a pattern: one master block took 6 or 7 of a tick's shards, and
a block over a second later the other 57.

Once a block is a tick late, the next tick's votes replace its own, so the leader needs its standalone certificate. Owners send those at the tick. The leader
verified them in the queue that has just received 64 builds, one batch at a time. The first few waited for that queue once and the rest twice, and by then the
next tick was late too. The leader now verifies them in the consensus pool.

Ten two-core validators with BLS votes were offered 330,000/s for 32 s, and four were paused three times for 0.5 s. Three alternated pairs:

| | 87cfe2d | With the change, and the commits between |
|---|---|---|
| Longest tick to final, ms | 1,410; 1,565; 2,877 | 1,668; 1,283; 1,292 |
| Most consecutive seconds with one above 1 s | 2; 3; 8 | 3; 1; 3 |
| Settled/s | 236,000; 241,000; 214,000 | 232,000; 240,000; 230,000 |

So one old run had such an episode and no new one did, and otherwise they tie. That is weak evidence, and the change has not run on 150 validators.
Each validator also forwards every overdue certificate to the leader, about 7 MB per tick at that size (computed). I left that at first, since the inclusion duty depends on it;
it is now [bounded](five-million.md#what-kept-the-leaders-late).

At efb1e97, `rated_triple.toml` ran with 16 four-core validators, and four collators on each of 16 four-core machines: 450,000/s for 180 s, p99 1,401 ms, none refused and
a clean audit. The 150 validators have not run again since 87cfe2d, because the budget of machine time was spent.

## Targets

| Case | Target | Result |
|---|---|---|
| Headline | 750,000/s | 450,000/s: missed |
| 15 validators return and 5 restart empty | No second above 1.5 s; votes within 45 s | 2.6 s; 19 of 20. Missed, at 107% of the rate that holds where the target has 80% |
| Overload with a slow tenth | 95% of the highest rate in every 10 s; idle within 15 s; the audit finishes | At least 459,000/s for 70 s, which is 102% of the rate that holds and 82% of the best 10 s. Idle within 12 s, and a clean audit |
| As deployed, at 450,000/s | p99 1.5 s; history under 10 s behind | 1,376 ms, but with 10 validators |
| Three sites at an MTU of 1,500 | The cadence holds; p99 2.6 s | 2,555 ms, but with 9 validators |
| 49 validators lose power | No second above 1.5 s | 2.6 s: missed, and worse than the 1.85 s of 0.4.0 on other machines |
| Every server loses power | None refused as congested; normal within 10 s | 89,800 refused as congested, where 0.4.0 refused none; 13 s. Missed |

After that power loss, the first blocks took over a second to certify, so windows decayed. I blamed the range that the busiest recipient's shard then opened.
[The owners' logs point to the decay itself](backlog-after-a-restart.md).
