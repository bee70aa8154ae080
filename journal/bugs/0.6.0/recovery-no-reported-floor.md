# recovery-8: after a recovery, new disks did not copy the unarchived blocks

**Found by** an independent model that tested recoveries.

**Symptom.** With the archiver down across a recovery, replacing the disks in turn lost every unarchived payment from the history.

**Cause.** A recovered log has no floor record. Every verifier had a gap, none reported a floor, and each took the current height as its own.

**Fix.** Without a reported floor, a verifier walks down until neither its log nor a peer has a block. With one, it continues below it as far as its own log is
intact, so that a peer's high floor cannot raise its own. Writing the records in `recover apply` would have covered only that one cause of a missing floor.

**Cost.** The walk can end with a timeout of 2 s before readiness. A peer's failure during it gives a floor that is too high; later disks use the lowest report.

**Test.** `verifiers_that_all_lack_a_floor_keep_their_unarchived_blocks`.
