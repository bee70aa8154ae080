# Building in pieces

**Subject:** An order of messages that lets a block be built in pieces

**Status:** Partly superseded: the tree's hashing by [A flatter engine](flat-engine.md). [Version boundary](../epochs/version-boundary.md) removed the order of version 1

## Problem

A validator built all 64 blocks in one burst after the tick, so latency failed at 60% CPU. Most inputs had arrived
long before. The order of version 1 prevented their use: an account ran its credits before its payments, and logical
times followed the slots, so one more payment renumbered the block.

Speculation worked around that. It planned a guess four times per tick, and the build reused matching results. It
saved only execution, so it paid only from 25 `execution_rounds`, and the node had to know that parameter.

## The order

| Option | Verdict |
|---|---|
| A group per batch | Simplest, but the block would depend on where the owner cut its batches |
| The queue first, as before | It arrives about halfway through the tick, and later across a continent. Nothing could run until then |
| The queue last | Half of the work would remain for after the tick |
| Externals in input order, with a new group at each repeated sender | Keeps the trace in logical-time order. But skewed senders would give many small groups, and parallel execution would have to ignore them |
| **Leading externals, the queue, trailing externals** | Chosen. The owner adds the queue when it has it, and the header says where. Each phase is packed into groups as before, and externals take logical times in input order |

Only the last was built. Version 1 is the same code with all externals merged into the queue's phase, which is one
branch in `split_externals`.

Two things depended on the pieces in the first sketch:

- New accounts were numbered in buffer order. If an executor's externals create accounts, that order changes with the
  batches. They are now numbered by the logical time of the creating message, which gives version 1's order too.
- Each piece had its own account changes. The record now merges them, and omits an account that ends as it began.

`groups_hash` covers only the queue's groups. Hashing the externals' would mean packing each phase a second time, and they
follow from the externals and the header anyway.

## The state

An overlay, merged at the finish, would leave reads alone. But it takes every account's cache miss twice, and leaves the
whole state tree for after the tick. So each piece changes the state in place and adds an undo log, like a small
unfinalized block. Reads already went through such logs. They now search about six per block, and at most 1,026.

A piece holds the state exclusively, so a read waits for it. Speculation ran beside reads.

A piece hashes the levels of the tree that have at least as many nodes as the last block changed accounts. The rest
waits for the finish. Expected node hashes, computed for 4,800 uniform changes of 78,000 accounts in five pieces:

| Levels hashed in each piece | Nodes per block | Of these, at the finish |
|---|---|---|
| None | 11,200 | 11,200 |
| **Two** | 12,100 | 2,900 |
| Three | 13,600 | 800 |
| All | 15,900 | 0 |

## The budget

The minimum `inbound_work_budget` is 1/200 of a block: 5 ms, or 1,700 plain credits. With costly messages, 64 shards at that
minimum take about half a core. An owner can slow its queue to that rate, but cannot stop it.

## Failing one message

The engine copies the account before each message, and restores it if the message exceeds its declaration. Running the
slot again from its start would avoid the copy, but a slot of failing messages would then take quadratic time. For
payments the copy is 24 bytes. An application with large accounts pays for it per message.

Messages sent during execution are stored in the record, so they may depend on the account. Payments still derive their
credits from the payment and its outcome, so the record does not hold them.

## Result

`MIMALLOC_PURGE_DELAY=-1 cargo run --release -p rubicon-ledger --example build_benchmark -- pieces` adds four batches and
the queue. The last batch, with 80 ms of payments, and the finish count as after the tick. Three runs on a busy machine, with Zipf traffic:

| Block | Build | After the tick, ms | In all, µs per payment |
|---|---|---|---|
| 2,400 + 2,400 of 78,000 accounts | One call | 1.82, 1.73, 2.51 | 0.77, 0.74, 1.07 |
| | Pieces | 0.80, 0.77, 0.99 | 0.83, 0.86, 1.12 |
| 20,000 + 20,000 of 780,000 | One call | 15.3, 14.4, 23.6 | 0.78, 0.73, 1.20 |
| | Pieces | 5.3, 4.9, 7.3 | 0.83, 0.72, 1.16 |

A third to 45% of a plain block is still late. A slice is sorted by destination, so it cannot be hashed before its last message is known.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

As soon as the owner has built a block, it fixes the next one's parent and chain time. It then *flushes* its mempool
three times before the tick, whenever a batch of 1,024 payments, or a fiftieth of `max_block_work`, is ready, and at the next tick.
The three times differ by shard, so that a verifier's work arrives evenly: from 115, 360 and 500 ms after the last tick to 360, 500 and 580.

Each batch travels with a *proposal*: the parent, the chain time, the hashes of all batches so far, and the *queue
announcement* if there is one. Proposals before the tick are *drafts*, and the one at the tick is *sealed*. Each repeats
the earlier ones, so a replica can start from any of them. It fetches a listed batch that is 50 ms overdue.
Batches are multicast; a proposal without a new batch is sent directly.

The queue announcement holds `master_ref`, the work budget of the inbound messages, and the number of batches that
execute before them.

| Situation | What the owner does |
|---|---|
| Every running shard's last block is final, and its slices are here | Announces the queue at the next flush |
| The new credits need more than `max_external_work` leaves: over 129,000 by default | Lowers this block's limit on externals, to their expected work plus half of the block's spare work |
| The credits do not fit beside the expected externals | Announces the queue at the tick, with all the work that the externals left |
| A shard is one to three ticks late, or a slice is missing | Waits, at most until the tick. Then it uses the newest `master_ref` whose slices it has, or expects within 250 ms |
| Further credits become final after the announcement | Announces again. The replicas undo the block and execute it again |

Nothing in a block's order depends on a later input, and the block does not record how its externals were divided into batches.
So a replica can open a block before its tick, and execute each batch, and the queue, as it arrives. One slot of externals then
runs in several parts. A single thread runs them in input order, which gives the same results.

Each piece changes the accounts in place and leaves an undo log, through which reads still see the final state. If the owner
abandons the block, the replica undoes the pieces. After the tick, a replica only has to execute the last batch, assemble the slices, finish the Merkle trees and write the commit record.
