# connectors-2: a resume point kept undone credits

**Found by** an independent model that tested the clients and connectors.

**Symptom.** After a fork whose other branch no source of the recovery had, a client that obeyed `history_dropped` kept an undone credit, and missed a real one.

**Cause.** The indexer took an epoch start without `dropped_blocks` as proof that every dropped cursor descends from the start's parent. It only means that the recovery saw no other branch.

**Fix.** A cursor has no ancestry, so the resume point is always the start of the statement. Entries before the retention window are kept, because
they cannot be read again. A cursor of 0.4.0 now also fails after any recovery that lists dropped blocks, which was a row of known-11.

**Cost.** After an ordinary recovery, a client with a dropped cursor reads its whole statement again. Entry ids stay the same.

**Test.** `recovery_fails_cursors_into_dropped_blocks_and_saves_their_payments`, which used to require the unsafe resume point.
