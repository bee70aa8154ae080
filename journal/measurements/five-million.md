# Five million

**Subject:** Up to half of `scale_5m.toml`, and why one-core leaders fall behind on 1,000 machines

The targets were 5 million payments/s in committees of 23 on 1,100 server cores, and 2.5 million on about 1,000 small machines.
Both were missed. The first held the equivalent of 4 million at half of its size, and was not run in full. The second was run twice, and settled 1.57 million
with refusals. All runs are single, on Zen 5, and their audits verified one signature in 16.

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

## Half of the size, and a quarter again

These are of efb1e97, after the changes for [the hottest shard](hot-shard.md). [The page of 0.5.0](figures-of-0.5.0-and-0.6.0.md#committees-of-23) has the rows.

| Target | Result |
|---|---|
| 4 million/s for 120 s | Its equivalent held at half of the size, at 1,478 ms |
| 5 million/s for 120 s | Missed at a quarter: 3,033 ms, and 339,588 refused. So the rehearsal does not predict success at full size |
| A collator loses a quarter of its time | 1,436 ms against 1,445 before, at the equivalent of 4 million. It was not the hottest shard's, which [can saturate](hot-shard.md) |
| A collator destroyed and 5% of the validators without power, within 2 s | 2,205 ms: missed, but at all of the rate that holds, where the target has 80% |

The run at 5 million is worse than the earlier 1,575 ms. It was much longer, and its first 9 s were within 1,531 ms. The hot account also had 20% of the payments instead of 15%.
In the logs' last 400 lines per process, 293 blocks named `owner_checks` and 26 `quorum_grant`. The median validator's machine was 77% busy and the busiest 92%;
the collators' were 64% and 76%, and their hosts took up to 17% more. The hottest shard's export fell behind at height 89, despite the 48 retained blocks.
The audit then counted 2.65 million violations, and those that I read were answers for the blocks that it lacked. Its verdict now says that it is incomplete too.

I meant to run 5 million at half of the size, on the same chain. But the audit starts at height 1, which the first run had pruned.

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

I had not rehearsed this layout, because 0.4.0 had run 900 processes well. But those were on 150 four-core machines. The run cost 337 core-hours.

## What kept the leaders late

One busy 32-core machine could not run 964 processes. So the rehearsal had 150 one-core machines for the consensus processes, 100 for the other 750 verifiers,
and 12 for the collators. It reproduced the failure without load, although every process by then dialed the next six leaders in advance (896ef45).

| Build | Period | Terms nullified | Mean ms from tick to final | Most MB received by a validator |
|---|---|---|---|---|
| e3fd27d | The first 25 s | 7 | 1,239 | 98 |
| One vote per validator, keepalives and adaptive probe timeouts | The first 30 s | 4 | 650 | 50 |
| Also the next three changes (8d02ca2) | 10 s, from 10 s after the start | 0 | 139 | 2 |
| The same at 5,000 payments/s | 14 s | 0 | 526 | 12 |
| The same, with two leaders paused for 2 s | 23 s | 2 | 354 | 11 |

The rows are not a controlled comparison. The first two include the start and the third does not, and a stray spinner at a low priority shared each core for 14 s of the first.
My start times were also too early for the generator, so the first two rows never got their load.

| Cause | Change | Cost |
|---|---|---|
| The leader received 900 votes per tick, and put most of their signatures in its block | A validator's processes report to its consensus process, which votes once | A hop, and the vote waits for most of its machines |
| Dialing ahead sent nothing on an open connection, so its tunnel expired | Collators send a keepalive to one upcoming leader per block | 64 empty records per block |
| After a stall, 150 validators each forwarded 64 or more certificates: 13 MB (computed) | Each forwards four shards at a time, and requires only those | A leader that omits many shards is refused with high probability, not with certainty |
| A follower subscribed to another validator every 350 ms of a stall, so a validator sent 1 MB per block | It polls, and subscribes only to one that is ahead | A round trip when a provider does fail |
| All 964 processes asked the leader for its clock each second | A validator's other processes ask its consensus process | |
| A one-core leader sent 3.5 MB per block, mostly copies of two certificates | It uses relays | A hop. Not measured alone |

I rejected offers that the leader answers with a request. They save the bytes but not the messages, and add a round trip to a duty of 100 ms.

Two weaknesses of the single vote remain, both found by reading. A process that wrongly finds its consensus process unreachable votes too, and its vote can replace the
validator's for that tick. A consensus process that is behind sends the whole vote to an old leader. Acknowledgements cover both after 400 ms.

## 980 machines

This is ffedc80, without 225cd4c and 77d99a7, which change the owner's checks and pacing. There were 150 validators of six one-core machines, 64 two-core collators, 5 million accounts and committees of 23.

| Offered/s | Length | Result |
|---|---|---|
| 1,000,000 | 10 s | None refused; p99 2,415 ms, and 1.5 to 1.6 s in half of the seconds |
| 1,750,000 | 8 s | Finality falls seconds behind; 4% refused |
| 2,500,000 | 60 s | 1,572,000/s settle, with a p99 of 13.9 s; the rest are refused |
| 2,500,000, while 50 machines lose power for 8 s | 27 s | 2,009,000/s settle, with a p99 of 9.1 s |
The rehearsal predicted a stable chain, but not a p99 of 1.5 s. I ran it to learn the rate that holds, and that was a poor use of the budget: it cost 399 core-hours, where I had
estimated 280. Starting the machines took 14 minutes and copying the files 3. What was left did not cover `scale_5m.toml` or `rated_triple.toml` at full size.

| Median over 142 consensus processes | No load | Mostly 1 million/s | 1.75 to 2.5 million/s |
|---|---|---|---|
| Vote sent, mean ms after the tick | 32 | 64 | 399 |
| Proposal received | 79 | 130 | 2,196 |
| Final | 205 | 320 | 2,905 |
| Terms nullified | 1 in 15 s | 2 in 24 s | 11 in 46 s |
| Machine busy; taken by its host | 25%; 2% | 49%; 4% | 56%; 12% |

So most verifiers were not saturated: all 900 used 216 cores. At 1.75 million/s, finality fell over a tick behind. From then on each shard block needed a standalone certificate, which
its owner also broadcast every tick, and a master block took 1.2 s. The chain improved after 50 s, to between 1.7 and 2.3 million/s, but did not return to one tick.
The first payments also took 5 s, probably while each verifier first contacted its providers of slices. The audit was clean, through the power loss too.

Next I would let a tick vote count for its block's ancestors, or keep the previous tick's votes at the leader. A late master chain would then need no certificates, and
being late would cost no more than being on time. A layout that gives the consensus process two cores and no shard has not been tried.
