# recovery-12: a ready archive could restore nothing

**Found by** an independent model that tested the archive and recoveries.

**How it showed.** After a refill with a gap on an idle chain, the new snapshots needed master blocks that stayed in the buffer for up to 5 minutes.

**Cause.** A snapshot is taken at the replica's height, but counted as usable at once.

**Fix.** It counts only once its master block is archived, and the buffer is written as soon as it has that block. `/ready` fails while a shard has no usable snapshot.

**Wrong guesses.** The first version discarded every pending snapshot at each lost block, so a distant archiver kept downloading new ones. It also made `rubicon status` exit with 1 for
seconds after each recovery; the status now shows such an archiver as `ok`.

**Cost.** An archiver is unready for about 5 s after a recovery or an upgrade.

**Still open.** A copy of the archive from those seconds has the new epoch's start without its parent, and restores nothing (operations-8). Writing the start later would let a second recovery miss it.

**Test.** `refilled_archive_of_an_idle_chain_is_ready_only_once_it_restores_the_state`, which failed without the fix.
