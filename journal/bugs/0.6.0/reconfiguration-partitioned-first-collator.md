# runbook-6: a partitioned first collator blocked every reconfiguration

**Found by** an independent model that tested the operator's tools.

**How it showed.** `reconfigure` timed out while collator 0 had no peer connection, also for the change that replaces it.

**Cause.** Each attempt ended at the first collator that answered with success.

**Fix.** Each attempt goes to every collator.

**Test.** `change_is_committed_while_the_first_collator_is_partitioned` in crates/rubicon/tests/reconfigure.rs, which failed before the fix.

**Cost.** Validators receive a pending change once per collator and master block.
