# Twenty validators at saturation

**Subject:** Profiles and rates on real links

## Questions

One machine has neither real links nor a validator with four cores of its own, so it cannot answer these:

1. Which functions take a saturated validator's cycles, the kernel's network path included?
2. What do the flat engine and the smaller batches gain there, and do cores or links bind afterwards?
3. Do rotating leaders and cumulative votes meet the targets for five sites over real TCP?

Twenty validators suffice, for [the same reason as before](twenty-validators-on-five-sites.md).

## The profile, without AVX-512

05e63484 on 20 four-core validators, 64 collators on 15 four-core machines and 8 generators, in one site. The pool gave AMD Zen 3 this time, so the figures do not compare with the earlier run's.
One run, with a clean audit (one signature in 16). It took 11 core-hours.

The validators saturate at 416,000 payments/s, whether 650,000 or 1.4 million are offered. A quorum's votes leave about 260 ms after the tick, and blocks are final after 320.
One validator's four cores, sampled for 4 s at saturation:

| Share of the samples | |
|---|---|
| The AVX2 signature kernel | 48% |
| Idle, or taken by the host | 16% |
| BLAKE3 | 4.5% |
| Copies in the process | 2% |
| The rest: engine, codecs, encryption and the kernel, none above 2% | 29% |

So on this processor the signatures alone take 4.6 µs per payment, and no change to the engine can double its rate.

## After the flat engine and finality stages 3 and 4

9c3f149f on 20 four-core validators, 64 collators on 20 four-core machines and 8 generators. The processors have AVX-512 IFMA, but are slower than [the Zen 5 set](twenty-validators-on-five-sites.md):
0.6.0 saturates at 560,000 payments/s here, and did at 709,000 there. Each run was made once, with 5 million accounts and a clean audit (one signature in 16). One-site steps lasted 12 s, so none is a sustained rate.
The runs took 52 core-hours, including one whose load was scheduled before its servers were ready.

| One site; offered payments/s | 550,000 | 650,000 | 800,000 | Overload |
|---|---|---|---|---|
| 0.6.0: p99, ms | 2,181 | 3,981; 571,000/s settle | Not run | 549,000/s settle |
| 9c3f149f: p99, ms | 1,523 | **1,463** | 2,947; 710,000/s settle | **722,000 to 733,000/s** settle |
| 0.6.0; 9c3f149f: cores per validator | 2.84; 2.30 | 2.86; 2.58 | ; 2.76 | 2.87; 2.76 |
| 0.6.0; 9c3f149f: all collators' cores | 13.6; 13.0 | 13.8; 14.6 | ; 16.1 | 13.7; 16.7 |

**The saturation rate is 1.3 times that of 0.6.0, against a target of 2.** ac43a88e had reached 1.26 on the Zen 5 set, so these runs show no clear gain from the flat engine. The two builds did not run on one set of machines.

| Where the time goes | One site | One site | World | Virginia down | Continent | Virginia down |
|---|---|---|---|---|---|---|
| Offered payments/s | 650,000 | 1,200,000 | 450,000 | 450,000 | 550,000 | 440,000 |
| Refused | 0 | 52% | 0 | 0 | 0 | 0 |
| Settled payments: p50; p99, ms | 1,125; 1,463 | 1,878; 2,541 | 1,484; 1,865 | 1,933; 2,647 | 1,195; 1,518 | 1,240; 1,567 |
| Limit of the p99 | 1,214 | 1,214 | 1,477 | 1,559 | 1,277 | 1,275 |
| **Ms after the tick: half / 90% / last** | | | | | | |
| Owner has sent the header | 7/13/23 | 13/28/60 | 17/66/104 | 176/260/293 | 7/15/28 | 7/15/24 |
| Verifier has the sealed block | 20/29/45 | 26/103/161 | 75/99/113 | 86/106/111 | 37/48/57 | 33/47/51 |
| Has executed, checked and synced it | 89/128/145 | 75/204/242 | 120/201/263 | 184/247/332 | 96/160/200 | 76/142/184 |
| Has sent its tick vote | 114/151/155 | 115/220/245 | 173/235/291 | 231/294/373 | 126/188/220 | 107/185/217 |
| Leader has proposed | 143 | 252 | 288 | 433 | 166 | 196 |
| Verifier has the notarization | 158/168/170 | 262/272/273 | 455/487/500 | 668/700/711 | 217/237/245 | 252/276/283 |
| Knows that it is final | 168/179/183 | 272/282/302 | 557/581/599 | 810/842/847 | 256/268/278 | 305/316/320 |
| Limit of that | 20 | 20 | 255 | 346 | 81 | 80 |
| Share spent waiting for others | 47% | 72% | 78% | 77% | 63% | 75% |
| **The median validator's four cores** | | | | | | |
| Signatures and execution | 2.1 | 2.2 | 1.6 | 1.6 | 1.8 | 1.6 |
| Sending and receiving: process; kernel and tunnel | 0.36; 0.42 | 0.36; 0.47 | 0.33; 0.38 | 0.34; 0.37 | 0.34; 0.42 | 0.32; 0.37 |
| Disk | 0.14 | 0.18 | 0.13 | 0.14 | 0.14 | 0.14 |
| Taken by its host; idle | 0.23; 0.70 | 0.16; 0.48 | 0.19; 1.1 | 0.16; 1.2 | 0.16; 0.95 | 0.23; 1.2 |
| MB/s sent: median; most | 48; 67 | 57; 76 | 32; 44 | 32; 41 | 43; 60 | 31; 49 |

| p99 in ms (target); Virginia is cut off from 53 to 93 s | Steady | While it fails | Down | While it returns | Afterwards | Longest gap |
|---|---|---|---|---|---|---|
| World, 450,000/s | 1,865 (1,800) | **3,683** (4,500) | 2,647 (2,000) | 2,983 (2,500) | 1,801 (1,800) | **1,978** (3,000) |
| Continent, 550,000/s and then 440,000 | 1,518 (1,500) | **2,925** (3,000) | 1,567 (1,500) | **1,598** (2,000) | **1,492** (1,500) | **1,926** (3,000) |

Bold figures meet their targets. No payment was refused or expired in either run. **The last machines** across sites were mostly those whose hosts took up to 1.5 of their cores. In one site they needed up to a fifth more CPU time than the median.

Two validators' samples at saturation, of which the 150 most frequent symbols cover 91%:

| Signature kernel | Kernel and tunnel | Engine and addresses | Copies and allocation | BLAKE3 | Ledger and codecs | Other | Idle |
|---|---|---|---|---|---|---|---|
| 35% to 39% | 14% to 15% | 11% to 15% | 6% | 4% | 4% | 7% | 0% to 11% |

## Answers

1. **Cores bind, not links.** A saturated validator sends 60 MB/s. The signature kernel takes about 2 µs of a virtual core per payment, against 1.4 in its own benchmark, and the rest about 2.6.
   At 1.2 million payments/s the signatures alone would take 2.4 of these four cores. Half-aggregation would add to that.
2. **With a world site down, finality takes 810 ms, so each block waits for its predecessor's credits.** The header leaves after 176 ms in place of 17, and the wide-area hops that follow exceed a tick.
   The [optimistic proposal](../decisions/consensus/optimistic-proposal.md) removes one hop, but has no safe form yet.
3. **The continent misses by 18 and 67 ms,** which is less than the 60 to 100 ms that a verifier needs after it has the sealed block.

## `peak.toml` on one machine

0.6.0 against 129f45f1, on 32 cores without AVX-512, with three alternated runs at 0.6 of the workload's duration. Every audit was clean.

| Steady phase, median (range) | 0.6.0 | 129f45f1 | Ratio (target) |
|---|---|---|---|
| A verifier's µs per payment | 11.4 (11.1 to 11.5) | 7.6 (7.2 to 8.0) | 0.67 (0.5) |
| The collators' µs per payment | 43.3 (42.4 to 43.9) | 36.8 (35.4 to 38.2) | 0.85 (0.8) |
| p99, ms | 3,425 (2,795 to 3,449) | 1,437 (1,371 to 2,042) | |

4d321dca, before the flat engine, had 0.66 and 1.03 on another such machine. So this run too shows no gain for verifiers. The host was busier: the new build's cores waited for it for 4 to 91 s per run, and its figures rise with that wait.
