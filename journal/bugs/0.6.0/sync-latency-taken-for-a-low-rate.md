# ranges-1: the download window took latency for a low rate

**Found by** an independent model that tested the fixes.

**How it showed.** At a round trip of 450 ms and 2,000 payments/s, blocks resumed after 41 s. Before the fix of cluster-1, they had resumed after 8 s.

**Cause.** The window was sized by the whole duration, which included three round trips. At one block it measured nothing, and so never grew.

**First fix.** The time until the first block was not counted. Blocks then resumed after 16 to 17 s, because each window still took three round trips.

**Fix.** One request, `Blocks`, returns consecutive blocks with their batches up to a byte limit, and leaves out the batches that the requester has received meanwhile.
The process fetches their master blocks at the same time, once for all shards, and dials its providers when it starts. The window counts bytes, started at 2 MiB (see [downloads-2](sync-repeated-downloads-on-a-slow-link.md)), and follows
what the link delivers in 2 s. A peer of 0.5.0 refuses the request, and is asked for up to 32 single blocks at once. The first version asked it again in every round,
and so never reached the tip at 450 ms; a refusal is now remembered for 60 s.

**Tests.** `distant_verifier_downloads_55_busy_blocks_within_six_round_trips`, `needed_verifier_of_many_shards_catches_up_within_five_seconds` and
`distant_verifier_catches_up_from_peers_that_serve_only_single_blocks`.

**Cost.** A new peer request, and up to 32 MiB in flight.

**Open.** The case resumes after 8.4 to 10.7 s (five runs on a busy machine), against 7.7 s in one run before the window. Of that, 1.5 s precede the master chain's sync, and
1.5 s follow the shards'. The first response of 1 MiB takes 3 to 4 s, probably because of TCP's slow start. Spreading one shard's range over several connections was not tried.
