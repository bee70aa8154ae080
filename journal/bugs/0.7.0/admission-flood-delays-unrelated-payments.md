# known-16: a flood into one shard delays unrelated payments

**Found by** the project's own runs ([one-machine targets](../../measurements/one-machine-targets.md)).

**Symptom.** In the simulation, a flood of ten times the capacity delays unrelated debits on its connection to about 2 s. A flood of 33 s gets them refused as `overloaded`.

**Cause.** They wait behind the flood in their connection's queue. Back-pressure takes three ticks to refuse the flood, and then still admits what the flooded shard can
execute, which is over a third of all cores' capacity. A payment cannot overtake an earlier one of its sender, so only refusing the flood sooner helps.

**Tried.** An owner refused every payment to a congested destination once it had been queued for a tick. The p99 was still 1,728 ms, against a bound of 1,400, and 1,395 payments were still
refused: the shard's backlog drains, the throttle ends, and the flood has three more ticks. We undid it. Refusing by a destination's share of the queue would also refuse a payroll
into one shard that may wait today.

**Built.** An owner counts each connection's last 1,000 payments by shard. It refuses a payment that has missed a flush if its shard has over 60% of them, and the connection has also sent
something else. That needs no word from the destination, and a payroll on its own connection still waits. Counting only the late payments took a whole block to see the flood.

| Simulation, seed 1 | Before | Now |
|---|---|---|
| 80% of the capacity beside a flood of 300%, for 33 s | Unrelated payments refused | None refused |
| 50% beside 1,000%: p99 of the unrelated debits, against a bound of 1,400 ms | 1,685 | 1,508 |

**The first tick.** From idle, an owner may take all spare capacity. The first block took 53 payments, and the second had only about 8 unrelated ones of 49: the other 41 had been admitted before the lower grant
arrived. So once an owner sees such a flood, its block may only double, or take an equal share, as after a backlog. The excess then misses a flush and is refused. A burst with a connection of its own still gets the whole window.

**Test:** `heavy_flood_into_one_shard_spares_other_payments`, which failed before.

**Left.** On four saturated real cores, such payments still have a [p99 of about 3 s](../../measurements/hard-traffic.md#afterwards).
