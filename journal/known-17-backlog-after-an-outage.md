# known-17: the clients' backlog after a power loss was refused

**Found by** the project's own fault runs ([the backlog after a restart](backlog-after-a-restart.md)).

**Symptom.** After an outage of 13 s at half of the capacity, part of the backlog was refused as `overloaded`.

**Cause.** A queue sheds what has waited for 7 s. After a common outage all shards spend their backlogs at once, which takes longer.

**Fix.** For the first 30 s of a term that starts while several shards are stalled, only memory limits the queue.

**Cost.** A real overload in those 30 s shows as latency instead of refusals. A backlog that outlasts them is still refused. It ran only in the simulation.

**Test.** `backlog_at_half_of_the_capacity_survives_a_power_loss`.
