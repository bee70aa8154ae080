# Migration agreement

**Subject:** Agreeing on where epoch 1 starts

**Status:** Superseded by [Version boundary](version-boundary.md)

## Problem

A killed 0.3.0 chain has unequal tips. A validator syncs a notarization before its finalize vote, but not the final block
afterwards. So after a power loss a block can be final, and reported to a client, while most logs hold it only as notarized.

## Options

| Option | Why not |
|---|---|
| Start after the highest final block of a quorum | Loses that block if its one holder is absent. The fixture has this case: final heights 23, 22, 22 and 16 |
| Each validator approves the highest notarization that it has seen, once | Safe, but two validators that hear from different quorums approve different starts, and the chain is stuck for good |
| Run Simplex in epoch 0 until a closing block is final | Keeps version 1's vote journal and signing in the live consensus code, and needs a closing marker in a frozen format |
| A one-shot agreement with a leader and signed reports | The reports are redundant. If nobody votes below its own highest view, the quorum of votes is itself the proof that no final block is lost. A leader costs a timeout for each absent validator |
| The same without a leader or reports | Chosen. A Byzantine validator with exact timing can delay it, but operators attend a migration and can stop that validator |

A first plan ran the agreement inside `Node::start`. The process would then have had no admin port and no signal handling while it
waited for a quorum. It now runs idle in epoch 0, and enters epoch 1 by the same restart as after a recovery. That restart
would have used up the operators' one-shot confirmation, so the node writes it again.

## Checks

Each chain ran 1,500 payments/s with two hot accounts under 0.3.0, with an 8 MiB disk budget, and was killed with SIGKILL.
One copy was resumed by 0.3.0 and one migrated. After draining, every shard's state root was equal, and so were the balances, sequence
numbers and whole statements of the sampled accounts. Times are until `devnet` printed `ready`, with a debug build on a busy machine.

| Shards | Validators | Load | Accounts compared | Statement entries | Ready after |
|---|---|---|---|---|---|
| 4 | 4 | 90 s | 242 | 25,622 | 8.2 s |
| 4 | 7, of 2 processes each; BLS committees of 4 | 45 s | 242 | 12,887 | 5.0 s |
| 2 | 1 | 20 s | 122 | 5,566 | 2.3 s |
| 2 | 16; committees of 7 | 25 s | 122 | 6,698 | 2.6 s |

Four `rubicon host` directories on one machine also migrated, with one host still on 0.3.0 and upgraded later. That run found
what the devnet hides by adding an archiver: an indexer could not migrate in a topology without one.
