# Execution capacity

**Subject:** Sharing a process's cores among its shards

**Status:** Superseded by [One window](one-window.md)

## Problem

The [independent check](../../reviews/independent-check.md) offered 20,000 payments/s at 400 execution rounds to 2-core servers, and a shard
went 5.6 s without a block. I had blamed the ownership timeouts, and admission's two-block delay. A table of every shard's blocks
by tick showed something else: while one shard starved, others with small inbound queues had certificates in 400 ms, and so kept
*raising* their budgets. Each owner controlled its own latency, but the cores are shared, and its payments' credits ran in other shards.

It needs no fault. On one machine, with 7 validators and 2 collator hosts pinned to two cores each, 8 shards and a 20 s burst,
the longest gap was 11.3 s. That set-up gives the first table; each cell is one run, beside compilers on other cores.

## Options

| Option | Verdict |
|---|---|
| Pause admission on the queueing delay of speculative tasks, as for signatures | Not built. An owner admits 25 times faster than a verifier executes, so 100 ms of delay is seconds of work. A threshold that low would also fire at a hot account's onset |
| Slow start of every budget | Not built. It delays a step that the cores could take |
| Pace inbound messages with an older `master_ref` | Not built. It cannot split one master block, and a standby takes a stale `master_ref` for missing data |
| A work limit in the block's inputs | Not built. It changes the header, and is needed only if admission lets too much in |
| Longer ownership timeouts | Not built. They are part of the master transition, and the blocks would still be late |
| **Each process measures its capacity, divides it max-min fairly, and tells the owners** | Chosen. A verifier sees all its shards' batches before the tick, so the limit can reach the very block that they are for. Batches streamed meanwhile only wait in the pool. Nothing is sent while the capacity suffices |

## What each change gained

Longest gap between a shard's blocks, in seconds. A dash is not measured.

| Build | 20,000/s | The same, all killed and a host paused | 400 payouts/s of 100-255 | 20,000/s into 7 forwarding hops |
|---|---|---|---|---|
| 0.2.0 | 11.3 | 7.1 | 5.9 | - |
| Capacity limits, counting each payment's credits | 1.2 | 2.0 | 7.0 | - |
| A standby does not execute costly blocks | - | - | 2.4 | - |
| Growth beyond the first estimate; speculation cut at the limit; expiring payments refused | - | 2.1 | 1.9 | 14.0 |
| Inbound work that no payment was charged for lowers the capacity | 1.1 | - | - | 2.5 |

At 20,000/s the goodput stayed at 11,600 to 13,200/s, against 12,400.

- **The standby.** In the 7.0 s gap the new owner logged no attempt for seconds. From the code: as a standby it had started a build at
  background priority, on a saturated host, and its first block waited for that. It now applies the final block's commit record
  instead. Alternated three times on 32 idle cores, that and the limits together cut a costly chain's CPU by 10 to 14%
  (`single_shard_costly`: 9.3, 9.3, 9.3 cores before; 8.2, 8.0, 8.0 after), and changed no p99 of the hot phases of
  `hot_account_costly`, `warm_accounts` or `heavy_senders` by more than 5%. Plain blocks are still built, since that spares fetching the record.
- **Forwarding.** A source cannot know its recipients' rules, so one payment can cause nine credits and be charged for one. The
  excess is subtracted afterwards, down to an eighth of the capacity. It comes ticks late, which leaves the 2.5 s.
- **Expiry.** With a lifetime of 6 s and a queue of 7 s, the head of the queue is always about to expire. Those payments took the
  capacity and expired in their block, and goodput fell to nothing for 12 ticks. Admission now refuses what cannot reach the next tick,
  but only behind a backlog: at first it always did, which turned 28,000 final `expired` answers of `faults.toml` into refusals.

## Wrong guesses

- **The first estimate is also an upper bound.** Plain payouts cost a third as much per unit of work, and the bound held them to
  5,440/s with certificates at 150 ms. It now yields to measured use: 7,590/s, with gaps up to 1.8 s (0.2.0: 4,700 and 6,500/s, 2.6 and 2.7 s).
- **An optimistic first estimate is harmless, since feedback corrects it.** Debits of payouts are cheap, so two ticks of them are admitted
  before any build is late. With five replicas on the same 8 cores (`costly_overload.toml`), gaps were 4.4 to 6.0 s. Starting from
  the measured speed of a core, half the first guess, gave 2.8 and 2.9 s.
- **That the same holds without execution rounds.** A simulation of the largest legal block then got half of it. Plain chains start twice as high.
- Two runs of plain payouts made the limits look far worse than 0.2.0. The machine was spending up to 64% of its time on first touches of memory;
  with `min_resident_mib` set, and the builds alternated, the order reversed.

## Against 0.2.0 on shared cores

`costly_overload.toml --server-cores 8`, three runs each. The new ones were later, not alternated; its predecessor with the higher first estimate was.

| | 0.2.0 | Now |
|---|---|---|
| Transfers settled/s | 4,511; 5,938; 3,863 | 9,767; 9,271; 9,118 |
| Payouts settled/s | 30; 31; 30 | 143; 140; 127 |
| Longest block interval, s | 25.7; 30.0; 30.4 | 2.8; 2.9; 2.8 |

## Left

- One block that takes over 500 ms on a single thread lowers the estimate of a process with idle cores. A Byzantine owner can use that to
  hold the other shards near one core's throughput; it could already load the verifiers.
- A payout that its sender cannot afford is charged for credits that it never emits.
- Under lasting overload the estimate grows by 5% per tick until builds are late, so about every 10 s a tick is slow.
