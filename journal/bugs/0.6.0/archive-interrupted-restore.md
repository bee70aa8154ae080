# seconds-1: an interrupted `restore-archive` on a new machine could not be run again

**Found by** an independent model that tested [the refusal of a drill's recovery](recovery-archive-and-host-disagreed.md), which caused it.

**How it showed.** Every rerun was refused if the backup spanned a recovery.

**Cause.** The blocks of the earlier epoch were copied before the recovery's start, so the rerun met an archive with blocks that lacked that start.

**Fix.** The starts are copied first.

**Test.** `interrupted_restore_of_a_recovered_chain_can_be_repeated`.
