# refill-1: a refilled archive was ready although a backlog needed its lost blocks

**Found by** an existing simulation test, after a change of consensus had moved its timing.

**How it showed.** The archiver reported ready with a snapshot of every shard. One shard still had an open range, whose messages were in a block that the archive had skipped.

**Cause.** Readiness required snapshots after a loss, but not the messages in flight.

**Fix.** It also waits for a checkpoint in which every shard has read past the last skipped block. The archive records that height, because the first fix forgot it at a restart
(`archiver_stays_unready_across_a_restart_while_a_backlog_needs_lost_blocks`). A loss that a scrubber finds counts too. An empty archive is not ready before a validator has answered.

**Cost.** After a loss, the archiver is unready for as long as such a backlog lasts.

**Test.** `refilled_archive_of_an_idle_chain_is_ready_only_once_it_restores_the_state`. Its slow links now end once the snapshots are downloaded. At a round trip of 600 ms, skipping 56 lost
blocks took most of its time limit, and the scrubber then searched for each again, so it had passed only when few were lost.

At a round trip of 480 ms, an archiver that had lost 166 master blocks was not ready after 200 s, until it [asked several replicas at once](../../decisions/replication/one-fetcher.md) (`distant_archiver_refills_a_lost_archive_within_a_minute`).
