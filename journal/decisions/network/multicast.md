# Multicast

**Subject:** A relay tree or an erasure code

**Status:** Partly superseded: the groups and the choice of relays by [Relays and sites](relays-and-sites.md), and of providers by [One fetcher](../replication/one-fetcher.md)

## Problem

A collator sends each batch (10 KB to 1 MB, about five per tick) and each proposal to 150 verifiers,
up to 49 of which are dead. It cannot send every byte 150 times.

## Options

Coding costs are measured (`examples/measure_costs.rs`, under the conditions in [network](network.md)), with
commonware's Reed-Solomon at 100 of 150 chunks. The tree's copies are measured in the simulator. The
code's copies and messages are counted from its design; it was not built end to end.

| Per multicast to 150 | Direct | Two-level tree | Erasure code, chunks echoed to all |
|---|---|---|---|
| Origin sends | 150 copies, 150 messages | 12.2 copies, 12 messages | 1.5 copies, 150 messages |
| A verifier receives | 1 copy, 1 message | 1 copy, 1 message | 1.5 copies, 150 messages |
| A verifier sends, on average | 0 | 0.9 copies, 1 message | 1.5 copies, 149 messages |
| Connections per verifier | Origins | Origins + 12 | Origins + 149 |

| Measured CPU | 10 KB | 100 KB | 1 MB |
|---|---|---|---|
| Encode, at the origin | 5 µs | 33 µs | 199 µs |
| Decode with 50 chunks missing, at each verifier | 25 µs | 65 µs | 1,200 µs |
| BLAKE3 for the origin's signature, either design | 7 µs | 15 µs | 163 µs |

Coding itself is cheap; its packets are not. At the measured 6 µs per message and side on loopback,
299 messages cost a verifier 1.8 ms per multicast, and at a test machine's 0.1 ms per packet 30 ms.
With 64 shards and five batches per tick that is 9.6 s of CPU per tick and validator, against 64 ms
for the tree. The code saves the origin 10.7 copies: 2-8 ms per 100 KB batch. **The tree is chosen.**
Coding would pay only for messages of many megabytes from an origin limited by its uplink.

## The tree under faults

`cargo test -p rubicon-network --test multicast -- --nocapture`: 150 recipients, 1-2 ms links, 20 KB
every 120 ms. Latency is simulated time, over the 30 messages from the moment of the fault.

| Recipients | Delivered to the live ones | p50 | p90 | p99 | Max | Origin's copies |
|---|---|---|---|---|---|---|
| All healthy | All | 2 ms | 3 ms | 3 ms | 7 ms | 12.2 |
| 49 killed (connections close) | All | 3 ms | 3 ms | 3 ms | 6 ms | 12.2 |
| 49 silent at once | All | 3 ms | 3 ms | 197 ms | 652 ms | 13.0 |

Groups are fixed and only the relay rotates, because random trees would connect every pair of
verifiers. Relays with an open connection come first, so a dead one costs no timeout.

## Wrong guesses

- The first version gave up on a group after four unanswered relays, to limit duplicates. With a third
  of the recipients silent, that lost the first message for 5 of 101 live recipients. The timeout
  now grows with each outstanding attempt instead.

## Limits

A Byzantine relay can acknowledge and not forward. Its group then pulls the data; it is not detected.

## Relays and slice providers by latency

The old rule avoided a relay only after a timeout of 60 ms plus twice the lane's mean latency, and a slice provider only after 150 ms.
A machine just inside those limits kept delaying its whole group. Now each has a moving average of its own.

| Choice of relay | Verdict |
|---|---|
| Always the fastest | Not built: all 64 owners would load the same few validators with 12 copies of every batch |
| **At random among those within 20 ms of the group's median** | Chosen. It also replaces the list of suspects, since a timeout is one more sample |

In the simulation, with 49 of 150 recipients behind a 55 ms link, a random choice delays a third of the deliveries by construction. The new rule
delayed under 20% over the first 30 messages, which include one trial of each slow relay. Silent relays cost the same as before.

A slice provider is kept while it answers within 30 ms. Comparing more than four was rejected without a measurement: with small committees a process
has a different provider for each of 64 sources, and each trial opens a connection.

Peer sockets ask for BBR, because CUBIC restarts slow start after every idle tick. The test machines already default to BBR, so the gain is unmeasured.
