# cluster-2: after a partition that kept changing, a healthy chain waited up to 2 minutes

**Found by** an independent model that tested the whole cluster. The fix of [storage-5](consensus-halt-on-slow-syncs.md) caused it.

**How it showed.** Four validators were split 2:2, and the pairs changed every 12 s. After the links were restored, no block followed for 50 s; 0.5.0 resumed in 0.4 s.

**Cause.** Each change carried nullify votes across, so three nullifications in a row each took 12 s. The pacemaker took that for slow disks.

**Fix.** A round of probes in which a needed peer times out discards the vote slack and its measurements. A slow disk delays no probe.

**Cost.** With slow disks and a lossy network together, the slack must be measured again, which takes three terms.

**Test.** `chain_resumes_after_a_partition_that_keeps_changing`.
