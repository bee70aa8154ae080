# runbooks-3: after a power loss, `recover` undid the last final block

**Found by** an independent model that tested the runbooks.

**How it showed.** A payment was answered `debited`, and the power failed. `recover` reported "no known final block" as dropped, and the payment was gone, although a plain restart kept it.

**Cause.** Validators sync a block's notarization before clients learn of it, but its finalization only with the next tick. `recover` used a notarized block only if another source proved it final.

**Fix.** The notarized block of the highest view counts as final if it extends the highest final block and has results. The recovery's start proves it, as an upgrade's does. The plan carries its notarization, and an approver that holds a later one refuses the plan.

**Rejected.** Syncing the finalization before any answer would add a sync to every payment's latency. Only listing the block would still undo payments whose data survives.

**Cost.** A block that was never final can be kept, or need `--drop-final-blocks`. Release 0.5.0 refuses to approve such a plan as incomplete.

**Limits.** If that block ends its epoch, it is listed as dropped and not kept; a plain start keeps it. On a fork, only the higher branch is extended: below it, a notarized block could be one that was never final, and would show a false fork.

**Test.** `recovery_keeps_a_final_block_that_every_disk_holds_only_as_notarized`.
