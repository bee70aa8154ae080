# checks-1: slow syncs delay a restart (partly open)

**Found by** adding slow syncs to the simulation's fault tests.

**How it showed.** With syncs of 350 to 700 ms on every disk, blocks took up to 15 s to resume after a restart.

**Cause.** Such syncs outlast the timeouts of a proposal and of its finalization, so about every second term failed, even without a restart. The [vote slack](consensus-halt-on-slow-syncs.md) needs three
failed terms in a row, and each finalization reset that count. After a nullification, the voters also began their sync only once the leader had finished its own.

**Fix.** A validator times its own syncs, and extends those two timeouts by three times the slowest of the last four, from 150 ms. It syncs a nullification at once.

**Cost.** For four blocks after a slow sync, it waits up to 3 s longer for a leader that it does not suspect.

**Open.** The same test now takes up to 7.4 s. A restart needs a nullification, the first block of the new term, a shard block and its master block: six syncs in sequence, of which each can queue behind another.
A returning validator whose log is behind must also give up its next term. Applying the extension to every proposal was tried, and made a restart with an abstaining leader 3 s slower.

**Tests.** `slow_syncs_on_every_disk_fail_no_view`. `blocks_resume_within_five_seconds_with_slow_syncs` is expected to fail.
