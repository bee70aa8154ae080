# known-9: a quorum restored from a recent image forked, and a gateway forgot a fork

**Found by** the project's own review, which listed both as limits.

**How it showed.** Validators restored from device images under a minute old resumed 0.5 s after every witness had refused the connection. A restarted gateway served a fork on which it had halted.

**Cause.** A recent head waived the wait for every witness, so that a stopped archiver would not delay a restart. The gateway held its evidence only in memory.

**Fix.** Starting validators wait for at least one witness, other than an empty archive or index, unless their peers vote or the start is confirmed. The gateway saves the evidence within 100 ms, and before `/ready` reports the fork.

**Cost.** After a restart of the validators, the master chain waits for a collator, an indexer or an archiver. No payment is delayed, since none runs without a collator.

**No fix.** An emptied collator counts, because the fault model lets every collator lose its disk. If the answering witness was emptied or restored too, nothing that runs knows a later block. Waiting for the archiver would make every restart of the chain depend on it.

**Tests.** `quorum_restored_from_a_recent_image_waits_for_a_witness` and `gateway_stays_halted_after_a_restart`.
