# history-5: two distant sites lost 30% of their ticks

**Found by** an independent model that tested the whole cluster under network faults.

**How it showed.** With two validators at each of two sites 400 ms apart, and one of them down, healthy leaders were replaced repeatedly.

**Cause.** The timeouts followed the lower median of the probes that were answered, which was the local peer. The probe's own timeout of 400 ms also grew only if most probes
reached it, so the distant peer was never measured.

**Fix.** The timeouts follow the round trip that completes a quorum. The probe's timeout doubles while too few peers answer for a quorum and one has timed out.

**Cost.** While a quorum needs it, a validator that answers slowly extends the timeouts by up to 3 s.

**Test.** `timeouts_cover_a_distant_peer_while_the_quorum_needs_it`.
