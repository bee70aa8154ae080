# Witnesses

**Subject:** Recognizing a stale quorum from chain evidence

**Status:** Current

## Problem

Version 0.4.0 recognized restored validators only by inodes and timestamps. Operator drills showed both kinds of error.

| Drill | Result in 0.4.0 |
|---|---|
| Restore with `rsync -a --min-size=1`, or `rsync -rc --inplace --delete` | The chain resumed, and one balance was spent twice |
| Restore of backups that only 0.3.0 had opened | The validators migrated again, and forked |
| `confirm-start` beside an archive with later blocks | A fork, reported only when it reached the archive's height |
| `cp -al` of a running chain, or `chown -R` | The next start waited, although no byte had changed |

Archivers, collators and indexers held finalizations that proved each restore, and nobody asked them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| When to ask | Only if the head is over a minute old; always | Always. The drill's chain had 69 blocks, so a backup can be under a minute old. A recent head only shortens the wait for silent witnesses, and waives the archive |
| How to tell a power loss from a restore | Ask the validators who holds the block; adopt the finalization and see whether the head reaches it | Adopt it. The commit task already fetches missing blocks from peers, so there is no second protocol. The logged certificate also keeps the validator from building on its old head after a restart |
| An emptied archive | Trust what it holds when asked; remember that it was empty | Remember. The archiver refills it from the stale validators, and would then vouch for them. A restart forgot this, so the archiver now writes no block to an empty archive until a validator has resumed. A flag in the archive would have changed its format |
| A witness that comes late | It polls the validators' state; it sends its own block | It sends its block. Only the validator can look up the block at that height, and both sides then hold the evidence |
| `confirm-start` | Confirms only the data; still implies the clock | Implies the clock, so that runbooks of 0.4.0 work. Every message about time now names `confirm-clock` |

The first version did not sync the adopted certificate. In the test that restarts stale validators without their witness, a power loss
erased it, and a validator voted to nullify a view that it had finalized.

## Telling `chown` from `cp -a`

A hard link and `chown` change the change time of every file and nothing else. So does `cp -a` over the existing files, as far as timestamps show.
`rsync -a --inplace` is recognized because it skips the unchanged markers, and plain `cp` because it writes to them.

| Option | Outcome |
|---|---|
| Tolerate all three, and leave `cp -a` to the witnesses | Built first. A restore of the whole deployment with `cp -a` rolls back the indexer and the collators too, and 0.4.0 had recognized it |
| Rename a file with the log's length at each sync | Not built: `cp -r` of a running node would fail on the vanished file |
| Write that file at opening and closing (**chosen**) | `cp` deletes nothing, so the newer file stays beside the restored one. After a crash the length proves nothing, so `chown` then counts as a restore, as in 0.4.0 |

For the same reason, the archiver looks past its restored progress marker for later objects.

## The rules in 0.7.0

[The manual](../../../docs/operations/forks.md#witnesses) has what its reader acts on. These are the details behind it.

Archivers, collators and indexers are *witnesses*: they do not vote, but they know final blocks. Until a starting validator
votes, it asks each of them twice a second for its newest final block and the epoch starts that it knows. It does not vote before its clock is set,
and after a confirmation it waits for new answers. A block counts only with a valid
finalization, so a witness cannot invent one.

| The witnesses | The validator |
|---|---|
| Show a later block whose data a reachable validator holds, as after a power loss | Adopts it, and resumes |
| Show any other later block | Waits, even if operators confirm the start. It logs the finalization, so it cannot fork after a restart either |
| Show none, and an archiver is among them, or the topology has no archiver | Resumes, after at most 2.5 s of waiting for the others |
| All are silent | Waits for any one of them, or for a confirmation, unless over a third of the validators are voting |
| Show none, but every archiver is silent or started on an empty archive | Waits for the archive, or for a confirmation |

The last row is an exception to P4: the validators have all the data, and still wait. It does not
apply if the validator has a final block from the last minute. One answer then suffices, and it waits 0.5 s for a witness that refuses the connection, at most 2.5 s for one that does not answer, and not at all if
over a third of the validators are voting. An empty archive is accepted until an epoch has its first block.
Running validators never ask, so a partition of any length needs no operator.

The command creates the file `confirm_start` in the data directory of each of the host's validators. A running validator deletes
it within a second, and a stopped one at its next start, so it applies to one run.

`rubicon devnet` can read every data directory and the archive. It confirms the start if over a third of the validators hold the newest
final block found in any of them, so a copied devnet resumes. Otherwise it refuses to start, and names `rubicon recover`.
Processes that it restarts later get no confirmation.
