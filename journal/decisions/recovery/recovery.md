# Recovery

**Subject:** Why a recovery replaces every store

**Status:** Current

**Problem.** After a quorum was restored from backups, or a shard lost every replica, nodes hold different branches and lengths of the
chain. Some may be ahead of the block from which it can continue. Replicas cannot undo a final block.

| Option | Verdict |
|---|---|
| Roll back inside each node | The master chain, replicas, slice records, snapshots, vote journal, halt and restored-disk marks each need their own rule. A node that is behind cannot tell whether it is on the chosen branch |
| Each machine rebuilds from its own disks, and peers supply the rest | Nobody can check before approving that the union of the data suffices |
| One verified plan; every old store is retired | Chosen. One rule clears all of that state. Operators sign only what they have restored in memory. It costs a copy of the newest disks to one machine |

The first draft copied the plan's records into each store. A proposer could have added records that no check reads, such as votes. `apply` now
rewrites the store from verified blocks, with the code that wrote the plan.

An approval first changed nothing on the validator. A supervisor could restart a quorum in the old epoch, whose new blocks the plan would
drop unreported. An approving validator now refuses to start until the plan is applied.

A missing shard block takes every shard back to the master block before it, because the others may have executed its messages. Idle
blocks follow from their headers, so they are never missing. The test of a lost shard reported a loss of two master blocks with no
payments: the archive did not recognize idle blocks of protocol version 2.

**Measured,** once, with a partly unoptimized build on a loaded machine: 4 shards, 200,000 accounts, 176,000 messages, pruned logs.
`inspect` of 8 data directories and the archive took 0.4 s. `resume` from the archive alone took 7.1 s for 8 nodes, with a plan of 25 MB.

## The rules in 0.7.0

[The manual](../../../docs/operations/recovery.md) has what its reader acts on. These are the details behind it.

After a power loss, the last final block may be only notarized on every disk. So a notarized block that extends the highest final
one counts as final, unless it executes and changes nothing. It is kept, or listed if it must be dropped.

| Option | Meaning |
|---|---|
| `--disk DIRECTORY` | Also read this copy of a replica's or an indexer's data directory. Repeats |
| `--archive DIRECTORY` | Read this copy of the archive. By default, the archive is the one in a local archiver's configuration, or else in another local process's. A chain without an archiver has one in each indexer's data directory |
| `--no-archive` | Read no archive. Without it, an unreachable, absent, empty or damaged archive is an error, so that an outage cannot cost history |
| `--skip-damaged-objects` | Treat damaged objects as missing, when no intact copy exists. The data directories replace the blocks that they hold |
| `--no-indexer` | Read no index. Without it, a damaged index or one of release 0.3.0 is an error, and so is a running indexer that writes no checkpoint within 30 s |

An index shows final blocks and their payments, but cannot restore a state.

An earlier plan in that directory moves to `plan/retired-TIME` if it has approvals or is a source.

Leave out `--no-archive` where a local configuration names the archive, or pass `--archive` with a copy.
Without `--key`, the command signs with every validator key in the deployment directory. It first checks that the plan's data is complete, and
refuses if this machine holds a final block that the plan drops. In that case, send that data directory to the proposer. After a fork, it also
needs to see each block that the plan lists as abandoned, so pass a copy of a data directory of that branch with `--disk`. Even with
`--drop-final-blocks`, it refuses a plan that omits an abandoned block or a dropped payment which this machine shows. It prints `UNCONFIRMED` with
the number of listed lines that this machine does not show. A key
approves only one plan per epoch; `DIR/approvals/` records which.

It moves each collator's and verifier's files to the subdirectory `retired-TIME` of its data directory, and writes a new store. That
also ends a halt, and the wait for a confirmation. The new store also gets the unarchived blocks that the old one held and the plan lacks.
It needs free space for a snapshot of each shard, and for the recent blocks and those from the first that is unarchived or damaged in the archive: the whole log, if the proposer read no archive. If it is
interrupted, run it again. Once every shard has resumed, do not apply the plan again. A process that has lost its disk since gets an incomplete store, as from a backup, but only if it got the plan before that loss and `DIR/approvals/` survives; otherwise its validator could vote twice.
`DIR/approvals/applied_starts.json` records the epoch start, so a later recovery follows it even if every disk is lost again.

A block *cannot be compared* (`uncompared_height` in JSON) if no source has the kept branch's hash at its height, and neither its time nor its
outages show a conflict. It may be an ancestor or abandoned, so its payments are not listed. To decide that, add the archive or
a validator's data directory. For the approvers, a plan includes the kept branch's hashes: all that the proposer's data directories hold, and up to 16,384 from the archive.

Payments in dropped blocks are undone, although clients were told that they were final. `dropped_payments.jsonl` in the plan lists each with
its `id`, `from`, `sequence`, `expires_at_ms`, `transfers` and `outcome`. A block whose payments are lost too, or that has a sender whom only lost or later blocks created, has a line with
`lost_payment_count`. That is `null` if no source holds the master block in full, and `inspect` counts such blocks separately; their indexed payments are listed too. The approvals sign
this file, and `apply` refuses an edited one. A payment that was also sent to the kept branch may have executed there: check its status. Tell their senders and recipients.

Until a dropped payment expires or its sequence number is used, anyone who holds it can submit it again. A payment that was `failed` or `superseded` must not execute beside its
replacement, so a shard's owner accepts a listed payment only as far as the sender's dropped history repeats:

| The dropped payment | A resend |
|---|---|
| Is its sender's first, succeeded, and has the restored account's next sequence number | Is accepted |
| Succeeded, and has the next number after one that may be resent | Is accepted if the same owner has received that one again, and it is pending or ran within 90 s. So resend them all, in order |
| Any other, including one that failed | Is refused as `dropped`. A batch or an idempotency key signs it again once it has expired |

The epoch start has room for about 3,800 payments. If there are more, it lists 1,800 to 2,800. For the rest it has Bloom filters of their senders and of their ids, and up to 64 ranges of expiry times, which `propose` and `approve` summarize.
A payment that matches all three is refused as `dropped`, even a new one; sign that again, best with an expiry beyond the ranges. Each filter also matches about 1% of the other senders or ids if it holds 5,000, a quarter with 20,000, and nearly all with 80,000.

Check that the wall clocks are right, because chain time resumes from them. Then start the processes. If the last block is over an hour old, also confirm the time. The chain resumes once a quorum of the validators,
and one replica of each shard, have applied the plan. Any other process learns the epoch from its peers, checks it, retires its files and syncs.
If every replica of a shard did that, the shard stays stalled: stop one, and apply the plan there. It keeps its store, and gets the shards that it lacks.
Every process serves the kept blocks in its `retired-*` directories to the archivers and indexers.
An indexer that holds dropped blocks rebuilds its history from the archive.

- A dropped payment's receipt fails for a verifier that knows the new epoch. Checked offline against the genesis alone, it still verifies. Below its parent, an epoch start drops up to 3,773 blocks that a source shows, and those whose branch tag or time does not fit the kept branch.
  A receipt of another block can still verify if it precedes the kept branch's last 64 outages, or a Byzantine quorum signed it. Blocks before protocol version 4 have no tag. There it can also verify if its fork ran at the same time as the kept branch, or during an outage whose previous block is beyond the hashes that the plan includes.
  A recovery that release 0.5.0 made has no times.
