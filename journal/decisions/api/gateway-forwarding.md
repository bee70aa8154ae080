# Gateway forwarding

**Subject:** How the gateway forwards payments and reads

**Status:** Partly superseded: unverified routing by [Client trust](../clients/client-trust.md)

Targets: one gateway core forwards 50,000 payments/s, and a read takes under 2 ms at p99 during `standard.toml`.
The first is met. The second is not.

All figures are from `examples/measure_api.rs` in `rubicon-gateway`, against a devnet on a 32-core EPYC (Zen 5) virtual
machine that ran builds and simulations at the same time (load average 50 to 180). Run it with
`cargo run --release -p rubicon-gateway --example measure_api -- --seed N`, with the seed in the devnet's `opening.json`.

## Collecting a stream's payments

A client batch of 250 payments every 5 ms splits into 64 requests of 4, so 12,800 writes per second on 64 connections.
With the gateway pinned to one core, a release build took 10.6, 15.7 and 12.7 µs per payment on 64 shards, and 8.2 µs on 16.
That pointed at cost per request rather than per payment. A lane now waits `forward_interval_ms` between requests that are not full.

Alternating runs, dev profile, 64 shards, 200,000 payments at 50,000/s. CPU includes connecting and about 500 reads.

| `forward_interval_ms` | Gateway CPU per payment, µs | Settlement p99, s |
|---|---|---|
| 0 | 18.1, 19.5, 17.9 | 1.44, 1.33, 1.34 |
| 20 (default) | 14.0, 13.9, 12.4 | 1.33, 1.32, 1.34 |

It saves 27% with no visible latency. I expected more from a quarter of the requests; the remainder was not profiled.
An earlier series on a saturated machine was inconclusive (11.3, 10.8, 10.2 against 9.5, 8.5, 12.3), because a starved gateway
batches by itself. In one of those runs, at interval 0 with a p99 of 6 s, 18 of 200,000 payments did not settle. The tool did not
yet print statuses; see [below](#payments-that-do-not-settle). The SDK's own default is 0, since a direct caller already batches.

## Payments that do not settle

`measure_api` ends only when every payment has a result, so those 18 had one. I suspected that a reconnect lets a payment overtake an
earlier one. Reading the lanes, sessions, queue and pool found no such path for one stream: every session sends the unanswered payments in order, and
a term's end closes its sessions. (A copy on a second stream is [another matter](../admission/admission.md).) I then ran `measure_api` against a devnet of 8 shards, at 6,250 payments/s for 12 s, and compared
its results with the collators' `rubicon_admission_refusals_total`.

| Fault | Runs | Results other than `settled` |
|---|---|---|
| Whole devnet on one shared core, 18,000/s | 4 | 6,406 `overloaded` in one run, with a p99 of 11.5 s |
| Random processes paused for up to 2.5 s | 6 | None |
| The gateway, or it and one collator per shard, paused for up to 12 s | 12 | None |
| The gateway killed twice | 3 | None |
| Both collators of a shard can be paused, for up to 5 or 12 s | 24 | `destination_congested` in most; 972 `superseded` in one, whose counters were not recorded |
| One shard stopped, and the gateway killed | 3 | In one, 8,122 `destination_congested` and 88 `superseded`. The collators had counted 8,246 such refusals |

Every payment got exactly one result. Starvation gives typed refusals: `overloaded` after 7 s in the queue, which fits the original run's
p99 of 6 s, and `destination_congested` while a shard is stalled. The 18 were probably such refusals, which the tool does not retry.

`superseded` is a refusal that was lost with its connection. The collator refuses payment k and accepts k + 1, which `allow_gaps` permits; the
SDK then resends k. The answer is true and final, and a client that had seen the refusal would get it on its own resend. Preventing it
would mean refusing k + 1 too, which is what `allow_gaps` exists to avoid. So the code is unchanged, and the API's manual states it.

## Connections

At first all client streams shared one connection per collator, and each single payment was its own call on it. Reading the
collator's code showed two problems, so neither was measured. It shares capacity out by connection, so one flooding client would
have delayed all others. And a call holds an HTTP/2 stream until settlement, which capped single payments at the stream limit
per second. Now each client stream has its own connections, and single payments share one stream per shard.

## Routing without a master chain follower

A follower would verify ownership, but needs the peer network. The gateway instead uses the SDK's routing: four collators are
watched at once, and the highest master height wins. The cost is trust: a Byzantine collator that reports a false height can
misroute a gateway until it restarts. It cannot forge a proof. Trying a shard's other collator after a failure was rejected: a
partitioned former owner accepts the stream and never answers.

With the owner paused and the gateway killed during a payout of 100,000 rows, every row settled exactly once in 5.5 s.

## Reads

| Case | p50, ms | p99, ms |
|---|---|---|
| `GET /health`, idle, no second hop | 0.24-0.34 | 0.65-0.83 |
| Balance over HTTP, idle, 4 gateway threads | 0.94, 1.10 | 2.4, 2.3 |
| The same, 1 gateway thread | 0.85, 0.86 | 1.7, 4.3 |
| Balance over gRPC, 64 shards, 50,000/s through the same one-core gateway | 1.3-1.8 | 8-17 |

A request that does nothing already takes 0.3 ms here, so waking threads on two hops probably explains most of the idle time.
During `standard.toml` on an otherwise idle machine (`rubicon host` with a gateway, `bench --api`, `--rate 0`), 690 reads each: balance
p50 0.96 ms and p99 7.3 ms; status with the sender 1.03 and 4.5 ms.

### Where the tail comes from

I guessed the state's lock or the admission actor. It is mostly the wait for a core. `measure_api` now times a control: a call that the
gateway refuses by itself. The runs below are `standard.toml` cut to 16 shards and 37,500 payments/s, on 12 cores shared with compilers, with
temporary timers in the collator. Five runs of about 900 reads each, with 2 to 6 cores idle on average:

| | p50, ms | p99, ms |
|---|---|---|
| Control, one hop | 0.56-0.63 | 3.1-6.0 |
| Status with the sender | 1.3-1.5 | 6.4-9.7 |
| Balance | 1.3-1.4 | 7.9-13.2 |
| Of a status: the admission actor | 0.02 | 0.11-0.20 |
| Of a balance: the state's lock | 0.001 | 0.6-2.0; about 1% wait over 1 ms |
| Of a balance: the replica reaching the newest final height | 0.002 | Under 0.2; 0.5 to 0.9% wait over 1 ms |

So a call that touches no collator already misses 2 ms. All replicas build at the same tick, and a read needs a core in three processes.
The lock and the wait for finality explain only why a balance is slower than a status.

| Attempt | Result, three alternating pairs |
|---|---|
| Take the write lock on the compute thread, not while the job is queued. It needs a second lock to order the updates | Lock waits over 1 ms fell from 1.6, 1.7 and 1.3% to 1.2, 0.3 and 0.9%. With the wait for finality, 1.8, 1.9 and 3.9% became 2.3, 2.1 and 1.9%. Not kept |
| A scheduler slice of 0.2 ms for the async threads (`sched_setattr`) | Status p99 5.0, 6.1 and 13.9 ms against 9.7, 8.0 and 6.4. It followed the other load, so this is inconclusive. Not kept; worth repeating on an idle machine |
| A copy-on-write view of the final state | Not built. A block touches nearly every page of a small shard, so each would copy the state |

Reads on a machine where the gateway and the collators have their own cores were not measured.
