# Network

**Subject:** The peer transport

**Status:** Current

## Problem

A cluster has up to 1,000 processes, some on one-core machines where a packet costs 0.1 ms and a
megabyte 2-8 ms of CPU. A link must return within about 250 ms of its peer, votes must not wait
behind 64 MiB messages, and an idle process must cost nothing.

## Options

| Option | Finding |
|---|---|
| `commonware-p2p` `lookup` | Not built or measured. It drops on a full mailbox or quota, panics on an oversized send, limits handshakes per IP address (220 processes share one in `wide.toml`), and its recommended configuration waits 60 s between dials. |
| `commonware-stream` | Not built. It is generic over commonware's runtime types, and the cipher that the library ships is ChaCha20-Poly1305, which costs six times as much as AES-256-GCM here (below). |
| commonware's key exchange (SAKE) with our own records | Chosen. The handshake is the library's. A record is a length and AES-256-GCM from `aws-lc-rs`. |

## Measurements

`cargo run --release -p rubicon-network --example measure_costs`. These figures came from the dev
profile with this crate and its dependencies at `opt-level = 3`, on a 32-core Zen 5 at a load
average above 100, so they are upper bounds. Median and range of five samples. The transport rows
are sender plus receiver, on one thread, over loopback.

| Operation | Median | Range |
|---|---|---|
| One 100-byte message | 11.8 µs | 10.1-16.8 |
| The same, queued 100 at a time (one write) | 0.63 µs | 0.57-0.67 |
| A 1 MB message | 567 µs | 530-688 |
| AES-256-GCM, 1 MB, one side | 92 µs | 64-110 |
| ChaCha20-Poly1305, 1 MB, one side | 558 µs | 548-649 |

Coalescing alone gains 19 times on small messages. The cipher alone saves about 0.9 ms per MB over
both sides; with ChaCha20 the transport would cost about 2.6 times as much (derived, not run).

## Decisions

- **Two connections at most per link, no tie-break.** When both ends dial at once, both connections
  stay and each end writes to its older one. Closing one would lose the messages already in it.
- **An incarnation number in the first record** closes the connections to a peer's earlier run.
  Without it, the reply to a peer's first request after a power loss goes to a dead socket.
- **Liveness is a flag on data records**, set after 1 s without input. Acknowledging every burst would
  double the packets of one-way flows such as votes; heartbeats would cost on idle links.

## Wrong guesses

- A failed dial failed every pending request, including one made after the dial began, when the
  peer was already back. Such a request now waits for the next attempt.
