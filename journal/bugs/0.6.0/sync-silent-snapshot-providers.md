# checks-2: a snapshot download awaited each silent provider in turn

**Found by** holding the simulation to the promised 5 s.

**Symptom.** With the owner and one validator paused, a standby with an empty disk resumed its shard after more than 5 s.

**Cause.** A request for a chunk is not hedged, so each silent provider cost seconds.

**Fix.** A download starts with an empty, hedged request, which moves the silent providers to the end of the order.

**Cost.** One round trip per download, and 550 ms per silent provider.

**Test.** `wiped_standby_replaces_a_silent_owner_within_five_seconds`.

**With version 5's timeouts.** Over seeds 1 to 12, a needed verifier past two silent providers resumes its shard after 3.2 to 4.0 s. Release 0.6.0 takes 2.6 to 2.9 s.
The cause of the difference is not established. At df1cf53d it took 5.0 to 5.9 s.
