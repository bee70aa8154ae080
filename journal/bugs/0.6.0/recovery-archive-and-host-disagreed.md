# archive-without-a-recovery: an archive and the machine disagreed about a recovery

**Found by** a developer who checked the residual risks for ones with a fix.

**How it showed.** An export listed dropped payments if no archiver had run since the recovery. `restore-archive` added a drill's recovery to a live archive that lagged behind its parent, and the archiver then followed it.

**Cause.** Both commands judged by the archive alone, which cannot show whether the chain took a recovery.

**Fix.** Both consult the machine's record of applied recoveries. The export refuses an archive that lacks one of them. The restore adds no other recovery to an archive that has blocks.

**Cost.** On a machine without that record, the newer backup must be restored first. An export of a backup from before a recovery needs a configuration outside the deployment directory.

**Limits.** A machine on which `recover apply` has not run has no record, so its export cannot know of the recovery. An empty archive accepts any backup, since that is how a new machine gets one. A drill's `upgrade` leaves no record either.

**Tests.** `export_refuses_an_archive_that_lacks_an_applied_recovery`, and `backup_is_refused_if_its_recovery_would_drop_blocks_that_it_never_had`, which now expects two more refusals.
