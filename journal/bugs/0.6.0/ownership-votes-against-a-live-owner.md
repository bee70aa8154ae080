# history-1, in part: verifiers voted against a distant owner that was alive

**Found by** the developer who searched for other timeouts that assume loopback, after [history-1](consensus-halt-on-slow-links.md).

**How it showed.** By reading: at a round trip over 250 ms, every request of a standby got a failover vote before the owner's reply could arrive. A Byzantine standby could thus report any such owner as silent.

**Cause.** The standby extended its timeout by the round trip, but the verifiers did not.

**Fix.** A reply that came too late extends the verifier's timeout by its round trip, up to 500 ms.

**Cost.** A distant owner that fails is replaced up to 500 ms later.

**The first request.** A verifier probed only on request, so the first one still got an early vote. It now also probes on a sealed proposal, unless the term's owner has answered in the last 16 ticks,
and assumes 500 ms until it has an answer. That assumption alone would have delayed every first failover. The cost is one probe per verifier and shard every 10 s.

**Tests.** `verifier_extends_its_timeout_by_a_late_reply_up_to_500_ms`, `first_failover_request_waits_for_a_distant_owner` and `verifier_measures_the_round_trip_in_each_term_and_every_16_ticks`.
