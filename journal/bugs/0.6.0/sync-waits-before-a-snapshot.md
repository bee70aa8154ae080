# checks-2: silent peers and a lost response delayed a replica's snapshot

**Found by** the simulation's random seeds, about one in 400: 3177, 400036, 700323 and 700748. Each change of the messages shifts a seed's scenario, so those pass on later commits with or without this fix.

**How it showed.** A needed replica whose next block was pruned took 5 to 10 s to install a snapshot, if two providers were paused or a response was lost.

| Cause | Fix |
|---|---|
| A paused peer stalls the first handshake for 3 s, and the hedge delay of a large range is as long | Connected providers are asked first |
| The search for the block, for its master block, and for the block again each waited for the silent providers | It ends once a quorum of the verifiers and every connected provider lack the block |
| A snapshot request without a response waited for 5 s, or 10 s after an earlier timeout | A second provider is asked after 1.1 s plus 2.5 ms per account |
| A returning validator paused for 500 ms after each recovery query, which had itself waited 600 ms for a silent peer | The pause overlaps a query that some peer does not answer |

**Wrong guess.** An earlier attempt at the second cause was dropped because the restart still took 5.04 s. That remainder was the fourth cause: a stall of over 3 s gives a silent owner another 1.8 s.

**Cost.** A replica can download a snapshot although a peer that is still in its handshake has the block. A small snapshot can be downloaded up to three times.

From about 1,500 accounts, a provider that fell silent during a download still cost 5 s, until the [shared fetcher](../../decisions/replication/one-fetcher.md) (`lost_response_of_a_large_snapshot_costs_under_five_seconds`).

**Tests.** `needed_verifier_installs_snapshots_past_silent_providers_within_five_seconds` and `needed_verifier_repeats_a_lost_snapshot_request_within_five_seconds`.

**A regression, by reading.** The shared hedging asks three unreachable peers at once, and behind a full link every peer counts as unreachable. A snapshot download now awaits those too. No test covers that.

**Open, and older.** An independent model saw an emptied verifier with 16 shards of 2,500 accounts fill a link of 250 kB/s for over 40 s, where 14 s are usual. That regression was a wrong guess at its cause:
it happened in 2 of 55 runs before this work, in 1 of 24 with the regression, and in 2 of 36 without it. The simulation does not show it at that rate.
