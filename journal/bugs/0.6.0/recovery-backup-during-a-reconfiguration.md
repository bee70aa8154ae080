# operations-12: a backup that overlapped a change of members counted as damaged

**Found by** an independent model that tested the operator's tools.

**How it showed.** `recover` refused the copy with `the start of epoch 2 is unknown`.

**Cause.** A reconfiguration's blocks are in the directory of an earlier epoch, and its start is in a new one, which the copy had not listed.

**Fix.** The search for the archive's tip derives the start from the previous epoch's last block. That costs nothing in a complete archive.

A copy that has the start but not its parent is [another bug](archive-epoch-start-ahead-of-the-blocks.md).

**Test.** `copy_without_the_start_of_a_reconfiguration_keeps_its_tip`, which failed without the fix.
