# sdk-1: a gateway preferred an indexer that still had dropped blocks

**Found by** an independent model that tested the clients.

**How it showed.** One of two indexers was cut off during a recovery. A statement for an earlier period listed a dropped payment as complete, and a dropped cursor was accepted.

**Cause.** A statement has no proof, and a lagging indexer may answer for a period that it has reached.

**Fix.** Each request for a statement, subscription or trace names the caller's newest restart epoch, and an indexer that lacks it refuses.

**Cost.** Such an indexer serves no history until it reconnects. One of version 0.5.0 ignores the header.

**Test.** `indexer_that_missed_a_recovery_does_not_answer_a_client_that_knows_it`.
