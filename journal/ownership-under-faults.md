# Ownership under faults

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
precedes any certificate. Refusing without that wait would let an owner depose honest leaders instead. The shard then returns by the failback.
