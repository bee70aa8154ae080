# Lost votes

**Subject:** No conflicting vote after a lost disk

**Status:** Partly superseded: the rule for a stall by [Restored quorum](../recovery/restored-quorum.md), and terms of several views by [Who leads, and for how long](leader-schedule.md)

## Problem

A validator that returns with an empty or rolled-back disk has forgotten votes, and a rolled-back
log looks intact. With the survey's result ignored, `validator_with_a_lost_disk_votes_again_without_conflict`
fails: a restarted leader notarized two different blocks in view 9. Yet restarting all validators
must not deadlock, and a wiped one must vote again within 60 s.

## Options

1. **Abstain through the next term's first view.** The first plan. A forgotten nullify covers a term,
   and a forgotten vote could be at the next term's start. Not built: the wait is up to a term (20 s),
   during which a second restart among four validators stalls the chain.
2. **Abstain until any finalization above `H`**, the highest view of a quorum (chosen). If that
   finalization is in `H`'s term, no nullification exists at or below it, so no earlier run entered
   the next term. If it is in a later term, it is at or above that term's first view. Either way all
   forgotten votes are obsolete, and the wait does not depend on the term length.
3. **Always abstain, even with a current log.** Not built: every full restart would wait for the
   stall timeout.

Why `H` bounds the forgotten votes: a vote needs an entry certificate, which a quorum signed. The
responders and the starter are a quorum too, so with the starter counted as one of the `f` faults,
they share an honest peer. That peer's entry certificate was durable before it voted. Responses
carry certificates, so a faulty peer cannot inflate `H`. Optimistic views are off, since they
would let votes run further ahead.

If the chain is stalled, no finalization comes. The validator then restores the votes that peers
remember, and only nullifies through the next term's first view. That excludes every conflict but
one: a nullify against a forgotten finalize that no responder has seen. Such a validator counts as
faulty in the fault model.

## Two holes in the first version

- **Abstention was only in memory.** After a wipe, the peers' certificates went into the log. A plain
  restart then found the log current and voted: finalize(194) after a forgotten nullify(194). This
  crate's 500 random seeds missed it; seed 433 of the whole-cluster simulation found it. Each start
  now first logs the view that the log had reached by itself, and that record applies until the
  validator starts voting. The floors of a stall are logged too.
- **After a stall, only the next term's first view was closed.** A forgotten nullify there covers the
  whole term. Found by reading while fixing the above; the term now stays closed until a
  finalization at or above that view.

## Results

Simulator, 4 validators, 20 seeds: a wiped validator votes again after 610 to 1,210 ms.
500 seeds of `random_faults_keep_safety_and_liveness` (crashes, full power loss, wipes, partitions,
slow disks, loss and jitter; 4 and 7 validators) had no fork, conflicting vote or stall.

## A stall that the others can end

Seed 30198 at 03a7df1 had a leader cast a finalize vote, which goes only to itself, while its notarization reached no
peer. Its disk was rolled back. The peers were slow to time out and reported 1.5 s without finality, so it left its
abstention and nullified that view. No certificate held the forgotten vote, and the other four were a quorum without it.

A validator now probes the responders before it leaves an abstention. If a quorum of them votes, it waits for 5 s of
stall instead. Refusing the nullify vote outright was rejected: peers that are stuck in that view need it. So the same
pair of votes remains possible when the others lack a quorum, which is why the fault model counts such a validator as
faulty. The simulation's vote check makes no such exception, and may report it.


That double vote is now closed for every loss that a validator can recognize: see [restored-quorum.md](../recovery/restored-quorum.md).

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

An incomplete log may have lost a finalize vote in any view up to `H`. Its validator therefore nullifies no earlier view, and `H` only if `H` had no notarization,
according to `2f` peers, where `f` is `n` minus a quorum. Each must have cast no notarize vote in it, or have sent that vote only to a validator that has assembled no notarization.
The rule does not depend on who leads. A Byzantine collector can lie, and make it contradict its lost vote; the fault model counts both as faulty. A leader names no site collectors while no quorum is reachable, so that it can apply. Otherwise it waits until the
others leave `H`, which needs a quorum of them. If more than `f` logs are incomplete, the others are no quorum. It then nullifies `H` once more than `f` validators with complete logs have,
which rules out a finalization. Only in that case, which exceeds the fault model, can it contradict a lost vote. The log is complete again once it has passed every view in which a vote may have been lost.
While an epoch is prepared, lost votes may be of the next epoch, so that also needs an ordinary block finalized above `H`.
