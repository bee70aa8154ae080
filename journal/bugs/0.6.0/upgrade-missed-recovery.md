# upgrade-9: `upgrade apply` kept blocks that a recovery had dropped

- **Found by** an independent model that tested upgrades.
- **Symptom.** A machine that had missed a recovery stayed on the dropped branch after the upgrade, and never became ready.
- **Cause.** `apply` judged the log by its own epoch starts, and then marked it as valid in the new epoch.
- **Fix.** It leaves a log alone if the plan has a recovery that the log lacks. The process then learns the starts from its peers, and retires its files.
- **Cost.** None.
- **Test.** `apply_does_not_validate_a_log_that_missed_a_recovery`.
