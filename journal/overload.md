# Overload control

## Problem

At five times capacity the cluster should keep its cadence and goodput, yet refuse nothing of a burst
that it can absorb. `docs/overload.md` has the final figures.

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

## Missed or not measured

- Others' p99 within 10% of the quiet phase: met for `hot_account` (5%) and `hot_account_costly` (7%),
  borderline for `heavy_senders` (7 to 13%), missed for `hot_moving` (7 to 27%) and `warm_accounts`
  (17 to 20%). The baseline phase is no reference: its last payments settle inside the hot phase. The
  hot shard's long build runs on the same cores as everyone's, and before the throttle arrives, two or
  three blocks of debits execute at the full offered rate. A smaller `max_block_work` was not tried.
- The cadence is lost for one or two blocks when a tenfold step arrives, and ownership can move.
- Goodput against the peak: no quiet run found the peak of 8 cores, so the 90% is unproven. 700,000/s is
  3.6 times the goodput; the only run above 5 times was on a busy machine.
- More hot accounts than `max_open_ranges` was not reached. With default limits a block is full before
  500 accounts exceed their quota, and `warm_accounts` opened no range at all.
- The workload format cannot set a forwarding rule, so a hot forwarder was not run on a real cluster.
