# One-machine targets

**Subject:** The isolation and CPU targets, met and missed

The isolation and CPU work had targets for one 32-core machine. These runs are on otherwise idle Zen 5 virtual machines, with the methods of
[the page of 0.5.0](figures-of-0.5.0-and-0.6.0.md#one-machine). Figures are of ada5827, and those after *then* of 839af4f with the changes of 713dd17 and 4ff9b78, on a second machine.
Both are slower than the one on which the targets were set: at 500,000/s, 0.4.0 (5743c49) took 28.5 µs there, and 39.0 here.
Runs are shortened, so first-touch page faults weigh more than in a long one. The first runs at 700,000/s, on 6 cores and at 250,000/s on one shard were profiled for 5 s.

## Isolation

| Target | Result | Verdict |
|---|---|---|
| Peer floods: p99 within 10%, block intervals at most 1.2 s | At most 1.01 times; 600 ms of chain time, in 34 floods | Met |
| API floods: 2 GiB, p99 1.5 s | 1,550 MiB and 1,318 ms; then 1,496 and 1,326 | Met |
| `catch_up`: none refused, no second above 1.5 s, votes within 20 s | None; 1,566 ms at the return, then 1,402, and 1,809 at the cut; 3 s | One second is too slow in two runs of three |
| 32 spinners: no owner change, under 15,000 refused, gaps at most 2.2 s | None; 771, 0, 14,462; 1,615, 1,717, 1,920 ms | Met |
| 8 spinners: no second above 2 s | 1,642, 1,672, 1,627 ms | Met |
| `shard_flood`: no unrelated payment refused | None, then 14,320. Their p99 is 3,345, then 3,781 ms | Missed |
| Restart beside 4 spinners: 5 s | 4,085, 3,544, then 2,181 ms | Met |
| 1,000 concurrent payments: 3 s | SDK 0.88, 0.70, 1.87 s; Python 2.26, 2.28, 2.29 s; Python threads 3.98, 4.57, 4.02 s | Met, except with threads |

## Speed

| Target | Result | Verdict |
|---|---|---|
| `peak_700k`: p99 1.5 s, lag 20 ms | 576,000/s settle, with a lag of 7.7 s; then 607,000 and 5.7 | Missed |
| 160,000/s on 6 cores: p99 1.5 s | 31,000/s settle | Missed |
| Collators' CPU: 0.55 of 5743c49 | At 300,000/s, 22.3, 22.7, 20.8 µs against 24.8, 22.9, 21.7, so 0.95. Then at 500,000/s, 18.8 and 20.1 against one run at 19.0 | Missed |
| `peak`, verifiers' CPU: 0.4 of de83316 | 21.1, 20.9, 20.1 µs against 36.3, 36.9, 34.7, so 0.58 | Missed |
| `standard`, all servers' CPU: 0.5 of de83316 | 56.5, 58.3, 53.3 µs against 73.1, 74.9, 72.3, so 0.76 | Missed |
| The same with AVX2 only: 0.7 | de83316 cannot select its kernel, and no such machine was available | Not measured |
| Bytes received and logged: 85 and 110 | 101 and 122; see [compact encodings](../decisions/protocol/compact-encodings.md), also for committees | Missed |
| `peak_500k` through two pruning cycles: p99 1.5 s | All settle, at 1,746 ms | Missed |
| `single_shard` at 250,000/s: p99 1.5 s | 221,000/s settle, at 3,165 ms; then all, at 2,053 and 2,295 | Missed |
| Proved reads: p99 3 ms | 10-13 ms through a gateway, where a call that does nothing takes 2-7 | Missed |
| Random receipts: 2,000/s | 8,010/s, on a shared machine with a load average near 10. Two runs on the idle ones hit my timeouts of 45 and 50 s; exporting the sample takes 40 s, about a tick per shard | Met |

## Profiles

- **700,000/s** needs 45 µs per payment on 32 cores. The servers take 39.6 and the bench 11.9, and 5% of the machine was idle. The verifiers' signature
  kernel has about 15% of the samples, the collators' library 8%, and zeroing new pages 7%. No other function has 2%.
- **Six cores.** Between 150,000 and 500,000/s, the collators fit 2.1 cores plus 16 µs per payment. So 160,000/s needs about 9 cores with the verifiers and the bench.
  Under that overload the async threads, which have the highest priority, took 62% of the busy samples, and goodput fell below the 40,000/s that the same cores hold.
  At 60,000/s, a collator's time is 22% library checks of small batches, 20% kernel and 8% tokio. No crate of ours has over 4%.
- **`shard_flood`.** The throttle opens and closes about every 12 s. While it is open, `owner_checks` binds, and unrelated payments probably wait behind the flood in their connection's queue.
- **One shard.** Blocks held 152,520 debits, which is `max_external_bytes`, but only about 134,300 credits. An announcement before the tick gets
  `max_block_work - max_external_work`, and the busiest recipient's range reserves a quarter of that, although it uses 3%.

## Attempts

| Attempt | Result |
|---|---|
| A scheduler slice of 0.2 ms for the servers' async threads, for reads | p99 of status and balance 10.8 and 7.4 ms, against 10.4 and 11.5, from 300 reads each. Not kept |
| 16 threads instead of 8 for the bench, which verifies a tick's results at once | `peak_500k`: 1,450 ms alone, and 1,455 and 1,492 with the next two rows, against 1,556, 1,531, 1,473 and 1,566. Kept. The pruning run was not repeated |
| The bench signs in a task of its own, 50 ms ahead | One shard at 250,000/s: lag 90 and 169 ms, against 738 and 660. Kept |
| A queue above the early budget is announced at the tick; `max_external_bytes` is 28 MiB | With the row above, 250,000/s settle against 221,000 and 232,000; not measured apart. Tick to final rises from 54 to 90 ms at p50. In `hot_account --rate 280000` it rises from 54 to 68, with an equal p99. Kept |
| A lower `max_external_work` or `reserved_range_work` instead | Not built. By calculation, the first would limit `single_shard_costly`, and the second would slow every backlog |

One shard still misses its p99. A short block leaves a backlog, and the next blocks have only 11% of spare bytes to clear it.

## A wrong guess

The first run of 0.4.0 at 500,000/s settled only 276,000/s, and I blamed that version. It had followed a run that used little memory. All three later runs in that
position were slow too, with a p99 of 2,375, 2,089 and 2,155 ms, and their set-up took 8-10 s instead of 5. The host probably takes free pages back, and
[supplies them slowly](../decisions/runtime/allocator.md). After a large run, 0.4.0 held the load at 1,519 ms. Those three runs all had 16 bench threads, so they do not rule out a cost of that change.
A verifier grows to 2.3 GiB at that load, and its floor on a shared host is 768 MiB. A higher floor was not tried.
