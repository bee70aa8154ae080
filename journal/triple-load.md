# Triple load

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

The conditions and faults in `docs/performance.md` ran with the scaled reserve only, and the overload and the hot account before resignation. At 3c322ad, on other machines,
p99 was 1,319 ms on a LAN, about 1,570 with 60 ms, and about 1,425 with loss, and the worst second with 49 validators down or returning was 1,524 ms. For about three seconds after the
round trip steps to 60 ms, p99 is 2 s. With both collators of one shard down for 5 s, the worst second was 8.4 s. These power losses reset connections; a silent failure was not run.

## Open

- **One shard's export stopped under overload.** At 900,000/s offered, the auditor got no block of shard 37 after height 157, even a minute after the load ended,
  though the shard went on. The merged audit therefore failed: every listed violation names that shard, apart from the supply. I did not find the cause. An export needs the block's
  inbound slices, and a validator's log holds well under a minute at that rate.
- After a power loss of every server, clients resend a backlog of 12 s. Some of it is refused as `overloaded`, and latency is normal after 16 s, not 10.
- Three sites at an MTU of 1,500 were not run.
