# One window

**Subject:** One limit on a block's work, and one mempool

## Problem

Four controllers limited a block: a budget driven by certificate latency, a retry at a quarter of the size, a pause for signature
checks, and an execution meter. They used three units, and nothing recorded which one had bound a block. Payments crossed three
queues, each with its own accounting. A payment that was held in the second one counted against the block in which it was admitted,
and later entered another block uncounted, ahead of other clients.

The simulation could show none of this, because a job's duration did not depend on its work.

## Design

[The manual](../../../docs/operations/overload.md#the-window) has the rules. These are the choices behind them. Options were rejected by reasoning unless
they have a number.

| Question | Rejected | Chosen |
|---|---|---|
| What is measured | The time for which any build is outstanding, as before: one long job looks like a saturated process. Thread CPU time: it does not see other load on the cores | Work over the time-weighted share of threads that have a job |
| When | Always: at low load, the fixed costs of small jobs would lower the estimate and throttle the next step | While the process is half busy or its grant binds. Otherwise the estimate returns to the nominal speed |
| The grant at low load | An equal share of the spare capacity: a single hot shard would need several ticks to grow | All of the spare capacity to every shard. Owners spend it in steps, and verifiers extrapolate from the batches so far, so a lower grant arrives within the tick |
| A backlog | The same: 64 owners would each send a third of the whole capacity at once | A block may double after one that left payments waiting. Shards that restart together start at an equal share |
| Who pays for a credit | Its destination: payouts are cheap to debit, and would queue many ticks of credits before the first one ran | Its source. Only inbound work beyond those charges takes a share |
| Shedding a flood into one shard | A new signal from verifiers to sources | Under overload, a shard's inbound budget is an eighth of the capacity. The existing back-pressure does the rest |
| Slow links and disks | Only halving missing grants: each vote would restore the whole grant, and the next block would be late again | The window follows the work certified per tick, once two certificates in a row take longer than a tick |
| Where the mempool lives | In admission, with go-back-N resends to the owner: no lock, but one more protocol | Behind a mutex that admission and the owner's driver share |

A retry halves the inbound budget only while the master chain runs. After an outage, a small budget would leave credits unread, and
the shard would refuse payments as congested.

### Fee cover

A payment that its sender cannot afford reserves only its fee. If a credit arrives first, it succeeds and can empty the account, and
its successors then fail without paying. Refusing every such payment would remove the documented answer `failed`. Letting a bounded
number of successors pass would still sell block space at a discount. So the successors wait until it is final, and are then reserved anew.
Debits of 2^63 or more are exempt, since no credit funds them.

## In the simulation

8 shards, 4 validators, one core each, with a capacity of 675 payments/s. One seed each.

| Load | Result |
|---|---|
| A step from idle to 75% | No block is limited; p99 to the debit is 680 ms |
| 200% | 612/s, with a block in every tick |
| 200%, with a first estimate of half the real speed | 597/s |
| 600%, with a first estimate of four times the real speed | 626/s. The first block is twice too large; certificates take up to 503 ms |
| 150% into one shard beside 30% of other payments, on the same connections | None of the others is refused, and their p99 to the debit is 1,096 ms |

## On a real machine

A quiet 32-core EPYC without AVX-512, with `--duration-scale` from 0.25 to 0.4 and clean audits. The comparison with 0.3.0 also includes
building in pieces and the new signature kernel; the window's own gain was not separated.

| Workload | 0.3.0 | Now |
|---|---|---|
| `overload`, 8 cores, one run: settled/s at the onset and later; longest interval | 64,500, 92,300; 926 ms | 103,000, 101,000; 766 ms |
| `greedy_connection`, 8 cores, one run: p99 of the light connection | 1,836 ms | 1,830 ms, without the reserve for short queues |
| `heavy_senders`, one run: worst p99 | 1,273 ms | 1,251 ms |
| `costly_overload`, 8 cores: longest interval | 2.9 s, on another machine | 794; 742; 848 ms |
| `shard_flood`, 8 cores: p99 of unrelated payments, and their refusals | Not run | 2,235; 3,015; 2,089 ms. 0; 1,403; 0 |
| `load_step`: p99 of the worst second | Not run | 6,975; 5,339; 1,632 ms |

`floods block-work --start-delay-ms 0` gave the ordinary client a p99 of 1,222 ms, against 2,334 and 2,948 before. That is one run of a debug
build on a busy machine.

## Wrong guesses

- **A refused payment costs the owner nothing.** Each batch of 1,024, mostly refused, took a check thread and waited for a core. On a busy machine
  `owner_checks` bound 26 of 36 blocks of `shard_flood`, and 55,000 unrelated payments were refused. Such batches are now merged. The next run was on the
  quiet machine, so the gain of merging alone is unknown.
- **The decay ends once a block is below it.** Two late empty blocks set it to zero, which no block is below. Found by reading.

## Left

- In the two bad runs of `load_step`, `quorum_grant` and then `decay` bound the blocks, and 57,000 and 30,000 payments were refused as congested. In those runs the
  machine's CPUs also waited for their host. The decay probably compounds with a grant that has already fallen. The runs also predate the rule that scales
  `reserved_range_work` with a small inbound budget.
- The inbound budget of a flooded shard is a sawtooth: it grows by an eighth per block until the verifiers are overloaded.
- If votes take longer than a tick whatever the load, the window decays to its minimum.
- The code grew. Admission with the four controllers had about 5,300 lines; with the mempool, the window and their drivers it has about 6,400,
  now for any application.

