# Fork detection

**Subject:** Showing that a new tip descends from the known one

**Status:** Current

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

## Keeping the summaries after all

Moving the test to 3 s hid a fork that a process could have refused, and tied detection to a gap in time. The test has 2 s images again.
Some process must hold a hash for each height, since the returning one knows only a few blocks of its own branch.

| Option (none but the last was built) | Why not |
|---|---|
| A smaller gap, or a list of nullified views in the state | Still a guess about how forks begin, and a new protocol version |
| Hashes at powers of two in the state | None need fall between the fork point and the returning process's head |
| A bare hash for each height on the validators | Convinces only its holder, so the others could not halt on it |
| Summaries in the log | Every pruning cycle would copy them |
| Summaries in files of 256, each with one finalization (**chosen**) | 153 bytes a block, so 1,024 files are 40 MB |

A run of summaries up to a finalization is already a valid finality proof. So the evidence format and the rules are unchanged, and it works
for chains of every protocol version. The outages remain for the SDK, which has only states, and for absences beyond the files.

## Blocks from before a recovery

An abandoned block below a recovery's parent still verifies, unless the epoch start lists it. One of them, pushed by a validator, halted both
collators for good. The filter by epoch covered only received evidence. It is now in the detector, and depends on recoveries instead of epoch
numbers, so a fork across a migration counts too.

## The rules in 0.7.0

[The manual](../../../docs/operations/forks.md#how-a-fork-is-detected) has what its reader acts on. These are the details behind it.

Every process, and the SDK, compares each final master block with those that it knows. Two blocks conflict if:

- they have the same height and different hashes, or consecutive heights and the wrong parent hash;
- the higher one does not have the later time;
- one ends its epoch, and the other is a higher block of that epoch; or
- their states list different *outages* up to the lower height. An outage is a block that came 3 s or more after its parent, or the first after a recovery. The master
  state lists the last 64 as `(height: u64, time_ms: u64)`.

A final block that the start of an upgrade drops proves a fork by itself, and is both blocks of the evidence.

So do two starts of one epoch, once the other branch has a final block in it, unless this branch has been recovered since or the other is a drill.

A process that skips ahead to a recent state first checks its ancestry: it gets the validators' block at its own height, and compares
the hashes. Validators can prove that block long after they have pruned it, because they keep the summaries of the last 262,144
blocks, which is 43 hours at one block per tick. If none of them has it, the outages decide. If the process has also missed 64
outages, it refuses the state and logs that its data directory must be emptied.

An archiver or indexer sends its newest block to a validator twice a second. The validator compares it with its own block at that
height, or with its head if that is lower. If they conflict, both processes halt. If the block is of a later epoch or does not verify, the validator first fetches that process's epoch starts.
Each validator also asks a collator for later starts every 4 s.

A collator or verifier that holds two conflicting blocks:

- keeps its last block, and stops voting, proposing and answering clients;
- syncs both blocks and their proofs to its log, so that it stays halted after a restart;
- fails `/ready`, and sets `rubicon_master_fork_detected`;
- sends the evidence to the validators, which verify it, halt and pass it to their followers.

A gateway answers no client either, and stays halted through the file `fork_evidence` beside its `config.toml`, which it deletes once it learns of the recovery.

Keep every data directory, and recover the chain. The recovery chooses a branch, so the evidence
no longer counts. A conflicting block from before a recovery is refused, and halts nobody.

Peers notice when two processes keep replacing each other's connections. They log `two processes use the key of one peer`,
and count `rubicon_network_duplicate_identities_total`. Stop one of the two: together they can cast conflicting votes.
