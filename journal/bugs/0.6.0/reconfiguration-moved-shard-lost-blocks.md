# upgrade-2: moving a shard lost its unarchived blocks

**Found by** an independent model that tested changes of members.

**Symptom.** With one shard's archiver down, moving that shard to running validators lost about 60 blocks from the history.

**Cause.** A process had one floor for all shards. It followed the archiver of the old shards, and then applied to the gained one.

**Fix.** Each shard has its own floor, in spare bytes of its coverage record. Both are reset when its replica stops. A second message precedes each storage report, with
the floors by shard; 0.5.0 cannot decode it, and uses the report's lowest floor.

**Cost.** One more small message per report.

**Test.** `verifier_that_gains_a_shard_copies_what_the_archiver_of_that_shard_lacks`. The expected-failure test of a false floor passed by accident, because it altered only
the old message. Its faulty verifier now withholds the new one.
