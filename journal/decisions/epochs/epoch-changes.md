# Epoch changes

**Subject:** Epoch ids, and entering an epoch of a stopped chain

**Status:** Current for a stopped chain. A running one uses [Live epochs](live-epochs.md)

**Problem.** The chain id hashed the whole configuration, and every signature bound the chain id. Migration, recovery and later
reconfiguration each need a new configuration on the same chain, and old signatures must still verify.

| Question | Options | Choice |
|---|---|---|
| What does a vote bind? | The epoch's number, in a new message format; or an epoch id in place of the chain id | The id. The first epoch's id is the chain id, so version 1 signatures verify with no second format. Two different starts of one epoch number cannot share votes |
| When does the master state switch? | A special transition at the parent; or with the epoch's first block | The first block. The parent's state still matches the parent's `state_hash`, so checkpoints need no special case. A process counts as synced only from that block |
| How does a running node switch? | Swap the consensus engine, committees and block engines in place; or log the start and execute the command again | Execute again. Those values are read once at start-up in about 20 places, and a restart is the path that the fault tests already cover. The chain is stopped anyway in a migration or recovery. A reconfiguration [switches in place](live-epochs.md), and its state switches at the parent |
| How do tasks share new epochs? | A lock around the verifier; or an append-only list of `OnceLock`s | The list: clones see each other's epochs, and references stay valid |
| Genesis format 2's layout | A nested `config` object; or format 1's flat layout | Flat, so programs that read `fee` or `limits` keep working |

**An epoch's end is not enough after a fork.** The first rule refused only old blocks above the parent's height. If the chosen branch is
the longer one, the other branch's blocks are below that height, and their receipts would verify for ever. So a start also lists them.
A Merkle accumulator of all ancestors would cover unknown forks too, but every old receipt would then need a new path.

**Fork evidence can outlive a recovery.** A node that returns late with an unlisted block of the abandoned branch could halt the new
epoch with it. Evidence from peers therefore counts only within the latest epoch.
