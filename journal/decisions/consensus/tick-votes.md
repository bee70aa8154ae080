# Tick votes

**Subject:** The path from a stored block to finality

**Status:** Partly superseded: the certificates of late blocks by [Cumulative votes](cumulative-votes.md), and the routes between sites by [Site collectors](site-collectors.md)

## Problem

With 150 four-core validators, a block had its certificate about 100 ms after the tick, but was final after 267 ms on a LAN,
and after 688 ms with a 60 ms round trip. Each validator signed 64 BLS votes and verified 64 BLS certificates per tick.

## Every hop and wait

| Step | Hops before | Hops now | Waits and CPU before | Now |
|---|---|---|---|---|
| The owner's sealed proposal and last batch reach the verifiers | 2 | 2 (1 without a batch) | | |
| The rest of the build, and a log sync | | | About 100 ms | Not changed here |
| Vote | 1, to the owner | 1, to the leader | 64 signatures, 13 ms; 64 messages | 1 signature; 1 message; up to 25 ms per straggler |
| Certificate to the leader | 1 | 0 | 1.8 ms at the owner; 48 ms at the leader | 7.7 ms at the leader, as the votes arrive |
| The leader waits for stragglers | | | 0, or 20 to 60 ms | The same rule. The shards now get their quorums together, which selects the 20 |
| Master proposal | 2 | 1 | 48 ms at each validator | 1.4 ms |
| Notarize vote | 1 | 1 | | |
| Notarization, and a log sync | 2 | 1 | | |
| Finalize vote | 1 | 1 | | |
| Finalization | 2 | 1 | | |
| Provider to collator | 1 | 0 | | |
| Answer to the client | 1 | 1 | | |
| **Tick to final at a collator** | **13** | **8** (7) | | |

The measured 14 one-way delays are one more than I can find in the code. Slow start of an idle TCP connection on the 37 KB
proposal would explain it, but I did not confirm that.

**The floor** with one leader and two voting rounds is 7 hops, the last piece of the build and two syncs. At a 60 ms round trip that is
210 ms plus about 50 ms, and at 180 ms it is 630 ms, which exceeds a tick. Votes from all to all would save two hops, but cost
each validator 600 messages per block, or about 90 ms of CPU on the test machines. On a LAN the floor is the leader's CPU: it receives 450 messages
per tick and sends about 500, which at 0.15 ms each is 140 ms, or 35 ms on four cores.

## What a vote signs

`cargo run --release -p rubicon-master --example certificate_cost`, fastest of nine, on one core of a 32-core machine at a load average
of 50. BLS took 28 ms there in [an earlier run](shard-certificates.md). One tick of 64 shards, with committees of 150:

| Design | Signing per validator | Messages to the leader | Leader | Each voter | Bytes in the block |
|---|---|---|---|---|---|
| Per-block BLS votes, sent to the leader too | 13 ms | 150 if packed, of 8 KB | 48 ms in one batch, plus summing | 48 ms | 4,608 |
| The same with Ed25519 | 0.8 ms | 150, of 6 KB | 12 ms | 12 ms | 415,488 |
| **One Ed25519 signature per list** (chosen); each block misses 1% of the validators | 0.012 ms | 150, of 2 KB | 7.7 ms | 1.4 ms | 10,232 |
| The same, and one owner gives each validator a different block | | | 8.4 ms | 1.6 ms | 13,598 |
| The same, and 16 owners do | | | 9.7 ms | 1.6 ms | 62,987 |

| Committees of 23 | Messages to the leader | Leader | Each voter | Bytes |
|---|---|---|---|---|
| Ed25519 certificates from the owners (before) | 64 | 1.8 ms | 1.8 ms | 66,304 |
| Tick votes, two shards per process | 735 | 20 ms | 1.5 ms | 42,056 |
| Tick votes, one shard per process | 1,451 | 37 ms | 2.5 ms | 81,992 |

Not built: one BLS signature per list. It aggregates only equal lists, and an owner can make all of them differ, which costs a
pairing per validator. The block needs only 101 Ed25519 signatures, so aggregation would save 6 KB at most.

Three choices bound the cost:

- **A vote is cumulative.** It lists the newest unfinalized block of each shard, and replaces the process's previous vote. A block thus holds
  at most one vote per process however often it votes, and a new leader needs one message from each.
- **A vote is stored as its difference from one list.** The leader drops the votes that no shard needs, the largest first.
- **Per-block certificates stay, for late blocks.** I first meant to delete them. But the inclusion duty needs evidence that any validator can
  check, and tick votes for one block would be 101 lists of 2 KB. Broadcasting overdue votes instead would let an owner that serves half
  of the validators cause 11,000 messages per tick. The same certificates let an owner build while the master chain stalls.

Grants do not travel on the votes. The master block holds only the first quorum's votes, so any one of those validators could have throttled
a shard, and a message to each owner per tick is the cost that tick votes remove. A verifier sends its grant to the collators when it changes, and every 2.4 s.

An owner no longer decides alone that a block has failed: votes that reach the leader late can still make it final. So a submitted block that times out
is logged as `undecided`. If it wins, the copies of its payments in a later block fail on their sequence numbers.

## Direct messages

A full proposal is about 45 KB. Sending it to 150 validators takes about 70 ms at the test machines' 100 MB/s, which is more than the
relay hop that it saves. Without the headers that the recipient has built, it is 12 KB. So the leader sends that form directly, and the full one through
relays as a second source. Certificates are 7 KB and go directly. The limit of 3 MiB per message is calculated, not measured on separate machines.

A collator gets the proposal through relays among the collators, four hops before it is needed, and then the finalization
directly. Its provider still pushes both a hop later.

| Simulator, 30 ms per hop, no CPU time | From a stored block to final at its owner |
|---|---|
| 16 validators, every tick across a change of term | Under 210 ms (6 hops) |
| 31 validators, 10 of them silent, proposals too large to send whole | The same |
| One owner serves half of the validators, and another splits all lists: the other shards | The same, and under 230 ms for two ticks |
| The provider's pushes are lost | The same |
| The leader's messages to the collators are lost | One hop more |

With 150 machines at 150,000 payments/s, the median from tick to final fell from 267 to 163 ms on a LAN, and from 688 to 404 ms at a 60 ms round trip.
That includes building before the tick, and about 55 ms by which the collators' clocks were behind the others'. I did not measure tick votes and direct messages
separately. [The triple load](../../measurements/triple-load.md) has those runs.

## Not done

- **A sync that overlaps the notarize round.** The finalize vote must be durable, and cannot be written before the notarization. An earlier sync
  could only shorten that one, and the verifiers have synced the same log just before. `rubicon_master_vote_sync_seconds` shows what is left.
- **Faster replacement of a leader that loses power.** Keeping that second under 1.5 s needs a timeout of about 200 ms. If a third of the validators
  reach it by mistake, the view cannot be finalized, which costs more than it saves.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

If a validator has several processes, the one that runs consensus votes for all. The others report each stored block to it, signed with the
validator's key, which adds one hop inside the validator. They send their own votes only while it is unreachable.

A validator votes as soon as it has stored a block of every shard that had one in the previous tick. Once it has three quarters of
them, it waits only 25 ms for each next one, and no block waits over 150 ms. It votes again for stragglers, and waits 25 ms longer each time. A vote replaces its signer's earlier ones,
so one master block can finalize four ticks with one signature per validator, if its headers and votes fit into 5 MiB.

The leader counts support per shard, so the lists need not be equal. A block is *certified* once the leader has its header and
more than two thirds of its committee list it. The leader proposes once every shard has such a block, except those that have missed a tick and sent no header, and follows up for
stragglers. After three quarters of the shards are in, it waits 20 to 60 ms for the rest, or a third of a round trip if that is longer, and at most until 750 ms after its previous block and 650 ms after the tick. It does not wait
if the rest all have a backlog, or if over a quarter of the shards have a certified block of an earlier tick. A voter applies the block and verifies its signatures. It
refuses the block if `time_ms` is over 2 s behind its clock, and waits while it is over 1 s ahead.

The leader sends a message directly if the copies for all validators total at most 3 MiB (512 KiB if it has one core), and through relays otherwise.
It also sends a larger proposal directly without the headers that the recipient has voted for, if that is small enough.

A validator holds at most 32 MiB of unverified proposals, by their encoded size. Beyond that it drops those furthest from its view.

Votes and headers go to the next two unsuspected leaders, and again every 750 ms until their blocks are final. A new leader that lacks them gets them at once, and its successor
after 150 ms and a round trip. Collators follow the view by the proposals and nullifications. Consensus processes and collators stay connected to every validator, with a keepalive every 10 s.
