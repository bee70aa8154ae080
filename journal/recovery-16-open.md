# recovery-16: two wiped validators of four stall the chain if the others restart (open)

**Found by** an independent model that tested recovery. This is beyond the fault model.

**Cause.** No running process remembers which votes the wiped validators have cast, so voting again could fork the chain. `recover resume` ends the stall.

**Test,** expected to fail: `two_wiped_validators_rejoin_while_the_others_restart`.
