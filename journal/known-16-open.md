# known-16: a flood into one shard delays or refuses unrelated payments (open)

**Found by** the project's own runs ([one-machine targets](one-machine-targets.md)).

**Symptom.** In the simulation, a flood of ten times the capacity delays unrelated debits on its connection to about 2 s. A flood of 33 s gets them refused as `overloaded`.

**Cause.** They wait behind the flood in their connection's queue. Back-pressure takes three ticks to refuse the flood, and then still admits what the flooded shard can
execute, which is over a third of all cores' capacity. A payment cannot overtake an earlier one of its sender, so only refusing the flood sooner helps.

**Tried.** An owner refused every payment to a congested destination once it had been queued for a tick. The p99 was still 1,728 ms, against a bound of 1,400, and 1,395 payments were still
refused: the shard's backlog drains, the throttle ends, and the flood has three more ticks. We undid it. Refusing by a destination's share of the queue would also refuse a payroll
into one shard that may wait today.

**Tests,** expected to fail: `heavy_flood_into_one_shard_spares_other_payments`, `long_flood_into_one_shard_gets_no_other_payment_refused`.
