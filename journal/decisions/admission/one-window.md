# One window

**Subject:** One limit on a block's work, and one mempool

**Status:** Partly superseded: the budget of a flooded shard by [The order of a verifier's jobs](../signatures/job-order.md)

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


## The rules in 0.7.0

[The manual](../../../docs/operations/overload.md#the-window) has what its reader acts on. These are the details behind it.

The *window* is the work that an owner may put into its next block. Signatures and execution are counted in one unit, about
100 ns of a core. A payment with one transfer is 74 units: 25 for its signature, 20 for its debit and 29 for its credit.

1. Each process measures the work that it finishes per busy thread. Its *capacity* is 95% of a tick of all its threads. Until it has
   been half busy, it assumes the nominal speed, so a step from idle gets a full window at once. An owner measures only its builds: payments that it cannot check in time stay in its queue.
2. It turns the capacity into a *grant*: a limit on each block's payments, and one on its inbound credits. While the capacity
   suffices, any shard may take all that is spare. Otherwise the busiest shards get equal grants, and lighter ones keep what they use.
3. Verifiers report their grants to the owners. Under overload they send each change at once, so it applies to the block that is being filled.
4. An owner obeys its own process and the fastest quorum of verifiers. It spends a third of the window at the start of the tick,
   and the rest in four steps, so a client that arrives after a flood still finds space. One payment that exceeds the whole window counts as half of it.
5. If a batch waits over 200 ms for the owner's own link, the window also follows the measured rate of that link: 80% of a tick, less any backlog. Shards of one collator share it.
   That lasts until the link has been under a quarter busy for 20 s. A batch counts as sent once a third of its copies are, so slow recipients do not throttle an owner.
6. An owner whose previous term ended with an overdue certificate, within the last 60 s, starts with a sixteenth of that block, or with room for the shard's last one.
   For 100 blocks, this limit doubles only with timely certificates.

A shard may execute credits worth one shard's grant for every eight shards of the process, rounded up. The shard with the most credits gets more only as far as the total demand stays within 95%
of the capacity. A flood into one shard therefore builds a backlog there, and the sources refuse the excess as `destination_congested` before they check its signatures. The flood gets the capacity that other payments leave.
A backlog of up to one block gets the whole inbound grant. With a longer one, the budget grows by an eighth per block.
A credit to a missing account counts 11 more units of work, which come out of the next block's budget.

After an outage of several shards, all of them may get their clients' backlogs at once. For its first 16 blocks, a starting owner therefore takes an equal share of the
grant, or twice its previous block if that is more. Its inbound credits get their whole grant.

| `limit` | Cause | Remedy |
|---|---|---|
| `none` | No payment was waiting | |
| `block_work`, `block_bytes` | A block limit | Raise it with `rubicon reconfigure` |
| `quorum_grant` | The cores of the verifiers | More cores, or smaller committees |
| `owner_grant`, `owner_checks` | The cores of the owner | More cores for the collator |
| `owner_link` | The owner's uplink | A faster link, or fewer shards on that host |
| `growth` | The previous block left payments waiting, an outage has just ended, or a flood into one shard has begun, and a block may then only double | It passes within a few ticks |
| `decay` | A quorum stored the block over a tick late twice in a row, or its votes never came. The window then follows what was certified per tick, unless a third of the size is certified no sooner. Waits for the master chain do not count, and inbound credits are limited only after a timeout. After two timeouts in a row, a backlog starts again from the last certified size | Check the network and the disks |

| Overload | Mechanism | The client sees |
|---|---|---|
| One recipient | The account opens a range, and its backlog stays on disk. Its shard publishes how many new transfers it admits per tick, and each source shard admits an equal part. The backlog settles at three blocks. | `destination_congested`, for that recipient only |
| An account that forwards into a backlog | It shares the allowance of every backlog on its path. | `destination_congested` |
| A sender whose payments bounce | While most of its backlog's messages are bounces, its transfers count against its own allowance. | `destination_congested` |
| Many recipients of one shard | Over 128 congested accounts share one throttle. If the shard cannot read all new messages, the whole shard is throttled. A source may run a tick ahead of its part, or a quarter tick while it floods that shard. A shard that has stopped admits nothing, nor does a throttled one with over 128 ranges while an unlisted one is 3.6 s old. After an outage of its own, a source waits 4.8 s before it treats other shards as stopped. | `destination_congested` |
| One shard, on a connection with other payments | Payments that have missed a flush are refused if their shard gets over 60% of the connection's last 1,000 payments, and over three times an even share. The others then catch up. Such a flood may only double a block. A burst that has its connection to itself waits instead. | `destination_congested` |
| One sender | A block takes `max_account_work` of its payments, counting 6 per transfer: by default 277,000 transfers/s. Up to 12 more ticks of them wait, in order, without delaying other senders. | Latency, then `overloaded` |
| The cores of the verifiers or the owner; the network or the disks | Each block stays within its window. The excess waits unchecked in the owner's queue. | Latency, then `overloaded` |
| One client, connection or sender | They take turns. A burst may wait for 7 s, and after an outage of several shards, or 4.8 s without a master block, for 30 s and then as long as the queue shrinks. A connection that exceeds this gets a queue of about one tick, until it has had no refusal for 3 s. A short queue has the next turn, so it still makes its tick. | `overloaded` |
| A sender without funds | Each pooled payment reserves its fee from the sender's final balance, and its amounts if the rest covers them. A payment whose fee is not covered is refused. One that covers only its fee may enter a block and fail, but not if a recipient is congested. A credit could still let it empty the account, so the sender's later payments wait until it is final, and a sender may have only 4 such payments pending. | `insufficient_funds`, or `destination_congested` |
| The archive is down, and disks fill | New payments are refused while the verifiers with free space are short of a quorum. | `overloaded` |
| A payment that waits until its expiry | After a tick in the queue, it is refused once it cannot reach the next block, so it takes no capacity. | `expiring` |
| Forged signatures | A failed batch is searched for them. A connection that sends forgeries is checked apart from the others, and its turns shrink by the extra cost. | `bad_signature` |
| A client that does not read | Results are buffered, up to 2 million per shard. Then the stream with the most is closed. | `RESOURCE_EXHAUSTED` |

The throttle takes two ticks to reach the sources, and until then they debit as much of the offered load as the cores can execute.
A replica holds only the slices that its next blocks read, so the cost of a
block or a restart does not grow with the backlog.

These files in `workloads/` produce each overload:

| Workloads | Overload |
|---|---|
| `hot_account`, `hot_account_costly`, `hot_moving` | One recipient at a time |
| `hot_forwarder`, `hot_forwarder_costly` | Accounts that forward their credits |
| `warm_accounts`, `many_ranges`, `shard_flood` | Many recipients of one shard |
| `heavy_senders`, `greedy_connection` | One sender or connection |
| `overload`, `costly_overload` | The servers' cores; use `--server-cores 8` |
| `hostile_traffic` | Expired, duplicate and forged payments |
