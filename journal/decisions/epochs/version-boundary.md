# Version boundary

**Subject:** Converting any earlier chain to version 5, so that no live process reads an old block

**Status:** Current

## Problem

Up to 0.6.0 an upgrade appended an epoch start to the old log, and the chain went on reading its old blocks. So every live process decoded old
headers, master blocks, master states and slices, and could run old rules: 161 lines in 63 files tested a version. Version 5 changes the account
encoding, the state layout, the commitments, slices, headers, master blocks and the master state. Each change would double that code.

Three things tie a running chain to its past: the state follows the last header, the inbound queue names old master blocks and slices, and the
archiver and indexers fetch the last old blocks from the replicas.

## Decision

`rubicon upgrade` builds the first blocks of version 5 offline, until nothing old is needed. **A collator or verifier then holds version 5 only, and
everything older is in the archive.** Let P be the last old master block: the highest notarized one.

```text
master   ... P-1   P  | P+1 ... B             | B+1 ...
shard    ...       h  | conversion, drain ... | ordinary blocks
         old release  | rubicon upgrade       | consensus
```

1. **Conversion block.** Each shard gets a version 5 block at height h+1, whose `parent_hash` is the hash of its last old header. It runs no message.
   It has the converted accounts' root, in the same order of creation, and keeps the position, `end_lt`, `master_ref`, `total_fees` and the bounce bound.
   Its `inbound_work_budget` is 0, which no other block can have.
2. **Drain blocks.** The live engine then builds ordinary blocks without externals, with `master_ref` P, until the position is past P and no range is
   open, and one more so that `retain_from_master_height` is P+1. Queue keys, logical times and order stay. Forwards and bounces leave in version 5 slices.
3. **Master blocks** P+1 to B list these headers, without certificates. They start from a new master state: the conversion headers' parents, the old
   revisions, outages and joined processes, and otherwise that of a genesis.
4. **The epoch start** has the reason `upgrade` and the parent P. It also names B, the *base*, and each shard's old and new state root. That makes
   P+1 to B final. Consensus builds on B.

The result depends only on the old data. A plan holds that data in `old_state/`: the old records and snapshots that the proposer read, copied unchanged.
`approve` and `apply` verify and convert it again, and require the same epoch start. `apply` then installs the stores with the code of a recovery.
On the machine with the archive it also stores the unarchived old blocks, the new blocks and a progress marker at B, so an archiver never fetches an old block.

The first design also put the converted store and the history in the plan. Both follow from `old_state/`, and tripled what operators would have to send.
It had no marker either: for the 5 s until the archiver's first write, no server could export the last old blocks.

### Approving in two phases

A validator must be able to go back to the old release, and its approval must then be void. A signature cannot be taken back, and its copies are in other hands.

| Option | Flaw |
|---|---|
| Abandon alone, and refuse to apply afterwards | The others can still assemble the start. Clients would take its blocks as final while the old chain runs on |
| Abandon once a quorum has renounced the plan | The same, on a machine that has not seen the renunciations |
| Abandon once over a third have sworn never to approve | No way back after a quorum has approved, and one Byzantine validator breaks it |
| **Chosen:** `approve` locks and signs a pending approval, which starts no epoch. `commit` signs the start, and is final | One more exchange of files between operators |

### What still knows the old formats

| Reader | Needs |
|---|---|
| Every process and client | The genesis, the epoch starts with their configurations, `BlockSummary` and finality proofs. They are the chain of trust. A start's layout follows its `protocol_version` |
| Archive readers, so the indexer and exports | Old master blocks, headers, blocks, traces and snapshots, from `rubicon-legacy`, as read-only views. Traces of drain blocks use the live planner on old slices, converted message by message |
| Receipt verification | Old headers, leaves and account proofs. A settlement proof is a run of headers linked by hash, so it may have old ones, then the conversion header. No key changes, so its rules stay |
| The upgrade | The list below |

Consensus, the master transition, replicas, the engine and the ledger know none. They never ask for a master height up to P, except as a block that
is absent. They ignore the opening states of an old genesis. A process whose latest epoch is old, as with an empty disk, only polls for epoch starts.
A collator answers `pruned` for old and drain blocks, and the indexer serves them.

### What the upgrade reads through `rubicon-legacy`

All of it is pure: bytes in, verified values out. The upgrade opens the files, checks finality proofs and selects P.

| Call | Result |
|---|---|
| Decode a logged final block, notarized block or checkpoint | The original bytes, `BlockSummary`, proof, headers, configuration change and epoch end |
| A checkpoint's master state | Whether it is the result of its block; its headers, configuration, revisions, outages and handover. No old transition is needed, because the later blocks list what changes in these |
| A header | Its hash, and the fields that the conversion block keeps |
| Load a snapshot; apply a commit record | The accounts in order of creation, checked against `state_root`, and the position |
| Decode a logged block with its batches | Its archive encoding, and its slices, checked against the header |
| Verify a logged slice | Its messages as `(destination, lt, payload)` |
| Convert an account, or a payload | The application's version 5 value |

## Options

| Option | Why not |
|---|---|
| Continue the old log, as before | Every process keeps every old decoder, and converts slices on its hot path |
| Emit the unexecuted messages again from the conversion blocks | Their queue keys change, so a header would show an old credit as executed before it is, unless every client maps keys. A backlog can exceed a slice's limit |
| Carry the old queue in each snapshot | A second source of slices in fetching, retention, recovery and each later checkpoint format |
| Replicas serve old blocks as opaque records | Retention and repair would track a second kind of block, for the few seconds in which the archiver catches up |
| Two epoch starts, one on each side of the offline blocks | No change to finality proofs, but a process that knew only the first could run consensus in it |

## Results

With 5 million accounts, the commands and the restart took 12.5 to 17.5 s; [Duration](#duration) has the table. One conversion costs about 3 s of CPU,
spread over the shards, so repeating it in each step is cheaper than trusting a stored result. `apply` is the longest step: it writes six copies of the state, one process after another.
That chain had been drained, so the time for a deep backlog is not measured.

The released 0.5.0 and 0.6.0 both refuse a directory after `approve`, and leave it unchanged. After `abandon` they ran on, and a copy of the plan with its approvals could be neither applied nor approved again.
For 0.3.0 the same rule for file names was only read in its source, and 0.4.0 was not run.

A second reader found what the first version missed:

| Fault | Fix |
|---|---|
| The new store lost the clock record. It also lost the operator's confirmation, which showed only when the fixtures became an hour old | Both carry over |
| Old blocks that no source had were skipped silently, below a marker that claimed them | `propose` and every `apply` name them |
| `apply` replaced a store that had a later final block, as after an approval by restored validators | It refuses |
| With local directories as further sources, `apply` could start from another checkpoint than the approvers, and get another master state | The conversion reads only the plan |
| The start of a rehearsal with the real keys is valid for the real chain | Open: rehearsal-1. It needs the times with which a recovery's start tells a drill |

## The rules in 0.7.0

[The manual](../../../docs/operations/upgrade.md) has what its reader acts on. These are the details behind it.

A block can be final although no stopped validator has logged it as final. But a quorum logs a block's *notarization*, the
first round of votes, before it votes to finalize the block. The new epoch therefore follows a notarized block, and a validator
approves only if its own log has no later notarization or finalize vote. Any two quorums share an honest validator, which refuses a plan that omits a final block.
A validator that commits has been locked since that check, so the old chain can finalize no later block.

An approval is no signature of the epoch start, so no copy of an abandoned one can be applied. `apply` first commits for its machine's validators, if that is still needed. After the upgrade, each shard returns to its preferred owner.

### Duration

Release 0.6.0 ran `rubicon bench --archiver --data-dir DIR` with 5 million accounts, 16 shards and 4 validators, and drained it. Each row is three upgrades of that directory,
followed by `rubicon host`. All 21 processes shared 32 cores with other work (load average 44 to 60), and the program had the dev profile.

| Commands | Their time | Then, until every shard has a block | Then, until every process is ready | In all |
|---|---|---|---|---|
| `upgrade` | 4.1 to 6.1 s | 1.0 to 1.4 s | 8.4 to 9.2 s | 12.5 to 15.3 s |
| `propose`, `approve`, `commit`, `apply` | 4.7 to 8.8 s | 0.8 to 2.2 s | 8.7 to 9.9 s | 14.6 to 17.5 s |

The plan has 241 MiB. The command takes about 550 MiB of memory here, and 830 MiB with 20 million accounts. It keeps 32 bytes per account in `TMPDIR`. The slowest of seven further runs took 40 s in all, at a load average of 77.
