# storage-4: a loss at either end of the log was not reported

**Found by** an independent model that tested storage.

**Symptom.** A truncated last segment, and a missing first or last one, counted as no damage. Two of the three left the directory complete.

**Cause.** Opening looked only for gaps between segments, and took the synced length from records that a truncation removes.

**Fix.** An origin marker without its segment, and a last segment that is shorter than its length file, are damage. Pruning now deletes the marker
before the segment, and the segment is synced before its length is recorded. A truncation after a crash stays undetected if it leaves the length of
the last opening.

**Cost.** One more directory sync per pruned segment. If 0.5.0 crashed between deleting a segment and its marker, the next start reports damage once.

**Test.** `loss_at_either_end_of_the_log_is_reported_once`.
