# sdk-4: a recovery with a lower epoch number blocked batches for good

**Found by** an independent model that tested the clients.

**How it showed.** After a second recovery from an older backup, every rerun failed, and the dry run called dropped rows paid.

**Cause.** A journal ordered recoveries by number, to refuse a server that has not seen the last one.

**Fix.** A journal records the id of every recovery of the chain. A server is outdated if its last recovery is an earlier one of those, or if it has none. Any other discards the results. Dropping the check altogether was rejected: an outdated server could prove a paid row superseded.

**Test.** `recovery_with_a_lower_number_counts_unless_it_precedes_the_recorded_one` in crates/rubicon/src/journal/tests.rs, which failed before the fix.

**What remains.** An entry of 0.5.0 has only a number, which is compared until one run has recorded the ids. A server of an abandoned recovery that no run has seen is not recognized.
