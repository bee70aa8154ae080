# Channel table

**Subject:** Limits for every peer message

**Status:** Current

## Problem

A review of 0.4.0 stopped finality with 10 MB/s of invalid consensus certificates from one validator, and stalled a BLS
chain for 9 s with 8 MB from one collator. Both had one cause. Each of 22 hand-numbered channels checked its sender and size by itself, or
not at all, and nothing limited the CPU time of an origin. The engine's `Blocker` did nothing, which
[an earlier review](../../reviews/library-review.md) had wrongly called harmless: the engine reads certificates before votes, and relies on that call.

## Design

A channel is a variant of an enum that a macro builds from a table, so none can exist without its limits. Four mechanisms
cover four different floods.

| Flood | Mechanism |
|---|---|
| Invalid signatures | The handler mutes the origin's channel. The engine's own queues skip it too |
| Valid but useless messages, and small requests for large responses | A budget per origin and channel. Responses are charged to the requester |
| A backlog ahead of honest messages | One queue per origin, read in round-robin order |
| Frames that are dropped, but still decrypted | The connection's reader pauses, and TCP slows the sender |

The costs in the table are estimates, and the budgets were set by arithmetic on the honest traffic of 150 validators.
The tightest is `FinalBlock`: 20 blocks of 100 KB per second, where the chain makes two to five.

## Options that were rejected

- **Disconnecting the peer,** as commonware's own network does. A validator that has lost its disk can contradict itself
  once and then be needed for the quorum. A mute of 2 s keeps blocks resuming within 5 s, and costs one failed check per period.
- **Muting without knowing the epoch.** During an epoch change, an honest vote looks forged. An epoch in each payload
  would have needed a check in each handler, so it is in the frame header and the multicast envelope.
- **Charging a relayed message before its signature is checked.** A relay could then spend an honest origin's budget. The
  budget is read first and charged afterwards, and a relay is slowed only for an envelope that it should have refused.
- **Simulating the table's whole cost for every message.** Built first. The fixed costs are worst cases, such as 2 ms for a final block that
  is usually a known duplicate, and a test of hop counts took 230 ms against its limit of 229. The simulation now charges
  decoding in the network, and signatures where a validator checks them.

## What the floods showed

`peer_floods` ran at 5,000 payments per second, for 4 s per flood, on a machine that other work also used. Without a flood, p99 was 1.24-1.26 s and the honest processes took 2.2-2.3 cores.

| Floods of 50 MB/s | p99 ratio | Cores |
|---|---|---|
| Forged final blocks, to 16 collators, with a budget but no mute | 1.07 | 4.3 |
| The other floods of consensus messages, proposals and batches | 0.99-1.04 | 2.2-3.4 |
| Requests for blocks, slices and snapshots, before replicas had a class for service work | 1.07-1.45 | 10.8-15.4 |

So a budget by bytes does not bound a request whose cost is in building the response. That work also went on after its flood, and
spoiled the rows that followed. Only the replica can bound it. Two runs at 50,000 payments per second, at load averages of 45-100 on 32 cores, were inconclusive: p99 was
1.7 s or more without any flood. In the less loaded one, block intervals stayed at 600 ms until the snapshot requests.

Charging CPU time changed the seeded order of events, which exposed another fault: a follower could draw its silent provider as the
substitute, and miss a tick.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

The example `peer_floods` starts a chain of 7 validators and 16 shards on loopback, at 50,000 payments per second. One validator, and then one collator,
keeps doing its job while it offers 50 MB/s of each kind of invalid or useless message. The command takes about six minutes,
and prints a row per flood: the other shards' p99, their longest block interval, and the honest processes' cores and peak memory. It fails
if p99 rises by over 10% or an interval exceeds 1.2 s. `--help` lists the floods, and Performance has the results.
