# known-17: the clients' backlog after a power loss was refused

**Found by** the project's own fault runs ([the backlog after a restart](../../measurements/backlog-after-a-restart.md)).

**Symptom.** After an outage of 13 s at half of the capacity, part of the backlog was refused as `overloaded`.

**Cause.** A queue sheds what has waited for 7 s. After a common outage all shards spend their backlogs at once, which takes longer.

**Fix.** For the first 30 s of a term that starts while several shards are stalled, only memory limits the queue.
That still refused the backlog of an outage of 35 s. So this state now lasts for another 7 s whenever the queue is shorter than 7 s before, which it never is under an overload.

**Cost.** A real overload in those 30 s shows as latency instead of refusals. A backlog beyond the queue's memory is still refused, and a payment still expires. It ran only in the simulation.

**Tests.** `backlog_at_half_of_the_capacity_survives_a_power_loss`, `backlog_of_a_long_outage_is_not_refused`, `backlog_of_an_outage_waits_only_while_it_shrinks`.
