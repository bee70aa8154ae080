# seed-7200589: earlier timeouts lengthen the wait for a silent provider

**Found by** an [independent check](../../reviews/independent-check-of-0.7.0.md#findings), in one simulated run of 1,300. **Open.**

**Symptom.** A replica's missed blocks are pruned, and one connected provider never answers. The replica waits for that request's timeout before it takes a snapshot.

**Cause.** A bulk request's timeout is 5 s plus four times the transfer time at the link's estimated rate. Each timeout divides that rate by 8, down to 16 bytes/ms, and denials do not raise it again.

| No provider answers for the first | 0 s | 6 s | 20 s | 40 s |
|---|---|---|---|---|
| Ready after that, 50 blocks behind | 11.5 s | **52.7 s** | 39.9 s | 19.9 s |
| 70 blocks behind, so it tries a snapshot first | 1.2 s | 14.6 s | 6.8 s | 13.4 s |

Each is one simulated run. With the timeout capped at 8 s the test below passes, which confirms the cause for this scenario. The original seed was not rerun.

| Rejected | Why |
|---|---|
| That cap | A response has at least one whole block, which can have megabytes. A slow link would never complete it |
| Not waiting for a provider that has timed out, once a quorum lacks the block | On a slow link the only holder has timed out too, and a snapshot is larger than its blocks |
| No lower rate after a timeout | It is the only sign of a link that is too slow for the first request |

A safe fix must tell a slow response from none, so the network would have to report the bytes that a request has received.

**Test:** `earlier_timeouts_do_not_lengthen_the_wait_for_a_silent_provider` is expected to fail.
