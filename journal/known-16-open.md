# known-16: a flood into one shard delays or refuses unrelated payments (open)

**Found by** the project's own runs ([one-machine targets](one-machine-targets.md)).

**Symptom.** In the simulation, unrelated payments on the flood's connection reach a p99 of 7.4 s, and are then refused as `overloaded`.

**Cause.** They wait behind the flood in their connection's queue. A fix needs fairness between destinations within an ordered stream, and was not tried.

**Tests,** expected to fail: `heavy_flood_into_one_shard_spares_other_payments`, `long_flood_into_one_shard_gets_no_other_payment_refused`.
