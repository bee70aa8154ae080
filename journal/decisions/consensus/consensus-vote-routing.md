# Consensus vote routing

**Subject:** Votes to the leader, and leader timeouts

**Status:** Partly superseded: the timeouts by [Anchored timeouts](anchored-timeouts.md), the routes between sites by [Site collectors](site-collectors.md), and the inclusion duty by [Cumulative votes](cumulative-votes.md)

## Problem

The library broadcasts every vote and certificate. With 150 validators on 150 machines, the design
measurements gave 124 ms per block for that, and 59 ms with votes sent to the leader. A dead leader
cannot collect the nullify votes that replace it, however, and finality must resume within 2 s,
also with a third of the validators down.

## Routing

The driver routes everything, and the engine's own senders discard. Notarize and finalize votes go
to the leader. Nullify votes go to the next three unsuspected leaders, which multicast the
certificate. A broadcast is only the fallback after 800 ms, because it costs 22,350 deliveries with
150 validators. Finalize votes have no fallback: the next leader's first block finalizes its parent.

The library's skipping of inactive leaders (`SkipPolicy`) is off. It judges activity by the
messages that a validator receives, and fails open unless a quorum was recently heard. Under this
routing only the leader hears a quorum. Probes of the next six leaders replace it.

| Simulator: time from the fault to the next final block | Seeds | Min | p50 | Max |
|---|---|---|---|---|
| 4 validators, leader crashes | 20 | 20 ms | 50 ms | 70 ms |
| 4 validators, leader goes silent | 20 | 420 ms | 780 ms | 990 ms |
| 31 validators, leader and 9 others crash | 12 | 40 ms | 80 ms | 820 ms |
| 31 validators, leader and 9 others go silent | 12 | 510 ms | 1,040 ms | 1,240 ms |

Real processes (7 validators, 1,000 payments/s, a 32-core machine at a load average of 70, one
run): payments were final again 164 ms after a leader kill, 1,004 ms after a pause and 790 ms after
a partition; 590 to 710 ms after a lost quorum returned; and 1,620 ms after a full restart began.
A block took 12 ms at p50, and 70 ms at p99, from proposal to final at the median validator.
All of these figures predate the slack below.

## Wrong guess: fixed timeouts

With 150 validators on that machine at a load average of 140 to 270, fixed timeouts nullified about
47 terms in 110 s. The logs showed three causes:

- The back-off was reset by each finalization, so the next view timed out again.
- Probes timed out on live validators, whose terms were then skipped after 30 ms.
- The inclusion duty refused a new leader's first block, although certificates are forwarded to a
  leader only after that block is final.

Every timeout now has a slack of eight median probe round trips, at most 3 s. The latency of
finalization itself was rejected as the signal, because a leader could stretch its own timeouts.
The duty now starts a tick after the mempool was forwarded to that leader.

| Simulator: 16 validators, links of 100 to 250 ms, 30 s, one seed | Blocks | Nullify votes |
|---|---|---|
| No slack | 39 | 210 |
| With slack | 50 | 0 |

A voter also skips certificates that it has already verified. Under overload, each overdue
certificate was verified on submission and again in each proposal. This gain was not measured alone.

## 150 validators on one machine

`wide.toml` ran three times, always with other work on the machine (load average 80 to 175), and the
verifiers got 9 to 12 of the 32 cores. All audits were clean. Proposal to final at the median
validator had a p50 of 208, 592 and 275 ms (the first run without slack), so the 100 ms goal is not
shown. In a profile, the largest costs were Ed25519 and BLS verification. Each voter verifies one BLS
batch and two Ed25519 certificates per master block, 150 times over on one machine.

One fault run with all of the changes above (150 validators, 4 shards, 300 payments/s, load average
85, clean audit) had 90 ms at p50 and 413 ms at p99 from proposal to final, faults included. It is not
comparable with the fixed-timeout run, which had 1,000 payments/s and a higher load.

| Fault | Payments final again |
|---|---|
| Leader killed | 827 ms after the start |
| Leader paused | 1,248 ms after the start |
| 49 validators killed | 764 ms after the start |
| All 154 processes killed | 2,912 ms after the restart began |

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

- A shard that stops or is slow delays the others by up to 85 ms: 25 ms at the verifiers and 20 to 60 ms at the leader. Across sites, the leader can wait a third of a round trip instead,
  and an optimistic block that only a distant quorum has received adds as much to the notarization. An owner that gives
  each validator a different block adds 33 bytes per vote to the master block. With 150 validators, three such owners push
  the proposal onto relays, which costs every shard one hop.
