# Consensus vote durability

**Subject:** Which votes are synced, and where

**Status:** Current

## Problem

Tick to final has 200 ms at p99, on a disk that every shard replica also syncs. Reading the Simplex
voter of `commonware-consensus` 2026.10.0 (`actors/voter/actor.rs`) showed how it uses its journal:

- It syncs after every loop iteration that appended anything, before it sends. That includes each
  own vote, each notarization, each certification result and each finalization. Counted from the
  source, not measured, one block has at least five syncs in series: the leader's notarize, a
  voter's notarize, the notarization, the finalize vote and the finalization.
- Each view is a journal section, so each block creates and deletes a file.
- Any journal error is an `expect`. A damaged journal would panic at every start.
- The journal is a second store, with its own directory, that `MemoryDisk` faults would not reach.

## Options

1. **The library's journal.** Not built, for the reasons above.
2. **Its journal in memory, with votes held back at the sender until our log has them.** Not built.
   The voter hands its own vote to its batcher before sending, so the leader could assemble, report
   and serve a certificate with a vote that a crash erases. Three more outputs would need a barrier.
3. **The engine does not sign** (chosen). `Scheme::sign` returns `None` and queues an event. A guard
   checks the vote, the process's log stores it, and it then reaches the local engine as an ordinary
   message. The engine's storage discards writes. At start, the logged certificates are fed to it as
   messages. Safety rests on one pure module, `guard.rs`.

On top of 3, notarize votes need no record: a restart refuses to notarize in any view that the log
shows as entered, and the sync for `finalize(v)` already covers the entry into `v + 1`.

| Simulator, 4 validators, 10 ms syncs, 0.25 ms links, 19 blocks | Proposal to first final, p50 |
|---|---|
| Option 3, sync before every vote | 32 ms |
| Option 3, no sync before a notarize vote | 12 ms |

The cost is one nullified term after all validators restart, because nobody may notarize the
current view. The leader votes to nullify as soon as it would propose, and finality resumed 60 to
610 ms after the restart (20 seeds).

Dropping the remaining sync was considered and rejected. A restarted validator would have to assume
that it had voted to finalize, and so could never nullify that view. If fewer than a quorum had
notarized it, the view could neither finalize nor be nullified.

## Library behaviour checked in the source

- `construct_notarize` and `construct_finalize` update the round before signing and accept `None`.
  The engine therefore asks for each vote once; the driver keeps deferred votes and retries them.
- The batcher accepts a network vote whose sender is the local participant.
- A vote's signer must equal its sender, so votes cannot be relayed without the origin.
- The leader's notarize vote *is* the proposal; `Relay::broadcast` only distributes the payload. We
  send both in one message.
- After the engine's own timeout it neither verifies nor finalizes that view. Its timeouts are set
  to an hour, and our pacemaker decides.
- `Reporter` gets each certificate once, and the notarization before `certify` is called.
- Participants are ordered by key bytes. Using the validator index as the identity avoids a mapping.
- The runtime traits can be implemented outside the library (`engine/context.rs`). The engine thus
  runs on `rubicon-runtime`, and obeys a simulated pause.
