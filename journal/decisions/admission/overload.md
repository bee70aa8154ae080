# Overload

**Subject:** The first controllers

**Status:** Superseded by [One window](one-window.md)

## Problem

At five times capacity the cluster should keep its cadence and goodput, yet refuse nothing of a burst
that it can absorb. [Another entry](../../measurements/one-machine-earlier-releases.md#overload-up-to-version-040) has the final figures.

The 32-core machine was shared with builds and simulations, and most runs got 4 to 12 cores of it. Each
row is one run, so the rows show failure modes; they do not measure each change's gain alone.

## What was tried

| Version | Run | Result |
|---|---|---|
| A work budget per tick, cut after slow certificates | `hot_account_costly` on about 5 free cores | No final block for 39 s. A block without a certificate was retried at the same size, forever |
| The retry takes a quarter of the externals | `overload`, 8 cores, 400,000/s | No collapse, but intervals up to 4.7 s and 56 abandoned blocks. Signatures are checked before the tick, so certificates are fast (45 ms) until the CPU is saturated: the signal comes a block too late |
| Verifiers pause the owner when their checks queue for 100 ms | 4 cores, 350,000/s, three runs | Onset intervals up to 2.8, 3.7 and 1.4 s. The async threads took 35% of the servers' CPU, much of it to decode and queue payments that were shed later |
| An overloading connection is refused before decoding | 8 cores, 700,000/s, quiet machine | 193,000/s, intervals up to 843 ms; 1.7 s at onset |
| The same | 8 cores, 1,100,000/s, machine 95% busy | 149,000/s, intervals up to 1.3 s; 2.0 s at onset |
| The same | 8 cores, 240,000/s, machine 50% busy | 142,000/s, intervals up to 1.1 s |

Rejected without building: slow start on every load step, which delays a legitimate step such as one
sender's 40,000/s by several ticks; and an acknowledgement per batch, which costs an owner 600 messages
per tick with 150 validators even when nobody is behind.

## Wrong guesses

- **A slow certificate means too many externals.** On a starved machine the budget fell to 45 payments per
  block and refused a load that cost almost nothing. The floor is now 256 payments.
- **The same, in a shard that is full of inbound credits.** Its own senders waited 7.0 s at p99
  (`warm_accounts`). With a floor of a quarter of the inbound count they wait 1.4 s.
- **64 copies per payment are enough.** With 98% duplicates, 11 of 7,588 originals were refused. The
  limit is now on the total; this was not rerun.

## The lost cadence at a load step

A tenfold step broke the cadence for one or two blocks, and moved ownership. I expected too large a first
block, but it held 13,000 payments, as many as later blocks that took 200 ms. A profile by time showed half
of the 8 cores in the kernel's page zeroing: the processes were growing, and this virtual machine's host
backs memory on first touch, at 2.1 s per GiB against 0.05.

The largest part was the transport's buffers. Queued payments were views of them, so the decoder could
never reuse one and kept allocating larger ones. The queue now holds a copy, and its index of ids is 16
bytes per entry instead of 40. One run each at 1,000,000/s offered, beside compilers:

| | Longest interval at the onset | Settled/s at the onset, and afterwards |
|---|---|---|
| Before, three runs | 1,034 to 1,628 ms | 108,000 to 120,000; 154,000 to 173,000 |
| After | 779 ms | 146,000; 185,000 |

That is not the whole cure. After the machine had moved to a host that supplied pages more slowly, the onset
again had intervals of 2.7 to 4.2 s, and even the start at 100,000/s was late. What grows then is every
block's working set, spread over 20 call sites. I first left that to the machine's owner, until it also
broke `hot_account.toml`. Processes now touch [a floor of memory](../runtime/allocator.md) at start-up.

## A light connection beside a flood

Connections took turns, but a pause or a spent budget stopped all of them, so a light one missed its tick.
Each flush now has a reserve, an eighth of the last tick's work, for queues that fit in it.
`greedy_connection.toml`, p99 of the light connection, none refused:

| | p99, ms |
|---|---|
| Before | 2,427; 2,117 |
| After | 1,661; 2,145; 2,293. In the second, one certificate at the onset took 577 ms, and its slices missed a tick |

**Wrong at first:** the reserve could exceed `max_external_work`. The surplus stayed in the pool, and the
flood simulation lost a third of its goodput.

## 2% forged

At half capacity beside an equal stream with 2% forged, the valid payments alone are 99% of capacity, so
the p99 is that of a saturated cluster. The workload now has a control phase with no forgery. Small batches
are 16 instead of 32, which by the measured batch costs is about 15% cheaper at 2%; I did not measure it alone.

Rejected: admitting a forging connection only while certificates are fast. One forger behind a gateway
would throttle all of its users, and an attacker gets the same effect with valid payments.

## Earlier misses

The 10% bar for other payments is in [isolation](isolation.md), the range limit in [many ranges](../engine/many-ranges.md),
and forwarders in [hot forwarder](../engine/hot-forwarder.md).

## Execution

The pause covers only signatures, and the budget only one shard's own latency. I planned to drive the pause from the queueing delay of
speculative tasks too. [Execution capacity](execution-capacity.md) says why that lost.
