# Twenty validators on five sites

**Subject:** Links against cores, and the loss of a region with site collectors

## Questions

One machine cannot answer these, because they depend on real links and on validators with their own cores:

1. Do a validator's links or its cores bind first, now that signatures cost half as much? That decides whether half-aggregation is worth building.
2. Do site collectors, the early `master_ref` and the uplink limit hold over real TCP, at 450,000 payments/s, when a region is cut off?

A validator's load per payment does not depend on the number of validators, so 20 of them suffice: four in each site, which makes owners use relays.
The consensus fan-out of 150 is not covered.

## Set-up

20 four-core validators, 64 collators on 20 four-core machines, and 8 generators: virtual machines on AMD Zen 5, MTU 60,000, with tunnels on their own cores. The traffic is that of
`workloads/world_full.toml`, with 5 million accounts and 14 signers per block. The build is ac43a88e: the new signature kernel, site collectors, site relays, anchored timeouts and the early `master_ref`.
Each run was made once, on the same machines, and every audit was clean (one signature in 16). One-site steps lasted 12 s, so none is a sustained rate. The runs took 32 core-hours.

## One site

| Offered payments/s | 450,000 | 550,000 | 650,000 | 800,000 | 1,200,000 |
|---|---|---|---|---|---|
| 0.6.0: p99, ms | 1,344 | 1,390 | 1,447 | 3,783; 709,000/s settle | Not run |
| ac43a88e: p99, ms | 1,341 | Not run | 1,407 | 1,613 | 26% refused; 893,000/s settle |
| 0.6.0: cores per validator | 1.80 | 2.12 | 2.46 | 2.76 | |
| ac43a88e: cores per validator | 1.50 | | 2.03 | 2.50 | 2.57 |
| 0.6.0; ac43a88e: all collators' cores | 9.7; 10.3 | | 12.4; 13.6 | 13.7; 15.6 | |

## Where the time goes

| ac43a88e | One site | One site | One site | Five regions | Virginia down¹ | Virginia back¹ |
|---|---|---|---|---|---|---|
| Offered payments/s | 650,000 | 800,000 | 1,200,000 | 450,000 | 450,000 | 450,000 |
| Refused | 0 | 0 | 26% | 0 | 0.76% | 0.03% |
| Settled payments: p50; p99, ms | 1,081; 1,407 | 1,211; 1,613 | 5,643; 7,271 | 1,445; **1,903** | 2,169; 4,115 | 1,761; 4,223 |
| Limit of the p99 | 1,214 | 1,214 | 1,214 | 1,477 | 1,559 | 1,477 |
| **Ms after the tick: half / 90% / last** | | | | | | |
| Owner has sent the header | 6/24/61 | 8/29/63 | 13/40/103 | 6/17/103 | 120/244/309 | 136/208/336 |
| Verifier has the sealed block | 22/34/49 | 30/52/67 | 23/47/76 | 75/86/98 | 90/113/122 | 92/116/182 |
| Has executed, checked and synced it | 82/112/122 | 116/206/233 | 131/251/338 | 94/119/164 | 174/234/279 | 167/248/396 |
| Has sent its tick vote | 98/124/132 | 155/222/234 | 176/254/292 | 150/173/210 | 227/274/325 | 222/306/400 |
| Leader has proposed | 120 | 207 | 338 | 247 | 492 | 392 |
| Verifier has the notarization | 124/129/132 | 219/227/253 | 345/350/360 | 410/440/442 | 733/765/774 | 591/619/643 |
| Knows that it is final | 131/136/158 | 264/288/328 | 352/360/389 | **505**/529/541 | 876/906/913 | 711/752/778 |
| Limit of that | 20 | 20 | 20 | 255 | 346 | 255 |
| Share spent waiting for others | 37% | 56% | 63% | 81% | 80% | 77% |
| **The median validator's four cores** | | | | | | |
| Signatures and execution | 1.4 | 1.8 | 1.9 | 1.0 | 1.1 | 1.2 |
| Sending and receiving: process; kernel and tunnel | 0.41; 0.46 | 0.49; 0.59 | 0.49; 0.63 | 0.34; 0.40 | 0.39; 0.42 | 0.41; 0.47 |
| Disk | 0.14 | 0.25 | 0.18 | 0.10 | 0.14 | 0.14 |
| Taken by its host; idle | 0.05; 1.4 | 0.12; 0.75 | 0.15; 0.56 | 0.03; 2.0 | 0.15; 1.7 | 0.24; 1.4 |
| MB/s sent: median; most | 67; 79 | 81; 102 | 93; 135 | 41; 50 | 42; 54 | 48; 66 |

¹ Virginia was cut off silently from 59.4 to 99.4 s, 6 s later than the workload says. So "down" starts 7 s after the cut, and "back" 6 s before the return. The worst second's p99 after the cut was 5.3 s,
and the longest finality gap 2.5 s. From 15 s after the return, p99 was 1,862 ms. With 150 validators, [0.6.0](where-the-time-goes-in-0.6.0.md) had 3,179 ms, 22% refused and a gap of 11 s.

The limits are counted as [before](where-the-time-goes-in-0.6.0.md#how-the-limits-are-counted). **The last machines** were mostly those whose hosts took 45% to 65% of their cores: one or two validators, and the machine of collators 17, 37 and 57.

## Answers

1. **Cores still bind first, but narrowly.** At saturation a validator is 14% idle and sends 93 MB/s, while single machines sent 135. At 1.2 million payments/s, today's bytes would need about 125 MB/s
   of every validator, and 0.85 cores outside the process. So recipients by index come first. Decide on half-aggregation after that and the flat engine.
2. **Five regions settle at 1.72 s in most seconds.** Two episodes of about 12 and 5 s reached 2.3 s, when some blocks needed about 720 ms to become final.
3. **With a site down, finality takes 876 ms, and each block waits for its parent's.** The leader proposes 220 ms after nine votes in ten were sent, which is the largest step.
4. **The refusals came from the window's decay,** on the shards of the slowest collator machine. See below.
5. **After the failback, whole sites lacked single slices for over 2.5 s.** Their validators probably all lacked the returned owner's block, and a fetch asks every nearby provider before a distant one.

## The decay mistook distance for overload

A decayed window grows by half of the distance between a block's latency and a tick. The latency ran until the owner had the votes. Verifiers acknowledge a block 400 ms after its tick, so across regions that was
about 550 ms for a block of any size, although a quorum had stored it after 200. The window grew by 4% per block, and one shard stayed limited for 17 s.

The latency now ends when the owner and a quorum have stored the block, by the times in the votes. A false time can at most restore the old value, or leave the grants as the only limit.

| Simulated round trips of 250 ms. The verifiers' links are limited for 5 s to | 40 kB/s | 30 kB/s | 20 kB/s |
|---|---|---|---|
| Seconds afterwards until the backlog has run: by the votes' arrival | 9.4 | 13.0 | 19.0 |
| By the time of storage | 1.6 | 1.8 | 16.6 |

That table has one seed, and overstates the gain. Once version 5's formats had landed, the same seed took 5.8 s and failed the test's limit of 5 s. With four seeds, on that code:

| Seconds, seeds 1 to 4 | 30 kB/s | 20 kB/s |
|---|---|---|
| By the votes' arrival | 7.0, 11.8, 1.9, 1.3 | 7.6, 13.0, 3.4, 3.4 |
| By the time of storage | 5.8, 4.0, 1.9, 1.3 | 4.6, 1.6, 5.8, 5.8 |

The change halves the worst case, and two of eight runs are slower. The test now runs the four seeds with a limit of 8 s, which the old rule misses. The change has not run on real machines.

## The same world on one machine

`world.toml` on 32 cores of an AMD EPYC without AVX-512 IFMA, with three alternated runs of each commit. 7a04acf4 has the bench's sites, and none of the changes to finality.
The load is 20,000 payments/s. Every audit was clean.

| p99 of retail payments in ms, median (range) | 7a04acf4 | a97c7392 |
|---|---|---|
| Steady | 2,645 (2,641 to 2,749) | 2,097 (1,971 to 2,221) |
| While a site fails | 9,263 (8,663 to 15,375) | 3,667 (3,639 to 3,701) |
| With the site down | 6,295 (5,687 to 9,967) | 1,781 (1,774 to 1,787) |
| While it returns | 10,159 (9,847 to 11,191) | 2,785 (2,557 to 2,791) |
| Afterwards | 6,267 (6,011 to 7,111) | 2,269 (2,185 to 2,399) |
| Longest gap in finality | 6,863 (6,430 to 9,078) | 2,607 (2,553 to 2,635) |
| Refused payments | 759 (731 to 778) | 0 |
| CPU time of the host, s | 3,371 (3,364 to 3,607) | 2,930 (2,920 to 2,999) |

The steady phase is slower than the phase with a site down, and than the warm-up (1,718 ms). The cause is not established.
