# public-4: an unreadable archive object stopped the scrubber

**Found by** an independent model that tested library assumptions.

**How it showed.** One object read as EIO. The archiver stayed ready and repaired nothing, while the replicas pruned the blocks.

**Cause.** Every storage error was an outage, which the scrubber retried without a limit or an effect on readiness.

**Fix.** EIO, EBADMSG and EUCLEAN from a read count as damage, so the blocks are refilled. After three consecutive failures of any other kind, the archiver is not ready,
and retracts its acknowledgement if the validators still hold those heights.

**Cost.** A lasting S3 error on one key stops pruning until an operator ends it. A transient EIO can make an indexer record a gap, and rebuild later.

**Tests.** `unreadable_blocks_fail_readiness_and_retract_the_acknowledgement` and `bad_sector_is_damage_and_other_read_errors_are_outages`. Both failed without the fix.

**Related leads.** Two failures of a replica, 10 minutes apart, counted as 10 minutes of failing, so its blocks could count as lost.
That is fixed; see `two_distant_failures_are_no_lasting_failure`. Not fixed, and not reproduced: a local object whose writer crashed before the directory's sync is later accepted without one.
