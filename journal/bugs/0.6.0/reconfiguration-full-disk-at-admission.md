# operator2-1: a joining process exited on a full disk

**Found by** an independent model that tested the operator's tools.

**How it showed.** If its disk was full when the change admitted it, it exited with 1, and the change stayed pending.

**Cause.** It writes `members.json` before the node, which handles a full disk, has started.

**Fix.** That write is repeated each second while the disk is full.

**Test.** `only_a_full_disk_is_retried`, for the new function only. The finder's script runs the whole case.
