# Simulation

**Subject:** A seeded run of a whole cluster

**Status:** Current

## Problem

The promises must hold under overlapping faults that real test runs reach too rarely, and a failure
must be repeatable. `docs/internals/testing.md` describes the result.

## The executor

| Option | Finding |
|---|---|
| commonware's deterministic executor (`bdda01b`) | Built first. It shuffles ready tasks starting from their order of wakeup, and a tokio `watch` wakes its receivers in an order drawn from an unseeded generator. Found by reading both sources. It also cannot pause a process. |
| Our own, about 250 lines | Chosen. It sorts the ready tasks before the shuffle. |

That was not enough: seed 6 still diverged after 4.3 s, because several futures of one task waited on
one `watch`. Those waits now use a `Notify`. Afterwards 70 of 70 seeds gave the same digest twice.

## Runs

| Commit | Seeds | Result |
|---|---|---|
| `ce22a8a` | 0-1999 | 1,999 passed: 114,237 simulated seconds, 387,755 blocks, 5.4 million messages, 66,795 restarts, 3,852 snapshot installs. Seed 1477 exceeded a wrong bound (below). 7.5 minutes on 9 threads of a loaded machine. |
| `3f12e62` | 5000-5099, each twice | 98 passed with equal digests. Seed 5082 lost a slice (below); seed 5034 was a wrong check. |
| `8cf378b` | 5000-5149 | All passed. |
| `345fdac`, with chunk, cache and retention constants reduced to a few blocks or kilobytes | 1000-1499 | All passed. |

The lost slice took more than 4,000 passing runs to appear, so 2,000 clean seeds do not rule out a bug of
that rarity. Seeds replay only on their own commit.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A validator that lost its disk, caught up and restarted forgot that it was abstaining, and cast a finalize vote after a nullify vote in the same view | The vote check; 1 of the first 800 or so seeds | `1785423` |
| One pruning copied a block past its finality record and the next deleted that record, which lost the block's outgoing slices on that node. With one validator, the destination shard's queue stopped for good. | Seed 5082 | `8cf378b` |
| With more live data than about half the budget, each round of copies triggered the next pruning, without end | 5 of the first 10 seeds did not finish | `5c9d3b7` |
| If a snapshot download outlasted the peers' logs, the replica downloaded snapshots forever | The slow-link scenario | `d24fad5` |
| A segment larger than half the inbound cache was loaded and evicted in a loop | A 1 KB cache | `edf6f51` |
| A validator with a rolled-back disk nullified a view that it had voted to finalize ([lost votes](../consensus/lost-votes.md)) | Seed 30198 at 03a7df1 | `9a231cd` |
| Each fetch that no other provider could serve waited 3 s for the handshake of a paused one, which delayed a catch-up by 11 s | Seed 31023 at 9a231cd, the only failure of 30000-31399 | Requests wait less than 1 s for a redial |
| With old master blocks pruned, a replica tried a snapshot only after 20 s | Reduced retention; 4 of 300 seeds | `345fdac` |

## Checks that were wrong

Each was changed after its failure was diagnosed, and then reviewed (next section).

| Check | Why it was wrong | First replacement |
|---|---|---|
| Every verifier votes again | One whose clock is 200 ms behind waits for its own tick, and by then the block is final | Clock skew ends before this check, after the check that blocks resume |
| Hand-back within 180 s | The hold-off doubles up to 307 s by design | 312 s |
| Queues drain within 180 s | An account that forwards to itself executes its backlog nine times, at 8 credits per block under tiny limits | The bound adds that time |
| No validator votes twice | A validator whose own survey requests were altered is Byzantine | Nodes are exempt from their first altered payload |
| A 128 KiB budget bounds the disk | Every node retains 300 master blocks, which are larger | The soak uses 2 MiB, and allows 1.5 times that instead of 4 |

## Review of the replacements

A second model, which had not written them, compared each with the documented promise. All five diagnoses hold,
but each replacement was looser than its diagnosis required.

| Check | What the replacement no longer noticed | Now |
|---|---|---|
| Every verifier votes again | Catch-up, draining, hand-back and the last payments all ran without clock skew | Every node must catch up with its skew. The skew is suspended only for the vote, within the same 60 s |
| Hand-back | A hand-back that is minutes late, since most hold-offs are 4.8 s | Each shard returns within 8 ticks of the end of its own hold-off |
| Queues drain | A queue that stalls for minutes; P4 allows 5 s | The total bound stays, and a message must also execute every 5 s |
| No validator votes twice | Double votes with an intact disk, or after an altered shard message | A node is exempt only if it lost synced data and one of its consensus payloads was altered |
| The budget bounds the disk | A log 50% over its budget, or any excess between two samples 6 s apart | The disk is sampled every 50 ms, and the log must also be back within the budget after 2 s |

The review first guessed two instantaneous bounds for the log, the budget and the budget plus one segment. They failed
at 101% and 107%, and both were wrong: pruning starts at the first rotation above up to 95% of the budget, and copies
the retained master blocks before it deletes anything. What the store promises is that the excess ends.

A third model checked the final forms against the checks that they replaced. None accepts a run that its predecessor
refused: the earlier conditions and total bounds all remain, and the conditions on time are additions. The log's bound
was loosened twice within the review, but the 1.5 times of the first replacement held throughout. It found one gap
that no version covered: "voting" meant only shard votes. A validator is now ready only once it votes in master
consensus, so the catch-up check requires that too.

## Does it notice a bug?

| Deliberate change | Its scenario | Seeds 0-19 |
|---|---|---|
| Vote before the sync | Fails | All pass |
| No check of client signatures | Fails | Not finished within the time limit |
| No check of slice proofs | Fails | 4 fail |
| No retention of outgoing slices | Fails | 1 fails |
| No abstention after a disk loss | Fails, with two proposals in one view | All pass |

At first no scenario noticed the missing abstention, because peers return the votes that they have seen. The one in
`votes.rs` wipes a leader whose proposal reached no one.

The seeds in `cargo test` are therefore a smoke test; changes to recovery or pruning need the long run.

## Runs on the finished system

Seeds 20000-21999 at abc2530: three runs of 500 passed, and the fourth stopped at seed 20581, where a new shard waited 12 s for its
first owner ([shard ownership](../replication/shard-ownership.md)). With that fixed and the tightened checks, all 2,000 passed at 0cd2e9f.
