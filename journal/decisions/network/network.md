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

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

| Property | Behaviour |
|---|---|
| Authentication | A signed X25519 exchange (commonware's SAKE) against the peers' public keys. It covers the chain id, and does not depend on clocks. |
| Encryption | AES-256-GCM, in records of up to 128 KiB. Small bulk messages that a process sends to a peer at the same moment share one |
| Lanes | `Control` (votes, proposals, master blocks; up to 8 MiB) and `Bulk` (batches, slices, snapshots; up to 64 MiB) use separate connections to the one peer port |
| Dialing | When it starts and whenever a shard has caught up, a collator dials its verifiers. Each replica dials its first providers of blocks when it starts. Consensus processes and collators keep a connection to every validator. Otherwise only when there is something to send, at most every 200 ms per peer and lane. Each dial starts a lookup of the name, unless one is running, and takes the previous addresses if that fails or takes over 100 ms. A first lookup outlives the dial, and a slow or failed one is logged. Both ends use the connection. A dial times out after 3 s, but requests wait less than 1 s for a peer that has failed before. |
| Congestion control | BBR, where the kernel allows it. With CUBIC, set `net.ipv4.tcp_slow_start_after_idle = 0`, or a batch on a long link takes several round trips |
| Restart | The first record of a restarted peer closes the connections to its earlier run |
| Silent peer | After 1 s without input, the next data asks for a reply. The peer counts as unreachable after 0.7 s, and the connection closes after 3.5 s. An idle connection has no traffic. |
| Send queue | Twice the lane's message limit. The oldest messages go first; messages also expire after 10 s, or after 1 s if the dial fails. |
| Receive queue | One per channel and origin, read in round-robin order. A channel's queues together hold four times the lane's message limit; beyond that, each origin keeps 128 KiB. |
| Read rate | 50,000 records and frames per second on a connection. Frames that break a limit are read at 500 per second and 4 MB/s, so TCP slows their sender down. |
| Unfinished handshakes | 3 s each, and 512 at a time. Each reads under 1 KiB. Beyond 512, the client with the most loses its oldest; a client is an IPv4 address or an IPv6 /64. |
| Unfinished messages | One per connection, and a peer has at most two connections per lane. All together may hold 256 MiB; beyond that, the connection with the largest is closed. A message has 10 s plus 8 s per MB that has arrived, and a record has 10 s. |
| Version | Two peers use the highest version that both support, so a later release can arrive by rolling restart. Today there is one, 5. Processes of release 0.6.0 and earlier cannot connect |

A collator or verifier whose last master block is over 2 s old also accepts one *unlisted* dialer at a time, at most twice a second: one with a
joined process's id that it does not know. It asks that dialer for the epoch starts and a final state, verifies both, and closes the connection. The
dialer can be anyone, so everything but those responses is dropped, at the slow read rate. Of the clients that dial meanwhile, the one whose
last turn is oldest gets the next, so each address of a stranger delays a member's turn by at most 6.5 s. A process whose log lacks the epoch of its `members.json` accepts none,
because retired keys could deceive it.
