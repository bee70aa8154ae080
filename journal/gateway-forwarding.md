# How the gateway forwards payments and reads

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
yet print statuses, and six later runs settled everything. The SDK's own default is 0, since a direct caller already batches.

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
p50 0.96 ms and p99 7.3 ms; status with the sender 1.03 and 4.5 ms. The tail is probably the builds at the tick, which hold the state's lock.
