# core-6: a failed `open` made replicas forget intact records

**Found by** an independent model that tested the core.

**Symptom.** After 5 s of ENFILE on every replica of the source, debited credits did not arrive until a restart.

**Cause.** As in core-5, the error did not fail the store, and its users dropped the record from their indexes. A pruning could then have deleted it.

**Fix.** The error fails the store, so the process exits, and its next start finds the record. Keeping the index entry instead would have left every reader,
including pruning, to tell a failed read from a missing record.

**Cost.** A process that runs out of file descriptors exits at its next read of the log, as it already did at its next new segment.

**Test.** `file_that_cannot_be_opened_fails_the_store`.
