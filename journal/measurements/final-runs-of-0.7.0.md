# Final runs of 0.7.0

**Subject:** The release at full size, beside 0.6.0; on one-core machines; with a billion accounts

## Questions

[The first full-size runs](full-size-runs.md) used earlier builds and short steps. One machine cannot answer these:

1. Which rate does the release sustain for 120 s with 150 validators, and which does 0.6.0 on the same machines?
2. Does it meet the targets for five sites, with the optimistic proposal and the new order of leaders?
3. What do gateways, archivers and indexers cost and delay at that size?
4. Do 150 validators of six one-core machines hold the rated load, which is their highest rate, and what does a power loss of 50 do?
5. Do the fixes for evicted addresses let [a billion accounts](a-billion-accounts.md) hold 1.2 million payments/s?

## Set-up

The method is that of the first runs. **Each run was made once, all are listed, and every audit was clean** (one signature in 16). The sets of machines do not compare with each other.

| Set | Machines | Processor | Cores that the hosts took from the median verifier | Build |
|---|---|---|---|---|
| C | 150 four-core validators, 64 two-core collators | Zen 4 | 0.13 to 0.44 | 3b12315f and 0.6.0 |
| D | The same sizes | Zen 4 | 0.04 to 0.10 | 8ff1867d |
| E | 484 one-core machines | Zen 5 | 0.01 to 0.05 | 3b12315f |
| F | 64 verifiers and 64 collators, with two cores each | Zen 5 | 0.01 to 0.02 | 8ff1867d |

Set D was borrowed because no rate tried on set C held 1.5 s. After 3b12315f, only the gateway, the clients' parsing and a start rule of the clock changed; after 8ff1867d, only the indexer's prefetcher.

## One site

`rated_1200k.toml` overloads both releases. On set C, **0.7.0 settled 738,000 payments/s for its 120 s and 0.6.0 480,000: 1.54 times.** Each refused the rest.
A validator's process took 3.3 µs per settled payment against 5.3. The other columns are 120 s at a lower rate, except the last, which followed the one before it for 15 s.

| Where the time goes | C | C | C | D | D | D |
|---|---|---|---|---|---|---|
| Offered payments/s | 1,200,000 | 550,000 | 500,000 | **500,000** | 700,000 | 800,000 |
| Not settled | 40% | 0 | 0 | 0 | 0.0035% | 0 |
| Settled payments: p50; p99, ms | 1,962; 2,885 | 1,192; 1,676 | 1,164; 1,704 | 1,056; 1,454 | 1,112; 1,462 | 1,172; 1,511 |
| Limit of the p99 | 1,214 | 1,214 | 1,214 | 1,214 | 1,214 | 1,214 |
| **Ms after the tick: half / 90% / last** |  |  |  |  |  |  |
| Owner has sent the header | 13/44/150 | 10/37/118 | 9/37/97 | 7/14/44 | 8/17/56 | 8/24/88 |
| Verifier has the sealed block | 33/165/1,496 | 28/52/657 | 24/53/698 | 18/25/147 | 23/34/514 | 27/43/527 |
| Has executed, checked and synced it | 103/245/343 | 82/169/263 | 68/142/236 | 51/82/122 | 77/128/179 | 91/183/229 |
| Has sent its tick vote | 164/247/349 | 126/192/271 | 108/168/229 | 66/94/121 | 97/141/180 | 120/201/247 |
| Has the notarization | 310/323/406 | 202/223/264 | 171/202/232 | 105/112/122 | 152/161/177 | 216/231/267 |
| Knows that it is final | 344/358/552 | 234/254/340 | 199/228/321 | 123/129/150 | 171/181/262 | 250/261/388 |
| Limit of that | 20 | 20 | 20 | 20 | 20 | 20 |
| Share spent waiting for others | 70% | 65% | 66% | 59% | 55% | 64% |
| **The median verifier's cores** |  |  |  |  |  |  |
| Signatures and execution | 1.98 | 1.56 | 1.46 | 1.29 | 1.75 | 1.93 |
| Sending and receiving: process; kernel and tunnel | 0.34; 0.70 | 0.30; 0.53 | 0.29; 0.50 | 0.26; 0.44 | 0.30; 0.55 | 0.32; 0.61 |
| Disk | 0.12 | 0.09 | 0.08 | 0.07 | 0.10 | 0.11 |
| Taken by its host; idle | 0.32; 0.47 | 0.39; 1.02 | 0.44; 1.17 | 0.04; 1.86 | 0.07; 1.16 | 0.10; 0.84 |
| MB/s sent: median; most | 66; 102 | 50; 63 | 45; 56 | 40; 49 | 57; 73 | 66; 95 |
| Most taken from a collator's cores | 1.08 | 1.14 | 1.05 | 0.79 | 0.89 | 0.91 |

- **The sustained rate is at least 500,000/s.** At 700,000 the p99 held too, but 2,939 of 84 million payments were refused as `destination_congested`, so it does not count. That run had four finality gaps, of up to 2.3 s.
- Steps of 15 s after the 120 s: 600,000/s had a p99 of 1,387 ms on set D, and 620,000 of 1,688 on set C.
- **The last machines** were those whose hosts took half of their cores. At 550,000/s, nine of ten finality gaps were of one shard, whose owner lost 1.1 of its 2 cores and took 34 ms per sync.
  I replaced that machine before the run at 500,000/s. That did not help: other collators lost as much. A quorum avoids slow validators, but a slow owner keeps its shard.
- The rate that 0.6.0 sustains was not measured on these sets.

## Five sites

Virginia is cut off from 53 to 93 s. The world has 450,000 payments/s. `continent_full.toml` ran below its 1.2 million, at the stated rate and then 80% of it. Bold figures meet their targets. No payment was refused or expired.

| p99 in ms | Steady | While it fails | Down | While it returns | Afterwards | Longest gap |
|---|---|---|---|---|---|---|
| The world's targets | 1,800 | 4,500 | 2,000 | 2,500 | 1,800 | 3,000 |
| C | 2,179 | **4,359** | 2,985 | 3,261 | 2,019 | **2,598** |
| D | **1,736** | **4,147** | 2,467 | 3,657 | 1,964 | **2,492** |
| `world.toml` on one machine, three runs | **1,693-1,717** | **3,379-3,597** | **1,847-1,868** | **1,802-2,235** | **1,709-1,717** | **2,653-2,674** |
| The continent's targets | 1,500 | 3,000 | 1,500 | 2,000 | 1,500 | 3,000 |
| C, 550,000/s | 2,016 | **2,209** | 1,577 | **1,669** | **1,475** | **1,359** |
| D, 700,000/s | 1,540 | **2,711** | 1,582 | **1,483** | **1,456** | **1,675** |
| `continent.toml` on one machine, three runs | **1,391-1,399** | **2,139-2,541** | **1,375-1,379** | **1,395-1,404** | **1,389-1,395** | **1,561-1,741** |

The runs on one machine are of 4d8868d7, before the new order of leaders, on 32 quiet Zen 3 cores. They repeat the contended run that left payments unsettled; none did here.

| Where the time goes | D: world | D: Virginia down | D: continent | D: Virginia down | C: world | C: Virginia down | C: continent | C: Virginia down | C: deployed |
|---|---|---|---|---|---|---|---|---|---|
| Not settled | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Settled payments: p50; p99, ms | 1,417; 1,736 | 1,667; 2,467 | 1,189; 1,540 | 1,164; 1,582 | 1,558; 2,179 | 1,964; 2,985 | 1,242; 2,016 | 1,207; 1,577 | 1,218; 1,587 |
| Limit of the p99 | 1,477 | 1,559 | 1,277 | 1,275 | 1,477 | 1,559 | 1,277 | 1,275 | 1,277 |
| **Ms after the tick: half / 90% / last** |  |  |  |  |  |  |  |  |  |
| Owner has sent the header | 7/14/43 | 177/217/281 | 7/15/52 | 7/15/55 | 71/125/235 | 187/257/337 | 8/37/107 | 7/30/87 | 6/22/65 |
| Verifier has the sealed block | 76/100/253 | 86/114/133 | 40/56/538 | 36/49/569 | 82/125/311 | 91/134/593 | 33/75/1,014 | 29/67/398 | 26/69/385 |
| Has executed, checked and synced it | 94/128/265 | 178/215/475 | 93/163/234 | 69/113/203 | 119/234/573 | 190/261/695 | 81/170/288 | 59/125/258 | 59/116/240 |
| Has sent its tick vote | 154/187/293 | 199/242/469 | 126/186/252 | 101/148/226 | 187/283/564 | 226/303/655 | 134/198/288 | 116/166/258 | 107/159/234 |
| Has the notarization | 410/441/482 | 600/635/661 | 213/234/280 | 193/212/235 | 492/536/584 | 663/715/749 | 234/275/316 | 211/252/284 | 181/227/257 |
| Knows that it is final | 517/547/578 | 744/782/792 | 254/274/335 | 236/249/288 | 610/655/726 | 807/843/883 | 275/318/377 | 252/296/334 | 215/263/305 |
| Limit of that | 255 | 346 | 81 | 80 | 255 | 346 | 81 | 80 | 81 |
| Share spent waiting for others | 82% | 76% | 63% | 71% | 80% | 76% | 71% | 77% | 73% |
| **The median verifier's cores** |  |  |  |  |  |  |  |  |  |
| Signatures and execution | 1.25 | 1.27 | 1.81 | 1.50 | 1.35 | 1.35 | 1.53 | 1.27 | 1.29 |
| Sending and receiving: process; kernel and tunnel | 0.26; 0.48 | 0.28; 0.43 | 0.31; 0.63 | 0.30; 0.52 | 0.28; 0.50 | 0.31; 0.46 | 0.30; 0.57 | 0.29; 0.47 | 0.27; 0.50 |
| Disk | 0.07 | 0.07 | 0.09 | 0.09 | 0.07 | 0.08 | 0.08 | 0.08 | 0.07 |
| Taken by its host; idle | 0.06; 1.81 | 0.04; 1.84 | 0.10; 0.96 | 0.05; 1.43 | 0.33; 1.36 | 0.31; 1.40 | 0.24; 1.13 | 0.15; 1.61 | 0.13; 1.64 |
| MB/s sent: median; most | 37; 45 | 37; 47 | 60; 81 | 47; 66 | 40; 55 | 41; 54 | 49; 65 | 39; 53 | 40; 98 |
| Most taken from a collator's cores | 0.78 | 1.00 | 0.94 | 1.00 | 1.18 | 1.07 | 1.20 | 1.15 | 1.14 |

**What stands in the way:** without Virginia, the world's finality takes 744 ms, more than a tick, so owners send their headers 177 ms late and credits miss a block. Validators are nearly half idle meanwhile.
392ac8b6 met every target of the world on Zen 5, with finality at 692 ms. Whether the processor or a later change explains the difference was not measured. The return matches [sites-2](../../docs/known-issues.md#networks-and-capacity).

## As deployed

On set C, across the continent's five sites, 450,000 payments/s went through five gateways for 90 s, beside five indexers and two archivers on four-core machines. None was refused, and the p99 was 1,587 ms.

| | Gateways | Archivers | Indexers |
|---|---|---|---|
| Cores, together | 1.6 | 2.0 | 4.4 |
| Peak memory of one, MiB | 228 | 836 | 649 |
| At the end | | At most 2 master blocks behind; 143 bytes per payment and copy | **18 to 25 s behind, and unready;** 203 bytes per payment |

The indexers' [downloads and indexing alternated](../bugs/0.7.0/indexer-loads-one-master-block-at-a-time.md). The fix has not run at this size.

## One-core machines

**More than 500 machines were refused again,** so 70 validators ran instead of 150, with 47 signers per block. Each machine has the same shards and load as with 150.
The first run was `small_machines.toml` with three steps inserted: 300,000/s had a p99 of 1,346 ms, 450,000 of 1,612 (the generators lagged by 253), and 600,000 of 1,402.

| Where the time goes | 30 s | 90 s | Second run: 50 machines are without power, 20 s | They return, 30 s |
|---|---|---|---|---|
| Offered payments/s | 150,000 | **750,000** | 750,000 | 750,000 |
| Not settled | 0 | 0 | 0 | 0 |
| Settled payments: p50; p99, ms | 1,034; 1,339 | 1,102; 1,443 | 1,117; 2,345 | 1,103; 1,449 |
| Limit of the p99 | 1,214 | 1,214 | 1,214 | 1,214 |
| **Ms after the tick: half / 90% / last** |  |  |  |  |
| Owner has sent the header | 5/10/27 | 8/17/47 | 8/17/32 | 8/15/31 |
| Verifier has the sealed block | 11/22/93 | 16/28/92 | 16/30/75 | 16/32/468 |
| Has executed, checked and synced it | 19/32/108 | 41/63/149 | 38/62/163 | 40/66/151 |
| Has sent its tick vote | 53/78/102 | 91/125/160 | 80/120/165 | 92/129/160 |
| Has the notarization | 87/96/102 | 131/141/151 | 147/159/169 | 142/153/165 |
| Knows that it is final | 113/125/156 | 159/172/238 | 178/192/226 | 162/178/240 |
| Limit of that | 20 | 20 | 20 | 20 |
| Share spent waiting for others | 83% | 74% | 79% | 75% |
| **The median verifier's cores** |  |  |  |  |
| Signatures and execution | 0.08 | 0.24 | 0.25 | 0.25 |
| Sending and receiving: process; kernel and tunnel | 0.06; 0.10 | 0.13; 0.21 | 0.13; 0.21 | 0.13; 0.21 |
| Disk | 0.01 | 0.03 | 0.03 | 0.03 |
| Taken by its host; idle | 0.01; 0.75 | 0.05; 0.35 | 0.03; 0.35 | 0.04; 0.33 |
| MB/s sent: median; most | 5; 7 | 21; 30 | 21; 35 | 22; 37 |
| Most taken from a collator's cores | 0.28 | 0.24 | 0.46 | 0.19 |

The 50 machines were drawn at random: 46 verifiers of 30 validators, and 4 collators. No finality gap exceeded 1.2 s. The 20 s before the loss had a p99 of 1,522 ms, with a generator lag of 144.

**The first run's power loss was worse, by my mistake.** I listed the 50 machines first in the host list, and `genesis` takes standbys in that order, so three shards lost both collators.
They stopped for 20.8 s, until just after the restart, and 4% of the 45 s' payments were refused. The other shards had no gap. On Zen 4, an earlier build saturated at 745,000/s.

## A billion accounts

`billion.toml` ran whole on set F, with 250 million payments, of which a tenth opened an account.

| | Measured | Target |
|---|---|---|
| p99 at 1.2 million/s: steady; for 100 s after a wipe; after the restart | **1,323; 1,333; 1,323 ms,** with none refused | 1,500 |
| Blocks resume after every process restarts, with a warm page cache | **4.2 s;** 5.2 s after the kill. 148 payments were refused as `destination_congested` | 5 |
| Verifiers are ready after that restart | **1.5 to 6.0 s** | 10 |
| The wiped verifiers, which keep their opening states, are ready | 32 to 42 s | |
| Anonymous memory of eight verifiers with 65.6 million accounts each, at the end | 2,365 to 2,430 MiB: 38 to 39 bytes per account | 32 |

| Where the time goes | Steady | After the wipe |
|---|---|---|
| Not settled | 0 | 0 |
| Settled payments: p50; p99, ms | 1,010; 1,323 | 1,013; 1,333 |
| Limit of the p99 | 1,214 | 1,214 |
| **Ms after the tick: half / 90% / last** |  |  |
| Owner has sent the header | 9/14/35 | 9/15/32 |
| Verifier has the sealed block | 6/17/30 | 6/19/29 |
| Has executed, checked and synced it | 15/32/68 | 17/34/57 |
| Has sent its tick vote | 42/61/61 | 41/65/65 |
| Has the notarization | 56/73/73 | 52/74/74 |
| Knows that it is final | 74/85/94 | 71/86/97 |
| Limit of that | 20 | 20 |
| Share spent waiting for others | 80% | 76% |
| **The median verifier's cores** |  |  |
| Signatures and execution | 0.26 | 0.28 |
| Sending and receiving: process; kernel and tunnel | 0.09; 0.15 | 0.09; 0.17 |
| Disk | 0.04 | 0.08 |
| Taken by its host; idle | 0.01; 1.46 | 0.02; 1.33 |
| MB/s sent: median; most | 9; 14 | 9; 15 |
| Most taken from a collator's cores | 0.80 | 0.70 |

The earlier run's refusals did not recur. But that run was on Zen 3, so this one does not show that the fixes alone removed them.

## The independent check, repeated

At 8ff1867d, after [the second check](../reviews/second-independent-check-of-0.7.0.md) and the fixes beside it:

| What ran | Result |
|---|---|
| Five local runs (seeds 8303 to 8305, 8307 and 8308), with a large state, member changes, a burst and full committees | Clean |
| One with sites (seed 8301) | **Incomplete:** an export timed out, as in export-1. It was not rerun |
| Three upgrades from 0.6.0 | Clean |
| 600 new simulation seeds, from 7310000, at 7231bbea | All pass |
| 63 of the 117 reported cases | All pass |

The runs and checks took 912 core-hours.
