# known-22: one false floor kept a new disk unready

**Found by** a review of the repair ([unarchived block repair](../../decisions/storage/unarchived-block-repair.md)).

**Symptom.** A Byzantine verifier claimed to keep blocks that nobody had, and a verifier with a new disk tried to copy them without end.

**Cause.** The copy required everything above the lowest reported floor.

**Fix.** It still tries that. After 10 s of failures, it accepts a copy that reaches the (f+1)-th lowest floor, where each verifier that reports none lowers that rank by one.
At least f+1 honest verifiers have each unarchived block, so that floor covers them all. A liar that reports a high floor still cannot shorten a copy that succeeds.

**Cost.** If more than f peers report no floor, a false one still blocks readiness.

**Test.** `false_floor_does_not_block_the_readiness_of_a_new_disk`.

## Starved credits (open)

Verifiers cannot refuse a small inbound budget: an honest owner uses the minimum whenever its window has decayed, and must still get a block.
A rule that ties the budget to the block's externals lets a Byzantine owner starve credits with empty blocks. An honest owner whose own process is slow has the minimum grant, and sends byte for byte the same proposals. So whatever rule refuses the one stops the other's shard.

Only replacing the owner remains. It needs a new effect of a readiness statement, and votes that compare the budgets of many blocks with each verifier's grant. It was designed and not built:
collators that share overloaded cores would meet the same condition, and pass the shard back and forth, with a stall at each change. A Byzantine owner would also stay just above any threshold.
The minimum budget still drains the queue, and the sources refuse new payments to the shard meanwhile.
