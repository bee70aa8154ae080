# core-1: a loss of the quorum filled the other validators' disks

**Found by** an independent model that tested the core.

**Symptom.** With two validators of four paused, the others' logs grew by about 60 KB/s per shard until their disks were full. The chain then never
resumed.

**Cause.** The owner built the same height again every 1.8 s, and replicas keep each attempt until its height is final.

**Fix.** After three timeouts without a master block, the owner logs `aborted` and waits for one. Dropping old attempts would be unsafe, since late
votes can make any of them final, and a back-off would delay the resumption.

If only a shard's committee lacked its quorum, the master chain ran, and attempts continued. After six proposals without a final block, a collator now makes another only once a quorum
of the committee has answered an empty request, which 0.5.0 answers too. The network's reachability was rejected for this, because a silent peer's mark expires between dials.
A verifier that answers requests but never votes still counts.

**Cost.** After such a stall, the first shard block follows the first master block instead of being in it.

**Tests.** `logs_stop_growing_while_no_quorum_runs` and `log_stops_growing_while_a_committee_lacks_its_quorum`.
