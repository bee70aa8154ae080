# Planner

**Subject:** Open ranges, the per-account cap, group shape and back-pressure

**Status:** Current

One account can receive 40,000 credits per tick and, at 200 execution rounds, execute about 3,500.
Everyone else must not notice, the account must stay busy, and its own delay must stay under 10 s.

The figures come from `cargo run --release -p rubicon-payments --example build_benchmark -- isolation
groups backlog`: the real engine on one shard, with the sources modelled as obeying a header two
ticks later. Delays are the largest from block 35 to 80, in blocks beyond the first possible one; 46
means that the message never ran. Counts are deterministic. Times are from a shared, busy 32-core
machine. `max_account_work` was 720,000 in these runs.

## Ranges and throttles

40,000 credits per tick to one account, and 450 to ordinary accounts of its shard:

| Reader | Throttle | Hot credits/s | Ordinary delay | Hot delay | Ordinary refused of 20,700 |
|---|---|---|---|---|---|
| `max_open_ranges = 0` | None | 5,199 | 46 | 46 | 0 |
| `max_open_ranges = 0` | Admit count | 5,883 | 3 | 3 | 18,814 |
| Ranges | None | 5,883 | 0 | 46 | 0 |
| Ranges | On/off | 5,541 | 0 | 21 | 0 |
| **Ranges** | **Admit count** | **5,883** | **0** | **3** | **0** |

Ranges alone isolate the others. The throttle alone bounds the delay, but refuses 91% of them.

The starting design refused everything while an account was listed. Each lift then admits two ticks of
unlimited traffic before the next header can stop it: 21 blocks, or 12.6 s. So a header publishes how
many transfers to admit, from a proportional controller with a target of three blocks and a gain of
1/4. The gain was chosen on paper: at 1/3 with a target of two, a lag of three ticks empties the
backlog, which unlists the account and lets the next burst in. An account stays listed until its range
closes for the same reason.

The same load spread over many accounts, with half the default block work so that it overloads the shard:

| Accounts | Throttle | Credits/s | Ordinary delay | Warm delay |
|---|---|---|---|---|
| 600, under their quota | None | 35,641 | 37 | 37 |
| 600 | Admit count | 35,985 | 3 | 3 |
| 150, with ranges | Admit count | 35,336 | 3 | 5 |

## The per-account cap

| `max_account_work` | Hot credits/s | Build time |
|---|---|---|
| 360,000 | 2,941 | 45 ms |
| 720,000 | 5,883 | 80-91 ms |
| 1,440,000 | 11,765 | 173 ms |
| 2,880,000 | 23,530 | 327 ms |

The slot delays every other payment of the block, and they may lose only 10% of 1.3 s. I first set
720,000, assuming 100 ns per round; it measured 113 ns. The default is 660,000, which gives 5,393
credits/s.

A work unit began as 1 µs. A plain credit to a loaded account takes about 0.05 µs, so at a minimum of
one unit no single cap could admit 150,000 plain credits and also hold a costly slot to 70 ms. The unit
is now 100 ns, and a message's fixed cost (`message_overhead_work`) is charged to the block but not to
the slot. That charge also keeps the largest slice under the network's 64 MiB.

## Group shape

18,000 messages of 400 rounds with Zipf receivers on 8 threads; medians of three runs on the busy machine:

| `max_group_slots` | `max_slot_work` | Build time, ms |
|---|---|---|
| **Unlimited** | **Unlimited** | **161, 177, 179** |
| 1,024 | Unlimited | 207, 199, 256 |
| 100 | Unlimited | 356, 410, 280 |
| Unlimited | 10 messages | 249, 200, 169 |
| 100 | 10 messages | 347, 294, 260 |

Nothing created in a block runs in it, so a second group adds a barrier and no freedom. The default is
one group, with the heaviest tasks started first.

## A long backlog

| Queued for one account | Build | Re-plan | Segments needed |
|---|---|---|---|
| 30,000 | 80 ms | 0.13 ms | 1 |
| 3,000,000, while the reader skips 750,000 per block | 85-87 ms | 5-7 ms | 25-26 |
| 3,000,000, afterwards | 80 ms | 0.13 ms | 1 |

## Not solved

The cap covers internal messages only. Every external gets its outcome in its block, so one sender's
costly payments can make a slot as long as `max_external_work`; only admission can bound that.
