# recovery-16: two wiped validators of four stall the chain if the others restart (open)

**Found by** an independent model that tested recovery.

**Symptom.** The wiped validators report that the chain is stalled in a view in which they may have lost a vote. `recover resume` ends the stall.

**Cause.** They may nullify the highest view only if the others deny having voted to notarize in it. Notarize votes are not logged, so a restarted validator cannot deny that.

**Considered.** They could nullify once both intact validators have, since that excludes a finalization unless a quorum is faulty. But they might then contradict a lost finalize vote,
which the model check forbids for two lost disks, and one Byzantine validator could turn that into a fork. Logging notarize votes would add a sync to every block, and the chain would still
stall whenever it stops between the two votes. Neither was implemented.

**Test,** expected to fail: `two_wiped_validators_rejoin_while_the_others_restart`.
