# upgrade-3: replacing a shard's only validator lost its unarchived blocks

**Found by** an independent model that tested changes of members.

**Symptom.** With the archiver down, the old members left before their successor had copied anything.

**Cause.** The joining process counted itself towards the quorum of reports, so with a committee of one it needed none.

**Fix.** A process outside the committee needs at least one report. The finding proposed a whole quorum of them. That would prevent replacing half of a halted committee, and
one less than a quorum already includes a verifier that is not faulty.

**Cost.** The epoch waits for that report, or for the archiver.

**Test.** `successor_of_the_only_validator_waits_for_its_report`.
