# known-15: a master chain that was a tick late needed standalone certificates

**Found by** the project's own run with 150 validators ([five million](../../measurements/five-million.md)).

**How it showed.** Once finality was a tick late, every block needed a standalone certificate, whose verification kept the leaders late.

**Cause.** A validator's tick vote replaced its previous one, and an owner's header its previous one, although a late leader still needed both.

**Fix.** The leader keeps the votes and headers of each shard's last four blocks. A bundle has one vote per validator and shard, so it selects the votes that list the most blocks, and
leaves the other blocks for the next master block. Which blocks are valid does not change.

**Cost.** The leader holds about four votes per validator instead of one.

**In the simulation,** 150 validators and 64 shards in committees of 23 had their messages delayed by 200 ms for 3.6 s. The oldest final block's mean age went from 310 to 1,560 ms, and was 310 ms again 1.8 s later.
So no test can show the fault there. That run takes 84 s, charges 22 µs per signature, and was not tried without the fix.

**Not checked.** The run on real machines was not repeated. Owners of late blocks still submit their certificates, and validators still verify them, so lateness still costs processor time.

**Tests.** `tick_vote_counts_after_the_same_validator_votes_for_the_child`, `late_leader_finalizes_three_ticks_without_a_standalone_certificate` and `blocks_whose_votes_exclude_each_other_take_consecutive_master_blocks`.
