# core-1: a loss of the quorum filled the other validators' disks

**Found by** an independent model that tested the core.

**Symptom.** With two validators of four paused, the others' logs grew by about 60 KB/s per shard until their disks were full. The chain then never
resumed.

**Cause.** The owner built the same height again every 1.8 s, and replicas keep each attempt until its height is final.

**Fix.** After three timeouts without a master block, the owner logs `aborted` and waits for one. Dropping old attempts would be unsafe, since late
votes can make any of them final, and a back-off would delay the resumption. Still open: if only a shard's committee lacks its quorum while the master
chain runs, attempts continue.

**Cost.** After such a stall, the first shard block follows the first master block instead of being in it.

**Test.** `logs_stop_growing_while_no_quorum_runs`.
