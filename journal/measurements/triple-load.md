# Triple load

**Subject:** 450,000 payments/s on 150 validators

150 four-core validators, 64 one-core collators and four generators, all VMs on AMD EPYC with AVX-512. The tunnels that carry their traffic take about
0.65 core per validator at this load. The runs are sequential and single, not alternated, because a minute costs 12 core-hours.
The collators' clocks were about 55 ms behind the others', which adds to every time from the tick, and not to the latency.

| Build | Length | Settled/s | p99 (ms) | Audit |
|---|---|---|---|---|
| 95ca3cd, with only 10 validators | 24 s | 450,168 | 1,346 | Clean |
| 3c322ad | 30 s | 413,571; 6% refused | About 3,100 of the settled | Clean |
| With the scaled reserve | 180 s | Refusals from 155 s | About 1,400 until 80 s, then 2,000 to 5,000 | Not finished: my timeout ended one generator |
| Also with less work for the leader | 180 s | 450,267 | 2,563 | Clean |
| Also with resignation | 180 s | 450,194 | 1,430 | Clean |

The last three ran on the same machines. Each build also had the other commits of those minutes.

## A reserve larger than the budget

The refusals were all for one shard, whose blocks fell from 17,000 credits to a constant 6,000. I first suspected its owner's capacity
estimate. But 6,000 is the hot account's quota of 5,000 plus the credits among them. Near capacity, the inbound budget falls below
`reserved_range_work`, so the reader stopped as soon as the hot account opened a range. The reserve now scales with the budget.

## Everyone waits for the leader

A machine averaged 3.4 busy cores. In the bad periods a validator voted 130 ms after the tick, and got the proposal after 450 to 1,000 ms. Three things
made a late leader later, and I changed them together:

- A validator's blocks finished in bursts, so it sent about three tick votes. It now waits longer for each further one.
- Late blocks brought 64 BLS certificates, which the leader verified although it had the tick votes. Owners now hold them until the next tick.
- Once the next tick had begun, the leader waited for that tick's blocks before it proposed the late ones.

That left two episodes of about 10 s, each about the length of a term. A quorum ignores the slowest third of the machines, but each of them leads in
turn, and the timeouts are far above 100 ms. Shorter timeouts would let a third of the validators block a view by mistake. So a leader now compares
its own block with the median of the last 33, and resigns. Two did in the last run's warm-up, and two in its 180 s. The latter were machines that had
timed out as leaders in the third run, and each cost one second of 1,580 ms.

## Profile

| Threads of one validator at 450,000/s | Cores |
|---|---|
| Background: signatures | 1.03 |
| Builds and the last signatures | 0.61 |
| Async: network, decoding, consensus | 0.35 |
| Log and snapshots | 0.16 |
| The tunnels | 0.66 |

| Step, mean ms after the tick at one validator (3c322ad) | 150,000/s | With 60 ms round trips | 450,000/s |
|---|---|---|---|
| Sealed proposal received | 74 | 133 | 88 |
| Block stored | 79 | 142 | 136 |
| Tick vote sent, after the last shard | 108 | 188 | 163 |
| Master proposal received | 122 | 251 | 184 |
| Notarized | 137 | 318 | 200 |
| Final | 156 | 411 | 220 |
| Final at a collator, by its clock | 96 | 349 | 158 |

## The other rows

These were the published figures of 0.4.0.

| Load | Settled/s | p99 (ms) | Block interval: mean, max (ms) | Cores per validator; per collator |
|---|---|---|---|---|
| `rated_triple.toml`, 180 s | **450,194**, none refused | **1,430** | 600, 713 | 2.19; 0.17 |
| The same before slow leaders resigned | 450,267, none refused | 2,563 | 600, 821 | 2.16; 0.17 |
| 150,000/s, 40 s | All | 1,346 | 600, 622 | 0.95; 0.09 |
| The same with 60 ms between any two servers, 25 s | All | 1,586 | 600, 630 | 0.97; 0.09 |
| The same with 20 ms and 1% loss, 25 s | All | 1,434 | 600, 631 | 0.96; 0.09 |
| 900,000/s offered for 60 s* | 488,559; the rest refused | 7,579 of the settled | 599, 1,056 | 2.49; 0.20 |
| 200,000/s to one account beside 100,000/s, 25 s* | All but 491,419 to that account, refused in the first 10 s | The others: 1,387, and 1,355 afterwards | 601, 785 | 1.46; 0.12 |

\* This run's audit did not pass: the export of one shard stopped during the overload, so that shard's later blocks are unchecked.

The first row is near these machines' limit. Its 10 s of warm-up had a p99 of 1,969 ms, and its worst later second 1,590 ms. A validator
pruned its log five times, and used 1.7 GiB of memory. Three sites and an MTU of 1,500 have not been measured; these runs had an MTU of 60,000.

| Fault at 150,000/s | Worst p99 of a second |
|---|---|
| 49 validators lose power for 13 s | 1.85 s in one second, and 1.52 s as they return |
| 15 validators' disks do 50 operations/s; their links add 100 ms | 1.37 s; 1.37 s |
| Two collators of different shards lose power | 1.62 s |
| Every server loses power, and restarts after 5 s | 14.3 s, and normal about 16 s after the restart. 27,256 payments are refused as `overloaded`, and none as congested |
| Version 0.2.0: the master leader killed | 1.5 s |
| Version 0.2.0: two halves cut apart for 6 s | 11.9 s; every shard resumes 0.7 s after the last machine is healed |

The conditions and faults ran with the scaled reserve only, and the overload and the hot account before resignation. At 3c322ad, on other machines,
p99 was 1,319 ms on a LAN, about 1,570 with 60 ms, and about 1,425 with loss, and the worst second with 49 validators down or returning was 1,524 ms. For about three seconds after the
round trip steps to 60 ms, p99 is 2 s. With both collators of one shard down for 5 s, the worst second was 8.4 s. These power losses reset connections; a silent failure was not run.

## Open

- **One shard's export stopped under overload.** At 900,000/s offered, the auditor got no block of shard 37 after height 157, even a minute after the load ended,
  though the shard went on. The merged audit therefore failed: every listed violation names that shard, apart from the supply. I did not find the cause. An export needs the block's
  inbound slices, and a validator's log holds well under a minute at that rate.
- After a power loss of every server, clients resend a backlog of 12 s. Some of it is refused as `overloaded`, and latency is normal after 16 s, not 10.
- Three sites at an MTU of 1,500 were not run.
