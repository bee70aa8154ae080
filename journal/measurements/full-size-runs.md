# Full-size runs

**Subject:** 150 validators in one site and in five, and one-core machines

## Questions

Twenty validators cannot answer these:

1. What do 150 validators add to each one's cost: 150 tick votes, two rounds of consensus votes, and relay trees of that size?
2. Does the long tail of 150 machines, of which 101 must sign, lower the rate that holds?
3. Do the leader schedule and the collectors meet the targets for five sites with 30 validators in each?
4. Can a consensus process with one core serve 150 validators of six processes each? That must hold before 1,000 machines are started.
5. Does a chain of a billion accounts hold 1.2 million payments/s, and how long do a sync and a restart take there? Its 384 replicas need about 200 GB of memory.
6. Do 1,000 machines with one core each hold 150,000 and then 750,000 payments/s? The rehearsal shares four cores among six processes, so it cannot show one core's limit, or 964 separate hosts' tail.
   The pool refused more than 500 machines, so this runs with 70 validators. Each machine has the same shards and load as with 150.

## Set-up

150 four-core validators, 64 two-core collators and 8 generators are virtual machines with an MTU of 60,000, whose tunnels run on their own cores. There are 5 million accounts, default settings, 101 signers per block, and no archiver or indexer.
**Each run was made once, and every audit was clean** (one signature in 16). Steps in one site lasted 10 to 22 s, so none is a sustained rate. The two sets of machines do not compare with each other:

| Set | Processor | Cores that the hosts took from the median validator; from the worst | Builds |
|---|---|---|---|
| A | Zen 5 | 0.04 to 0.15; 2.0 | 392ac8b6 |
| B | Zen 4 | 0.2 to 0.4; 2.3 | fb3e28ef, 392ac8b6 and 0.6.0 |

fb3e28ef adds the [optimistic proposal](../decisions/consensus/optimistic-proposal.md) and the later changes to the [engine](../decisions/engine/flat-engine.md) and the [batches' path](../decisions/runtime/socket-to-log.md).

## One site

| Offered payments/s; p99 in ms | 450,000 | 550,000 | 650,000 | 750,000 | 800,000 | 850,000 | 950,000 | Settled per second in overload |
|---|---|---|---|---|---|---|---|---|
| A: 392ac8b6 | 1,334 | | 1,372 | | **1,427** | | 1,962 | 889,000 to 899,000 |
| B: fb3e28ef | | **1,485** | 1,562 | 4,111 | | 4,005 | 5,299 | 741,000 to 822,000 |
| B: 0.6.0 | **1,439** | 2,465 | 0.5% refused | | | | | 507,000 to 541,000 |

**On the same machines, the saturation rate is 1.4 to 1.6 times that of 0.6.0, and the rate that holds 1.5 s about 1.2 times. The target is 2, and 1.2 million.** The newer build has not run on Zen 5.

| Where the time goes | A | A | B | B | A: world | A: Virginia down | A: continent | A: Virginia down |
|---|---|---|---|---|---|---|---|---|
| Offered payments/s | 800,000 | 1,200,000 | 650,000 | 1,200,000 | 450,000 | 450,000 | 750,000 | 600,000 |
| Refused | 0 | 0 | 0 | 31% | 0 | 0 | 0 | 0 |
| Settled payments: p50; p99, ms | 1,111; 1,427 | 3,853; 7,191 | 1,184; 1,562 | 2,539; 6,419 | 1,435; 1,767 | 1,587; 1,927 | 1,198; 1,507 | 1,175; 1,481 |
| Limit of the p99 | 1,214 | 1,214 | 1,214 | 1,214 | 1,477 | 1,559 | 1,277 | 1,275 |
| **Ms after the tick: half / 90% / last** | | | | | | | | |
| Owner has sent the header | 8/15/39 | 12/19/54 | 9/27/77 | 12/30/112 | 7/14/40 | 130/155/180 | 7/13/40 | 8/16/39 |
| Verifier has the sealed block | 21/34/681 | 19/35/883 | 28/45/384 | 29/86/1,011 | 76/89/118 | 87/103/122 | 34/53/384 | 29/43/93 |
| Has executed, checked and synced it | 81/125/180 | 87/186/245 | 88/156/239 | 98/230/338 | 91/117/292 | 155/186/261 | 92/141/237 | 69/107/197 |
| Has sent its tick vote | 96/130/173 | 127/179/239 | 113/182/246 | 148/224/323 | 152/176/337 | 179/214/301 | 120/175/253 | 92/133/218 |
| Leader has proposed | 118 | 178 | 153 | 259 | 250 | 311 | 158 | 141 |
| Verifier has the notarization | 141/151/178 | 211/226/269 | 194/206/250 | 278/288/358 | 420/465/483 | 550/579/592 | 222/241/272 | 199/214/239 |
| Knows that it is final | 172/180/248 | 245/259/393 | 227/239/298 | 308/322/498 | 523/544/572 | 692/718/732 | 261/276/323 | 244/258/282 |
| Limit of that | 20 | 20 | 20 | 20 | 255 | 346 | 81 | 80 |
| Share spent waiting for others | 53% | 64% | 61% | 68% | 83% | 78% | 65% | 72% |
| **The median validator's four cores** | | | | | | | | |
| Signatures and execution | 1.7 | 1.9 | 1.7 | 1.9 | 1.1 | 1.1 | 1.7 | 1.4 |
| Sending and receiving: process; kernel and tunnel | 0.32; 0.68 | 0.33; 0.82 | 0.30; 0.52 | 0.33; 0.65 | 0.28; 0.50 | 0.29; 0.46 | 0.31; 0.68 | 0.30; 0.53 |
| Disk | 0.16 | 0.14 | 0.09 | 0.12 | 0.08 | 0.10 | 0.12 | 0.11 |
| Taken by its host; idle | 0.06; 1.0 | 0.13; 0.63 | 0.34; 0.91 | 0.25; 0.56 | 0.07; 1.9 | 0.08; 1.9 | 0.09; 1.1 | 0.07; 1.4 |
| MB/s sent: median; most | 64; 79 | 78; 108 | 57; 74 | 70; 99 | 37; 46 | 36; 44 | 64; 83 | 49; 55 |

**The last machines** were mostly those whose hosts took a core or more. A verifier that is far behind does not vote, so "last" can fall from one row to the next.

Samples of one saturated validator's four cores, of which the 400 most frequent symbols cover 90%:

| | Signatures | Tunnel | Other kernel | Engine and addresses | Copies and allocation | BLAKE3 | Ledger and codecs | Other | Idle |
|---|---|---|---|---|---|---|---|---|---|
| A: 392ac8b6 | 28% | 10% | 10% | 13% | 7% | 5% | 4% | 8% | 3% |
| B: fb3e28ef | 35% | 12% | 11% | 13% | 5% | 4% | 2% | 7% | 3% |

## Five sites

One site is lost from 53 to 93 s. Bold figures meet their targets. No payment was refused or expired in any run.

| p99 in ms | Steady | While it fails | Down | While it returns | Afterwards | Longest gap |
|---|---|---|---|---|---|---|
| The world's targets | 1,800 | 4,500 | 2,000 | 2,500 | 1,800 | 3,000 |
| A: 392ac8b6, 450,000/s; Virginia is cut off | **1,767** | **3,813** | **1,927** | **2,435** | **1,750** | **2,175** |
| B: 392ac8b6; Oregon is cut off and loses power | 2,437 | **4,195** | 3,087 | 3,961 | 2,499 | **2,236** |
| B: fb3e28ef; the same | 2,257 | 4,939 | 3,019 | 3,473 | 2,965 | 3,918 |
| The continent's targets | 1,500 | 3,000 | 1,500 | 2,000 | 1,500 | 3,000 |
| A: 392ac8b6, 750,000/s and then 600,000; Virginia is cut off | 1,507 | **2,067** | **1,481** | **1,540** | **1,470** | **1,252** |

On seeing the third row I blamed the optimistic proposal, and ran the second to check. That guess was wrong for the steady phase: blocks are final after 565 ms with the newer build, and 675 with the older.
The longest gap did grow. On set B the hosts took up to 1.2 of a collator's 2 cores, and one late shard of 64 is over 1% of the payments.

The workloads for one machine have 40 validators and 20,000 payments/s. One run each of 0825b04c, which has no optimistic proposal, on 32 otherwise idle cores:

| p99 in ms | Steady | While it fails | Down | While it returns | Afterwards | Longest gap |
|---|---|---|---|---|---|---|
| `world.toml` | **1,739** | **3,405** | 2,349 | **2,453** | **1,748** | **2,669** |
| The same, with Oregon killed | **1,748** | **3,707** | **1,956** | 2,647 | **1,757** | **2,618** |
| The same, with Frankfurt paused | **1,746** | **3,011** | **1,850** | **2,036** | **1,748** | **1,902** |
| `continent.toml` | **1,414** | **2,595** | **1,391** | **1,418** | **1,409** | **1,939** |

At 739368cf, with the optimistic proposal, the machine's host was not idle. Its cores waited for the host for 569 s in the first run and 86 s in the second, against 2 to 25 s above:

| p99 in ms | Steady | While it fails | Down | While it returns | Afterwards | Longest gap |
|---|---|---|---|---|---|---|
| `world.toml`; 3,975 payments did not settle during the return | 5,363 | **3,211** | 2,423 | 2,539 | 2,201 | **2,090** |
| The same, with Oregon killed | **1,721** | **3,363** | **1,892** | 2,631 | **1,759** | **2,495** |

The first needs repeating on a quiet host. The reason for its unsettled payments was not recorded.

## Small machines

The rehearsal ran 900 verifiers on set A: each consensus process pinned to one core, and its validator's five others to three. The run on one-core machines (Zen 4, c5dd1a40) had 70 validators of six, and 64 one-core collators.

| | Rehearsal | Rehearsal | One core | One core | One core; 25 machines lose power | They return |
|---|---|---|---|---|---|---|
| Offered payments/s | 150,000 | 450,000 | 150,000 | 750,000 | 750,000 | 750,000 |
| Length, s | 22 | 15 | 30 | 90 | 20 | 25 |
| Refused | 0 | 0 | 0 | 0.16% | 0.12% | 1.1% |
| Settled payments: p50; p99, ms | 1,030; **1,336** | 1,070; **1,370** | 1,076; **1,398** | 1,582; 4,947 | 1,682; 6,995 | 1,989; 6,899 |
| Verifier has executed, checked and synced: half / 90% / last | 32/51/126 | 59/100/291 | 19/32/100 | 164/294/416 | 172/307/455 | 183/331/467 |
| Leader has proposed | 64 | 110 | 66 | 367 | 408 | 411 |
| Verifier knows that it is final | 100/107/154 | 147/157/192 | 128/141/157 | 428/441/496 | 459/473/523 | 472/486/551 |
| The median verifier's cores: signatures and execution | 0.09 | 0.21 | 0.10 | 0.35 | 0.34 | 0.35 |
| Sending and receiving: process; kernel and tunnel | 0.07 | 0.11 | 0.07; 0.11 | 0.16; 0.22 | 0.16; 0.22 | 0.16; 0.22 |
| Taken by its host; idle | | | 0.01; 0.71 | 0.10; 0.13 | 0.09; 0.14 | 0.10; 0.11 |

The longest finality gap was 1.3 s. At 750,000/s, two generators' hosts took much of their time, and their lag of up to 1.1 s at p99 counts as latency.

## Answers

1. **150 validators cost little more than 20.** A validator's process takes 2.75 µs per payment at saturation on set A. A proposal is final after 35 to 75 ms in one site. A master chain that is late recovers, which ends known-15: on set A, finality went from 692 ms to 507 once Virginia was back.
2. **The tail binds.** The median validator is 0.5 to 0.6 cores idle at saturation, while the sampled ones had 0.1. A quorum needs the 101st fastest machine, whose host takes more.
   Just below saturation, the p99 rises long before the p50: the shards' windows (`quorum_grant`) limit the busiest shards first.
3. **The sites' targets hold on quiet machines, with under 4% to spare, and not on contended ones.** Once finality nears 600 ms, a late block's credits miss a tick.
4. **One core is enough for consensus** among 150 validators of six processes.
5. [A billion accounts](a-billion-accounts.md) has those runs.
6. **One-core machines hold 150,000 payments/s, and saturate at about 745,000.** Their network path takes more CPU time than signatures and execution. The highest rate that holds 1.5 s was not measured.

**What stands in the way of 1.2 million:** at 889,000/s, set A's median validator spends 3.6 µs per payment, of which 0.9 are kernel and tunnel. With the same idle share, 1.2 million needs 2.7.

## What went wrong

The runs took 722 core-hours, of which about 100 were lost:

- Two loads were scheduled before their set-up had ended. Without AVX-512, a generator's set-up for a billion accounts takes up to 120 s.
- A second run on the one-core machines never started, and I gave them back before reading its logs. It had the first run's chain id, and the machines were wiped over several seconds.
  Probably new processes learned of final blocks from old ones, and rightly waited for them. Give each run its own chain name.
- Changing one small file beside the binary sent the binary to every machine again.
