# Replica design

**Subject:** How a shard's replicas exchange and keep data

**Status:** Partly superseded: settlement by [Proved results](../clients/proved-results.md), and snapshot downloads by [State sync](../state/state-sync.md)

The starting design left four things open, or had answers that would have needed a second mechanism each. These were
decided by reasoning before any code ran; only the figures marked as measured are measurements.

## How does a client learn that its credit is final?

A payment is settled when the *receiver's* shard has executed it, but the client is connected to the sender's.

| Option | Cost |
|---|---|
| The client subscribes to every destination shard | 64 streams per client, and every credit leaves its shard once more |
| The destination sends an acknowledgement back to the source | A third message per payment, and a third tick of latency if it goes through the queue |
| **Headers publish the processing position** | About 60 bytes per header, plus 61 per open range |

The source knows each credit's queue key, and every process follows the master chain anyway, so the last option needs no
message at all. A standby computes the same answers from the same final data, which is why a resend after a failover gets
the original result. The price: a header lists at most 128 ranges. With more, `executed_to` drops to the oldest unlisted
range, and `settled` is announced late (never early) for that shard. Also, the source cannot tell a credit from a
bounce, so `settled` means "executed" and the trace has the rest.

## Catch-up: re-execute, or apply commit records?

Re-execution needs the inbound slices of every missed block, so sources would have to keep slices back to the oldest
snapshot that any destination serves. Applying a record needs only the record, and the header's state root checks it.
A replica never votes for a block that it applied, so P6 is not affected. Slices are then needed only from
`retain_from_master_height` of the destination's last final header: normally one or two master heights.

The same path serves a verifier that is slower than the quorum. It drops its signature checks for a block that became
final without it and fetches the record (it already has the batches), so being behind makes it faster, not slower.

Wrong guess: I expected that to be enough. On separate machines, a validator that returned from a 6 s partition still
checked signatures for proposals whose parent it lacked, and stayed behind for 25 s. It now waits for the parent first.

## Slices: push or pull?

The design had subscriptions, with a fetch path for repair. That is two mechanisms, and the rarely used one is the one
that matters in a failure. Pull alone costs one more round trip after finality, but the next tick is usually over 300 ms
away. A provider holds a request for up to 400 ms until it has seen finality itself, which removes the race that would
otherwise make most first requests fail. Measured with `faults.toml` on the first complete build: withheld messages
executed 733 ms (delayed) and 322 ms (dropped) after the fault ended.

## Where is a backlog stored?

| Option | Problem |
|---|---|
| The destination logs every slice | 115 more bytes per payment per copy, on a disk that already binds first |
| The destination spills only what it does not execute | A second store with its own recovery and sync |
| **The source's replicas keep it; the destination caches 48 MiB** | A cold read decodes a whole source block to get one slice |

A commit record does not contain plain credits: they are derived from the payments. So serving an old slice costs a
decode of its block, up to 64 times more than the slice. Back-pressure keeps backlogs far below the cache size, so this is
only paid after a restart or a long stall. When pruning reaches a block with a needed slice, that slice alone is copied
forward.

## What one peer can make a provider hold

A slice response holds up to 8 MiB while it waits 400 ms for its next block, and a peer may have 256 requests open: 2 GiB.
Limiting slice requests to 8 at a time, like batches, would queue a verifier's fresh slices behind its reads of a backlog.
Instead the held bytes take permits from 32 MiB per peer, and a response that gets none ends early. Nothing waits for a permit.

## Pruning beside an unsynced shard

A process has one log, and pruning waited for each shard to sync, so one shard without a snapshot provider let the log grow without limit.
Removing the wait was not enough:

- Pruning also fetched missing outgoing slices, without limit. It now copies only what the log has, and wakes the repair task.
- Every download attempt logs the newest block, and blocks above the final one were copied forward at each pruning. Those below
  the current attempt's start are now dropped, except 16 above the final block, for which the replica may have voted.
- Slices were kept only up to the replica's own final block. A replica that has lost its snapshot holds later ones, so the scan now
  runs to the master chain's tip.

## One actor or several tasks?

A single sans-IO state machine per shard would have needed explicit states for every wait (batch, parent, slice, master
block, disk, snapshot chunk). Instead each concern is a linear async task over the simulated or real runtime, and every
change to the state is one closure that runs on a compute thread under the write lock. Cancelling a task cannot
interrupt such a closure, so any wait can be abandoned when a newer proposal or finality arrives. The lock is an async
one: with a blocking lock, a 100 ms build would have stopped the thread that also routes votes.

Cost of this choice, found by the simulator: several waiters on one `watch` channel wake in a random order, which broke
the replay of seeds until the simulator ordered them itself.

### Reversed: one state machine

The tasks grew into a 22-field struct with an import cycle through 26 files, and no protocol decision had a unit test.
Building before the tick would have added several waits to each task. The explicit states turned out to be few: a
candidate's stage, the executed prefix, and the one job that may change the state.

| Choice | Reason |
|---|---|
| The machine is generic only over an opaque batch; blocks stay in the driver | Its tests need no application |
| `handle_event` only records, and `poll_action` decides | A proposal and its batch cause one build job |
| Every wait registers its deadline again on each pass | No timer needs cancelling |
| The owner pulls from the mempool | The flush at the tick cannot race with a channel |
| Finalizing a built block runs on the driver's task | It executes nothing, and this saves two thread switches per block |

The seeded replay broke once more: many reads of final blocks in one task waited on one `watch` channel, and the
simulator orders only tasks. They now wait on a `Notify`.

## Giving up on a certificate

Abandoning an uncertified block at the next tick would livelock whenever a build takes over 600 ms. The owner waits
1.8 s, the last tick at which verifiers still accept the proposal. That was not enough: under CPU starvation, the retry
had the same size and failed again, for 39 s in one run. The retry now shrinks.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

- Without a quorum, the owner resends its proposal after 550 ms and then every 250 ms, and gives up after 1.8 s, or 3.6 s
  while over a third of the shards are late and the master chain runs. The
  payments return to the head of the mempool. They are dropped when the term ends; clients then resend in order.
- Replicas keep every attempt until its height is final. So after three timeouts without a master block, the owner waits for one.
  After six proposals without a final block, a collator makes another only once a quorum of the committee has answered a request.
- A verifier votes for a block that it has built even if the next attempt arrives during the sync. Late votes can then make that block final.
- If the chain clock steps back by over 2 s, replicas forget the uncertified proposals that are now in the future. A collator's blocks, also in later terms, take
  no payments until the clock is back at that time, because some may have expired.

### Where data lives

| Data | Holder | Kept until |
|---|---|---|
| Accounts and position | In memory on each replica, but for the addresses; on disk as snapshots and account changes | The two newest snapshots stay |
| Blocks | The log of each replica | Every copy of the archive has them or the disk is nearly full, and the disk budget prunes them. The last two final blocks and all unfinalized ones stay |
| Master blocks | The log of each replica | They are archived, no shard's final header needs them, and the disk budget prunes them |
| Outgoing slices | The source's replicas, derived from their blocks | The destination's final header no longer needs them. Pruning copies these forward, one record each |
| Inbound slices | A 48 MiB cache per destination replica, plus new segments and what the next blocks read | Consumed. A longer backlog stays on the source's disks. While a collator exports the shard, it keeps those of the last 48 blocks, up to 256 MiB |

A replica fetches what it lacks from the other replicas, and a slice from the archivers if none is reachable.

A damaged record counts as missing. Needed master blocks and slices are read again after any damage, and after a pause of 50 times the last
such pass, from 10 s to a day. An I/O error stops the process. On a full disk, it waits for space.

A verifier process is *catching up* from when over a third of its shards lack two final blocks that it did not build, until at most a
sixteenth do. Meanwhile it only applies commit records, which is cheaper than verifying, and `rubicon_catching_up` is 1. It still verifies
a block that is not final a tick after its proposal, because that block may need its vote.

A replica turns to a snapshot without waiting for silent peers, once a quorum of the verifiers and every connected peer lack its next block.
