# Five million

The targets were 5 million payments/s in committees of 23 on 1,100 server cores, and 2.5 million on about 1,000 small machines.
The first was rehearsed at a quarter of its size and not run in full. The second was run, and failed. All runs are single, on Zen 5, and their
audits verified one signature in 16.

## Roofline

At 5 million/s a shard takes 78,000 payments/s, and a validator is in 9.8 committees, so it re-executes 767,000/s.

| Role | Cores | CPU at 5 µs and 14 µs per payment | Sends, scaled from 0.4.0 at 4 million/s |
|---|---|---|---|
| Validator | 6 | 3.8 cores | 101 MB/s, on links that carried 60 to 140 |
| Collator | 3 | 1.1 cores | 85 MB/s, nearly half of it the audit's export |

The busiest recipient gets 250,000 credits/s. That was 91% of `max_account_work`, so one late block would have delayed its credits for ten more.
The default is now 1,000,000, of which it uses 60%.

## A quarter of the size

37 validators, 16 shards and 12.5 million accounts give each validator and each shard its full load. A further 15% of the payments went to one
account, so that the busiest recipient had about its full-size rate.

| Cores per validator; per collator | Offered/s | At full size | Result |
|---|---|---|---|
| 6; 3 | 1.0 million | 4 million | p99 of 1,360 and 1,364 ms in two phases; none refused |
| 6; 3 | 1.25 million | 5 million | 1,575 ms; none refused. The limit on blocks was `owner_checks` |
| 5; 5 | 1.25 million | 5 million | 1.146 million settled |
| 5; 5, with a collator's machine destroyed and two validators' power cut | 1.0 million | 4 million | 1,503 ms; the worst second 2,629 ms |

So neither role has a core to spare. The audits of the first two rows were clean. In the last, the hottest shard's export fell behind the pruning of
its inbound slices, and the audit failed for lack of blocks. Two changes followed: the bench reads each export ahead of its audit, and a replica keeps the
slices of its last 48 blocks, up to 256 MiB, for an export that lags.

## 972 machines

900 one-core verifiers, 64 two-core collators and 8 generators, with 5 million accounts.

- Of 2.5 million/s, 956,000 settled, with about 3 s from tick to final. The audit was clean.
- **The master chain was already unhealthy without load.** Terms were nullified one after another, for omitting an overdue certificate, and a
  finalization took 1.1 s on average.
- The 50 machines that lost power all ran consensus processes, by a mistake in my choice of them. That is a third of the validators, so the chain stood
  still until they restarted.

The likely cause is that a leader who follows a nullified term gets about 1,000 new connections at once, on one core. Verifiers sent to the next leader only
in the last two views of a term, which a nullified term never reaches. So one failed term makes the next fail. These machines' tunnels also delay the first
packet to a peer after 30 s without traffic, by up to seconds when many start together. I did not confirm either.

Each process now contacts the upcoming leaders during every term (896ef45), and the leader verifies
[late certificates](five-times-the-rated-load.md#a-master-chain-that-is-late-stays-late) ahead of its builds. Neither change has run at this size.

I had not rehearsed this layout, because 0.4.0 had run 900 processes well. But those were on 150 four-core machines. The run cost 337 core-hours,
which is why `scale_5m.toml` was not run at full size.
