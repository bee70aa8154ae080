# runbook-4: an indexer exited after its disk was briefly full

**Found by** an independent model that followed the runbook.

**How it showed.** About 20 s after space had returned, the indexer exited with 1 instead of restarting itself.

**Cause.** A process restarts if a full disk is among its error's causes. The indexer's error had that only in its text.

**Fix.** The I/O error is its source. This has no cost.

**Test.** `full_disk_is_the_source_of_a_flush_error`.
