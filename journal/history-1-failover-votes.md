# history-1, in part: verifiers voted against a distant owner that was alive

**Found by** the developer who searched for other timeouts that assume loopback, after [history-1](history-1-halt-on-slow-links.md).

**How it showed.** By reading: at a round trip over 250 ms, every request of a standby got a failover vote before the owner's reply could arrive. A Byzantine standby could thus report any such owner as silent.

**Cause.** The standby extended its timeout by the round trip, but the verifiers did not.

**Fix.** A reply that came too late extends the verifier's timeout by its round trip, up to 500 ms.

**Cost.** A distant owner that fails is replaced up to 500 ms later.

**Open.** A verifier probes only on request, so the first request after its start still gets an early vote. `first_failover_request_waits_for_a_distant_owner` is expected to fail.

**Test.** `verifier_extends_its_timeout_by_a_late_reply_up_to_500_ms`.
