# storage-4: a loss at either end of the log was not reported

**Found by** an independent model that tested storage.

**Symptom.** A truncated last segment, and a missing first or last one, counted as no damage. Two of the three left the directory complete.

**Cause.** Opening looked only for gaps between segments, and took the synced length from records that a truncation removes.

**Fix.** An origin marker without its segment, and a last segment that is shorter than its length file, are damage. Pruning now deletes the marker
before the segment, and the segment is synced before its length is recorded.

**Cost.** One more directory sync per pruned segment. If 0.5.0 crashed between deleting a segment and its marker, the next start reports damage once.

**Test.** `loss_at_either_end_of_the_log_is_reported_once`.

## A truncation after a crash

The first fix missed a truncation after a crash that left the length of the last opening.

**Fix.** After each sync, and before acknowledging it, the writer overwrites the 16 bytes of `synced_length`. A background task syncs that file.
Its checksum covers the segment's inode, so a copy of a growing log reports no damage.

**Rejected.** Waiting for the second sync doubles every commit's latency, and gains only the case of a power loss between the two syncs that
also loses exactly the last batch. A device that drops its last writes has that effect under either design.
Preallocating segments shows a truncation without a second sync, but not a zeroed tail.

**Cost.** One more write and flush per commit, off the commit's path.

**Tests.** `truncation_after_a_crash_is_reported`, `loss_of_only_the_last_synced_record_is_reported_once`.
