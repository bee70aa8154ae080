# Showing that a new tip descends from the known one

## Problem

With three of four validators restored from a 20 s old copy, the intact validator joined their fork. A process more than 8 blocks
behind took any verified state of a greater height. The blocks in between may be pruned: under load a validator keeps only about 300.

## Options

| Option | Cost | Why not |
|---|---|---|
| Keep every block summary | 152 bytes a block, about 30 MB a day, for ever, and a wiped validator must fetch it | Unbounded |
| A Merkle mountain range of block hashes in the state | 32 bytes a block, for ever, on whoever serves proofs | Unbounded too |
| Refuse to skip pruned blocks | None | A reboot of five minutes would need an operator |
| Ask for the peer's block at the own height (**chosen**) | One block per skip | Not enough alone: it may be pruned |
| List the chain's outages in the state (**chosen**) | At most 1 KiB of state, and no request | Misses a branch that began without a gap of 3 s |

A quorum cannot be stopped, restored and started in under 3 s, so its branch has an outage at a height where the original has none. The
list is under the state hash, so no peer can withhold it, and the SDK gets it with every state proof. A hash chain over the last 300 blocks
was not built: whoever can forge a quorum's signatures can also claim a height beyond that window.

## What else was needed

- **A shorter fork was invisible.** Blocks at or below the head were dropped unread, and a validator ignores messages of old views.
  Such blocks are now compared, and a validator whose head stands still for 1 s asks a peer for its head.
- **Halting one process is not enough,** because the fork keeps settling payments. The evidence goes to the validators. In the
  simulator, all of them halt within 3 s of one intact process starting, for forks of 0 to 400 s.
- **Old evidence must not halt a recovered chain.** A peer's evidence counts only in the latest epoch.

The first test of a pruned fork failed, and showed the limit: it restored 2 s old images in no time, which left no outage, and the intact
validator joined. That test now uses 3 s old images. The tests without pruning keep 2 s.
