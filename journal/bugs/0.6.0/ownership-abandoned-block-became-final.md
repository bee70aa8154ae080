# known-10: a block logged as `abandoned` could be final

**Found by** a model that read the source. Two tests of the state machine reproduced it.

**Symptom.** The log and `rubicon_attempts_total` reported a final block as `abandoned`.

**Cause.** The owner assumed that only a submitted block can become final, although verifiers vote for the sealed proposal. It also took a snapshot
above its block for a lost race.

**Fix.** `abandoned` needs proof: another final block at the built block's height, or an ancestor whose epoch has ended. Everything else is
`undecided`.

**Cost.** Some attempts that never become final count as `undecided`.

**Test.** `crates/rubicon-shard/tests/machine/outcomes.rs`.
