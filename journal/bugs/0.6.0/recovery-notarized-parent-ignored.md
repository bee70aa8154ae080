# vaults-4: a second recovery ignored the first one's notarized parent

**Found by** an independent model that tested the fix of [runbooks-3](recovery-last-final-block-undone.md).

**How it showed.** The new stores were lost before the parent was archived. `propose` demanded `--drop-final-blocks`, although the old disks held that block.

**Cause.** Only notarizations of the latest epoch counted, and that was now the recovery's.

**Fix.** A stored block that a known start names as its parent is final, as are its stored ancestors.

**Test.** `recovery_keeps_a_final_block_that_every_disk_holds_only_as_notarized`.
