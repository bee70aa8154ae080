# Ownership under faults

**Subject:** Faulty standbys and leaders, and slow verifiers

**Status:** Partly superseded: the inclusion duty, and failover without votes, by [Cumulative votes](../consensus/cumulative-votes.md)

## A standby that keeps the shard

No statement acted on a late shard, and "late" came from the owner's own `chain_time_ms`. A standby that backdated
its blocks by two ticks was always late, so the failback never came. Version 3 measures the age of `finalized_at` on the live clock.

`is_older_than(finalized_at, one tick)` looks sufficient, but measures from the *next* master block. After a follow-up block, the
shard would count as late early in the next tick. The age now comes from the last checkpoint at or below the height, which adds nothing to the state.

Two standbys could also claim the shard from each other, restarting the failback delay each time. Between standbys, the rotation now decides.

## Slow verifiers

When the verifiers lack CPU time, every deadline expires, and the failovers drop mempools and nearly finished blocks. While over a
third of the other shards are late, a first-level deadline now stays a tick ahead, up to a block age of 3.6 s. A prototype added the elapsed time to the
deadline instead. That leaves the last shards only what remained of their deadline, about 150 ms, once the others resume.

The count still uses chain times. Faulty owners of a third of the shards can fake it, but they could also just be late. With half of the
collators dead, the pause must not hold the failovers, so a report of silence now counts on a late shard too.

## A leader that omits a shard

The owner's deadline is 750 ms after the omitted tick, and the inclusion duty began at 1.8 s.

| Option | Verdict |
|---|---|
| Broadcast every certificate at once, and shorten the whole duty | Rejected by calculation. In each late tick, 149 validators would forward 64 certificates, about 7 MB, to a leader that is already late, and then depose it |
| A longer deadline | Slows every real failover |
| Broadcast at once only if most other shards are final; a short duty only for a block that replaces the owner | Chosen. If most shards are omitted, the pause above outlasts the old duty |

A leader may date a block a second ahead, and so expire a deadline before the next block could exist. Voters therefore wait for
the deadline on their own clocks.

The short duty is 100 ms plus eight round trips, and about 340 ms are available. So it fails on slow links, and against a false report of silence, whose deadline
precedes any certificate. Refusing without that wait would let an owner depose honest leaders instead.

## Failover votes

Both gaps have one cause: the transition took a block that is not final as evidence against its owner, and the leader decides what
becomes final. No rule for the voters alone closes it. A voter cannot tell an omitted certificate from one that the owner
revealed late, so any refusal that protects an honest owner lets a faulty one depose an honest leader. The leader needs evidence
that it can show, *before* it proposes.

| Option (only the last was built) | Verdict |
|---|---|
| Voters probe the owner when they see a failover | An owner that answers everyone but the leader deposes it |
| The bundled tick votes as evidence | They omit stragglers, and do not exist for a chain of one shard |
| Drop the fast failover | A power loss would cost two ticks again: a p99 of 2.3 s instead of 1.7 |
| Verifiers vote if they have no proposal for the tick | An owner that dies between its proposal and its header would get no votes, and one that waits for a certificate on a slow link would get them |
| Votes from a third of the committee | The faulty third and one verifier with a broken link would suffice |
| **A quorum of verifiers probes the owner at the standby's request, and the standby attaches their votes** | The verifiers' probes overlap the standby's, so a dead owner still costs one tick. A healthy chain sends nothing new |

With dead owners covered by votes, the deadline without them only concerns owners that answer but make no block, and can outlast
the inclusion duty: 3.15 s. At first it was 3 s, a whole number of ticks. The block that replaced the owner then came just
before a tick's own, and delayed all other shards' by a round.

The claim against a stale owner was a third way in, since a leader that delays blocks also ages their `master_ref`. It needs the votes too.
A verifier remembers which proposals were fresh on arrival, and votes unless the final block is among them. Judging by the newest
proposal would let an owner show fresh blocks and finalize stale ones.

The simulation's test has a leader that omits the shard and a standby that reports silence every 100 ms, with round trips of 2 to 180 ms.
