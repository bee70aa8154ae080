# Rated load

**Subject:** 150,000 payments/s on 150 validators

150 four-core validators, 64 one-core collators and four generators, all VMs on AMD EPYC (Zen 5). Their
traffic passes through tunnels that take about half a core per validator. Each row is one run of `rated.toml`
(180 s at 150,000 payments/s, 101 signers per block), and every audit was clean. The runs are sequential, not
alternated, because a minute costs 11 core-hours.

| Build | p99 | Tick to certificate, p99 | Tick to final, p50 / p99 |
|---|---|---|---|
| ce22a8a: the first run | 1,596 ms | 159 ms | 338 / 528 ms |
| c507e73: the leader's deadline follows the certificates | 1,500 ms | 131 ms | 307 / 393 ms |
| 2a9afa0 with builds at nice +4: also parallel intake and prefetching in builds | 1,476 ms | 99 ms | 287 / 342 ms |

The validators' clocks were about 45 ms ahead of the collators'. That shifts the two tick columns, and not the latency.

## A fixed deadline splits the tick

I expected the BLS checks to be the problem, and had already spread a proposal's 64 certificates over the cores
(28 ms on one). The metrics showed something else: 2.4 master blocks per tick. Certificates reached the leader
around 170 ms on its clock, so it proposed a nearly empty block at its 150 ms deadline, and the last shards waited
for the third block. A later fixed deadline would make every shard wait for one slow shard on a small cluster. So the
deadline is now 60 ms after three quarters of the shards are in, between 150 and 400 ms. That gave one block per tick,
and 96 ms at p99. The build also had other commits of those minutes, none of them on this path.

My first version could leave 990 ms between blocks, against the validators' 1,000 ms timeout. Reading the
pacemaker's constants caught it before it ran. The deadline is also at most 750 ms after the parent.

## Consensus starved by builds

Steps of 18 s, before and after lowering the build threads' priority below the async threads (nothing else that
affects speed changed between the two):

| Offered | Before: settled/s, p99 | After: settled/s, p99 |
|---|---|---|
| 175,000 | All, 1,505 ms | All, 1,504 ms |
| 200,000 | All, 1,541 ms | All, 1,524 ms |
| 250,000 | All, 2,099 ms | All, 1,650 ms |
| 300,000 | 142,925; tick to final p50 2,475 ms | 220,612; 897 ms |

At 250,000/s a validator uses 2.45 cores and the tunnels most of another. Twice the rated load needs more than four
such cores: signatures alone are about 2.

## Faults at 150,000 payments/s

One run, before the priority change. Resume is the contract's measure: every shard has a final block with a payment
scheduled after the fault's start. A step takes 1-4 s to reach all machines, so start times are uncertain by that much.

| Fault | Longest finality gap | Resume | Worst p99 of one second |
|---|---|---|---|
| Master leader killed | Under 1.2 s | 0.7 s | 1.6 s |
| 49 validators killed for 15 s | Under 1.2 s | 1.0 s | 2.1 s |
| Their restart | 1.6 s | | 3.2 s, normal after 15 s |
| Two halves cut apart for 5 s | 6.7 s, so blocks about 2 s after the heal | 6.8 s after the heal | 17 s |
| Power loss of all 214 servers | 12.5 s, so blocks 5-7 s after the restart | 14.5 s after the restart | 18 s |
| A collator's machine destroyed, twice | 1.4 s | 2.5 s | 2.5 s |

Blocks resume within the targets, but after the two full stalls the resume measure misses 5 s and 10 s. Clients replay
a backlog of over a million payments into validators that have about 100,000/s of spare capacity, and the chain
oscillated for 20 s with finality gaps of 2-4 s; 3.5% of the run's payments were refused. That is the overload
behaviour that the priority change improved, but the faults were not run again at this size.

The restart of 49 validators is also visible, against a target of no effect: they fetch blocks from the other 101,
every one of whose votes is needed at that moment. Serving catch-up at background priority is the next thing to try.

The step that kills the leader reported nothing that confirms it hit one, and the gap is so short that it may have
missed. `journal/decisions/consensus/consensus-vote-routing.md` has leader kills with 150 validators on one machine.

## Two sites 80 ms apart

The cadence held (mean 600 ms, max 665 ms), and p99 was 2,307 ms. Tick to final is 517 ms at the median, so the slices
often miss the next tick and the credit waits one more.

## The same cluster at 8401ac8

One run of 308 s with the faults and steps in it, after a first attempt to get the machines had failed. Its audit was
clean. Since the runs above: the thread priorities under faults, a shorter wait for stragglers, batches served
without decoding, and the smaller admission queue. I cannot say which of them gained what.

| | Before | Now |
|---|---|---|
| 150,000/s: p99; cores per validator | 1,476 ms; 1.82 | 1,450 ms; 1.51 |
| 200,000 and 250,000/s: p99 | 1,524 and 1,650 ms | 1,502 and 1,559 ms |
| 300,000/s | 220,612 settled/s, 11% refused | 247,784 settled/s, none refused in 16 s, p99 4,087 ms |
| Leader killed (confirmed this time) | | Resumes in 0.3 s |
| 49 killed; their return: worst p99 of a second | 2.1 s; 3.2 s | 1.7 s; 2.1 s |
| Resume after the heal; after the restart | 6.8 s; 14.5 s | 0.7 s; 3.9 s |
| Refused after the two stalls | 3.5% of the run | 34,372 payments, all after the power loss |

The resume times count from the moment that the last machine had the heal or the start command; from the first
machine's they are 3.3 and 8.0 s. The machines differ between runs, so part of the lower CPU cost may be theirs.
