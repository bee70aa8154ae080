# readiness-1: each acknowledgement restarted the scrub that readiness waited for

**Found by** an independent model that tested the fix of storage-1, which had caused it.

**Symptom.** With one of two archivers down, a restarted verifier with an intact disk never became ready, once its scrub took over 5 s.

**Cause.** A running repair was replaced whenever its floors differed from the due ones. With a floor per shard, every acknowledgement of the healthy archiver did that.

**Fix.** If the floors have only risen, the running pass adopts them and goes on. Keeping it unchanged would have made it fetch blocks that were archived and pruned meanwhile.
The same tester saw that a scrub's waits for peers multiplied its next pause by 50; that factor now applies only to a pass that needed no peer.

**Cost.** None.

**Test.** `acknowledgements_of_another_shard_do_not_restart_a_scrub`. The change of the pause has no test.
