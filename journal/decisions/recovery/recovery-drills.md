# A recovery drill cannot undo the live chain

**Subject:** Why a drill's epoch start cannot undo the live chain

**Status:** Current

## Problem

A drill runs `recover resume` on a copy of the chain, so a quorum's keys sign a real epoch start. In 0.6.0 every process took any such start
from any peer. One collator on its drill directory, or a drill's archive, made every live replica retire its data (2 of 2 runs each). The next
`recover` skipped the retired blocks as "dropped by an earlier recovery", and a settled payment of 5,000 was gone without a line in its list.

A real recovery also drops blocks that its signers never saw: those of a process that was unreachable. That process must still follow.
So the start alone cannot decide; "drops an unknown block" describes both.

## Options

| Option | Result |
|---|---|
| Sign the proposal's time; refuse if the own head is later | Stops the reported case. It fails for a wiped or lagging process, which then spreads the start, and for a chain that was stopped during the drill. It does nothing for starts of 0.6.0 |
| Take a start only from over a third of the validators | Covers those three without a clock, because a real recovery needs a quorum to apply it. Alone, it lets validators that were all restored from before a real recovery ignore the collator that knows it, and fork |
| Require proof that the recovered chain is advancing | Needs the validators of the recovered epochs, and a clock. It blocks a validator that the recovered chain needs for its quorum |
| Separate keys or a flag for drills | An option; the default would stay unsafe |
| Make a late block evidence of a fork, and halt | Keeps the money but stops the live chain, and lets a stray branch halt a real recovery |

Chosen: the first two together, with the newest known block's time in the start as well. That time lets restored validators take a start that
drops only what its signers knew, and tells `recover` which dropped blocks no plan has listed. The table is in `docs/operations/recovery.md`.

The validators' answers are not verified. A Byzantine minority can only object, which matters only while at most a third have taken the start.

## Other paths of the same fault

Found by listing the callers of `add_epoch_starts`:

- Archivers and indexers took starts from any replica, and indexers from the archive.
- A new gateway took the start from the first collator that it asked, and saved it.
- A live reconfiguration with the drill's epoch number counted as "two starts of one epoch", which halts the validators.
- A collator on drill data wrote the start to its host's `checkpoint.json`, which the host's other processes trust.
- `recover apply` installed a drill's plan over newer data.

## What remains

If the live chain has made no block since the copy, the drill is a recovery in every observable respect. No settled payment is lost then.
A verifier of finality cannot forget an epoch, so a new client that reaches only a Byzantine collator with a drill's start must be restarted.

## The rules in 0.7.0

[The manual](../../../docs/operations/recovery.md#drills) has what its reader acts on. These are the details behind it.

A *drill* is a recovery of an isolated copy of the chain. Its epoch start has valid approvals, but cannot undo the live chain. Each recovery's start states
the time of the newest block that its signers knew, and the time of the proposal. A replica, archiver or indexer that meets one asks the validators, and follows the first row that applies:

| Finding | The process |
|---|---|
| It holds a final block from after the proposal | Refuses the start. So do `approve` and `apply` |
| Over a third of the validators have taken the start | Takes it |
| It or a validator holds a block that the signers did not know, or another start of that epoch | Refuses it, and asks again later |
| A quorum of the validators has answered, or the recovered chain has replaced validators | Takes it. So validators that are restored from before a real recovery do not fork the chain |
| None of these | Waits, and does not start voting. An indexer takes a start from the archive |

A refusal is logged, and counts in `rubicon_refused_recoveries_total`. Gateways and clients refuse a start if they or a collator have a block from after the proposal.
A collator shows them no start until it has synced.

A process that starts on a drill's data directory or archive stays unready, and `/ready` says so. Empty that directory. The chain runs on, as with any failed process.

`recover` reports the blocks that an earlier recovery dropped without knowing them as a fork, also in `retired-*` directories, and lists their payments.
To keep them instead, move away the sources that hold that recovery's start.

A start of release 0.6.0 or earlier has neither time. Every block above its parent counts as unknown in the table, but clients do not check it and `recover` does not report what it dropped.
A drill cannot be told from a real recovery if the live chain has made no block since the copy. Destroy a drill's data when it ends.
