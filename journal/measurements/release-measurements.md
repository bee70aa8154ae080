# Release measurements

**Subject:** Every single-machine workload on 0.5.0, and its comparison with three earlier releases

These are the single-machine workloads on efb1e97, on one virtual machine with 32 Zen 5 cores and 125 GiB. Its host withheld up to 12% of the CPU time.
The only later change to the servers is the [fix of a stall](../reviews/release-check.md#findings) in 5e0e03b. Every audit was clean.
[The page of 0.5.0](figures-of-0.5.0-and-0.6.0.md#results) has the rows that are not here.

## Against earlier releases

Each release ran its own `rubicon bench` on today's workload file, with `--duration-scale 0.3`, so 12 s are measured. The four took turns three times, in a rotating order,
on the otherwise idle machine. Every payment settled. CPU times are in µs per payment, in the order of the runs.

| Workload | Commit | p99 (ms) | All servers | Verifiers | Collators | Verifier memory |
|---|---|---|---|---|---|---|
| `standard` | b7aedc4 (0.1.0) | 1,317; 1,312; 1,313 | 72.3; 72.5; 72.9 | 40.3; 40.5; 41.1 | 32.0; 32.0; 31.9 | 1.3 GiB |
| | de83316 (0.3.0) | 1,283; 1,283; 1,280 | 56.7; 57.0; 56.3 | 31.8; 32.1; 31.9 | 24.9; 24.9; 24.4 | 1.0 GiB |
| | 5743c49 (0.4.0) | 1,255; 1,252; 1,285 | 41.8; 41.4; 47.6 | 18.8; 18.6; 21.3 | 22.9; 22.8; 26.3 | 1.3 GiB |
| | **efb1e97** | 1,286; 1,253; 1,258 | 45.0; 39.7; 42.7 | 19.5; 17.2; 18.6 | 25.6; 22.5; 24.1 | 1.6 GiB |
| `peak` | b7aedc4 | 1,381; 1,369; 1,380 | 51.4; 51.7; 52.5 | 30.9; 31.4; 31.2 | 20.6; 20.3; 21.3 | 1.7 GiB |
| | de83316 | 1,324; 1,316; 1,321 | 45.0; 44.0; 45.7 | 27.8; 27.2; 28.1 | 17.2; 16.8; 17.5 | 1.2 GiB |
| | 5743c49 | 1,282; 1,291; 1,289 | 32.5; 34.4; 34.0 | 15.8; 16.7; 16.5 | 16.7; 17.6; 17.5 | 1.5 GiB |
| | **efb1e97** | 1,286; 1,301; 1,290 | 31.1; 32.6; 32.1 | 15.2; 15.5; 15.3 | 15.9; 17.1; 16.8 | 1.9 GiB |

By the medians, the servers take 0.59 and 0.62 of the CPU time of b7aedc4, 0.75 and 0.71 of de83316's, and 1.02 and 0.94 of 0.4.0's.
**So `standard` ties with 0.4.0, and a verifier uses 25 to 30% more memory.** The slowest `standard` runs of those two had 6 and 8% of their CPU time withheld.
The [targets](one-machine-targets.md#speed) are still missed: all servers 0.75 for 0.5, verifiers 0.55 for 0.4, and collators 0.96 for 0.55.

A first series of `peak` was stopped because a build had begun on five cores. Its p99 and CPU times were 1,381 ms and 54.2 µs for b7aedc4; 1,310 and 43.9 for de83316;
1,308, 1,346 and 35.6, 38.1 for 0.4.0; and 1,290, 1,303 and 30.6, 32.8 for efb1e97.

## Other workloads

One run each, while low-priority builds and tests shared five of the cores. A p99 is that of the settled payments. The rates are the files', so `overload` and
`greedy_connection` offer about two and four times the capacity, and not five, and `hostile_traffic` stays below it.

| Workload | Scale; server cores | Result |
|---|---|---|
| `smoke` | 0.3 | p99 1,220 ms |
| `contended`, without spinners | 0.3; 8 | p99 1,255 ms |
| `catch_up --disk-budget-mib 512` | 1 | None refused. **The worst second has 1,914 ms at the cut, and 2,567 at the return** |
| `restart_all` | 1 | None refused. Resumes 0.8 s after the restart |
| `restart_replay` | 1 | None refused. Resumes after 1.0 and 1.1 s. **4 of 388,713 payments were superseded** |
| `faults` | 0.6 | 2,294 of 530,220 ordinary payments refused as congested; p99 5.9 s |
| `heavy_senders` | 0.6 | None refused; p99 at most 1,243 ms |
| `hostile_traffic` | 0.5; 8 | No good payment refused; p99 at most 1,237 ms |
| `hot_forwarder` | 0.4 | None refused at 43,000/s; p99 at most 1,239 ms |
| `hot_forwarder_costly` | 0.7 | 61% of the hot traffic refused, and no other; p99 at most 1,245 ms. The throttle lifts |
| `hot_moving` | 0.7 | 9 to 50% of the hot traffic refused; p99 3.0-3.7 s. No other refused; p99 at most 1,274 ms |
| `warm_accounts` | 0.7 | 61 to 92% into the hot shard refused; p99 3.0-10.8 s. No other refused; p99 at most 1,221 ms |
| `many_ranges` | 1 | **No range opens, and the burst takes 34 s.** Meanwhile nearly all payments into its shard are refused. Others have a p99 of at most 1,218 ms |
| `overload` | 0.6; 8 | Of 500,000/s, 10% and then 48% are refused; p99 4.5 s. At 50,000/s afterwards, 0.4% are |
| `greedy_connection` | 0.7; 8 | 243,000 of 900,000/s settle. The light connection has no refusal; p99 1,718 ms |
| `shard_flood` | 0.6; 8 | 62% of the flood refused. No unrelated payment refused; p99 2,159 ms |
| `costly_overload` | 0.6; 8 | 12,800 of 60,000 transfers/s settle, and 219 of 1,000 payouts/s. Blocks are up to 1,255 ms apart. In the next 7 s, 7% are refused; p99 8.0 s |
| `slow_blocks` | 1; 4 | Every accepted payment settles; p99 8.7 s. Blocks are up to 1,734 ms apart |

`replacement.toml` ran on 5e0e03b, through `scripts/replace_members.py` at 30,000/s, on a busy machine. Every payment settled. During the changes, p99 was 1,252 ms, and blocks were at most 617 ms apart.

## Unexpected results

The first three were run again on the idle machine, beside e3fd27d, which precedes the last changes to the window and to consensus.

| Workload | Further runs | Conclusion |
|---|---|---|
| `catch_up` | The worst second has 1,829 ms, at the cut, and the return stays under 1,400. e3fd27d has 1,578, at the return | The target of 1.5 s is met in only some runs. Three further alternated pairs show no regression: 1,351, 1,476 and 1,580 ms for 5e0e03b, against 1,774, 1,767 and 1,867 |
| `costly_overload` | After the payouts, 0.4% are refused, at a p99 of 6.7 s. With e3fd27d, 6% are, at 6.7 s | The first run was probably disturbed |
| `many_ranges` | 0.4.0 and e3fd27d also open no range, and take 34 s | **The workload no longer [reaches the limit](../decisions/engine/many-ranges.md).** The cause was not diagnosed. Only tests with small limits cover it |
| `restart_replay` | On contended cores, e3fd27d superseded 24, 4 and 16 payments, and 0.4.0 52 and 5. In the first of those runs, most were scheduled far from a restart | Probably the [known race](../decisions/admission/admission.md#resends-overtake-their-predecessors) of a copy on a second connection. The API page now states it |
