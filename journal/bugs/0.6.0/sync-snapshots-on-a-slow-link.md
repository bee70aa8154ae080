# cluster-3: snapshots never arrived through a slow link

**Found by** an independent model that tested the whole cluster.

**How it showed.** At 10 Mbit/s, a verifier that needed eight snapshots had installed none after 120 s, and logged nothing.

**Cause.** Eight chunks of 2 MiB shared the link, each with a timeout of 5 s. A timeout counted as a missing snapshot, not as a slow download, so nothing adapted.

**Fix.** A timeout is a slow download. The time factor of a shard also sets how many of the eight permits its download takes, and extends the timeout to 10 s.

**Test.** `snapshot_is_downloaded_although_a_chunk_takes_over_five_seconds`, which failed before the fix. Only the real case exercises the permits.

**What remains.** Below about 1.7 Mbit/s a chunk takes longer than a provider keeps its snapshot.
