# runbook-3: one damaged master object made an indexer skip all later pruned history

**Found by** an independent model that followed the runbook. The fix of recovery-9 caused it.

**How it showed.** A rebuilt indexer had a gap from the object to the replicas' first block, and rebuilt every 10 s. An export waited at the object, and a rebuild with a retention window never started.

**Cause.** Each search over heights returned the object's error. Its callers took that for "nothing follows", or retried it.

**Fix.** For archivers and indexers, the reader itself logs a damaged block and treats it as missing, so every search continues past it. A damaged epoch start is still an error. This has no cost.

**Test.** `damaged_master_object_hides_only_its_own_heights`.
