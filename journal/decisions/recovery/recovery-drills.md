# A recovery drill cannot undo the live chain

**Subject:** Why a drill's epoch start cannot undo the live chain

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
