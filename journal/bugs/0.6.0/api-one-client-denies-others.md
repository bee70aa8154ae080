# known-21: one client could deny absence proofs or exports to others

**Found by** independent models that reviewed the API's limits.

**How it showed.** One client's 128 exports through a gateway filled both collators' limits, half of the gateway's own, and another client's export was refused.
A flood of reads for a filled bucket made another reader's absence proofs time out.

**Cause.** Collators and indexers saw all clients of a gateway as one. Long absence proofs waited in one queue.

**Fix.** A gateway names its client in a request header, which a server believes only with a gateway's credential. Each such client has the server's limits on
reads, subscriptions and exports for itself, so the gateway's own fair shares decide. Long absence proofs wait in one queue per client, and four clients' proofs take steps in turn.

**Rejected.** Sharing one proof per bucket passes the test, but a second filled bucket defeats it. Exempting gateways from the limit on exports leaves the same mistake in reads.

**Cost.** A collator can serve as many exports as its gateways allow, 256 each by default, in place of 64. It still loads three blocks at a time. Four partial absence
proofs can be in memory in place of one. A server of 0.5.0 ignores the header.

**Tests.** `exports_of_one_client_leave_room_for_another` and `absence_in_a_filled_bucket_is_proved_during_a_flood`. The second now says which client sends each read.
