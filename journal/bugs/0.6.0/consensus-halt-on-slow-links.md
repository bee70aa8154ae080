# history-1: the master chain halted at round trips over 200 ms

**Found by** an independent model that tested the whole cluster under network faults.

**How it showed.** At round trips of 220 to 300 ms, ordinary restarts left a needed validator without two nullifications. No master block
followed, even after a restart of every process.

**Cause.** The engine's resolver had a timeout of 200 ms, and discards a later response. Two more causes, found by reading, apply to a chain that
has nullified terms for hours:

- A restart replayed the logged certificates into a queue of 2,048, and dropped the rest. After a restart of all validators, no engine had them.
- The resolver requests every missing certificate at once. A peer reads messages over its budget at 500 per second, which delays every response.

**Fix.** The timeout is 1 s, local messages are never dropped from the engine's queues, and requests are limited to 64 per second and peer.
The journal's set of live records is a tree, because loading it was quadratic. The review of the other fixed timeouts:

| Timeout | Result |
|---|---|
| TCP connect, 500 ms | 700 ms |
| Request for an ancestor, 500 ms | 1 s |
| A follower's subscription, 300 ms | Extended by the last round trip, which a late response also measures |
| Refresh of the head, 250 ms | The other validators are still asked then, but a late response counts |
| Grace period of a recovery query, 150 ms | Doubles up to 600 ms; see [review-1](consensus-stall-report-of-a-distant-peer.md) |
| Witnesses of a recent head, 500 ms | See [recovery-1](recovery-late-witness.md) |
| An archiver's request for a block, 5 s | Doubles while it is exceeded; see [engine-1](engine-oversized-block.md) |
| An epoch's last block (100 ms), a follower's clock (500 ms), the clock's grace period (100 ms), a missing proposal (330 ms) | Unchanged: each has a fallback, or uses late responses |

The shard and replica crates' timeouts were listed for their own review.

**Cost.** A silent peer delays a missing certificate by 1 s instead of 0.2 s. A healed partition is noticed up to 0.2 s later.

**Tests.** `validators_fetch_the_nullifications_that_each_lacks` restarts from logs with 9 and 4,201 nullified terms at 499 ms. With 6,001 terms,
of which each validator lacked half, the chain resumed after 26 s. `late_response_extends_the_timeout_of_later_renewals` covers the subscription.
Both failed without the fix. The changes to the connect, ancestor and refresh timeouts have no test of their own.
