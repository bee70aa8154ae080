# check-2: a validator restored from a device image can cast a conflicting vote (no fix)

**Subject:** Why no protocol stops a validator that was restored from a device image from voting twice

**Status:** Rejected: no fix was adopted. [Witnesses](../recovery/witnesses.md) supply the evidence that validators lack

**Found by** an independent model that read the project's history ([relaxed checks](../../reviews/relaxed-checks.md)).

**How it shows.** A validator votes to finalize a view, is restored from an earlier image, and votes to nullify that view. No process that answers its recovery query has the first vote.

**Cause.** Its disk is byte for byte that of a validator that lost power when the image was taken, and that one must vote.

**Attempt.** Every restarted validator was treated as if its log were incomplete. The conflict disappeared, but the chain no longer resumed after an ordinary power loss of all nodes:
`power_loss_right_after_an_answer_keeps_the_payment` and `restart_across_an_expiry_changes_no_outcome` timed out. Restarted peers cannot deny a notarize vote, so nobody could leave the view.

**Why no protocol removes the harm.** Take `3f + 1` validators, of which `f + 1` are restored or Byzantine (set C). Split the others into A and B, of `f` each.

1. B is cut off, and the images are taken. A and C finalize block `x`, as they must with `f` validators down.
2. C is restored, its Byzantine members act as if they were, A is cut off, and B returns.
3. B and C now have the disks and messages of a run in which A crashed, and C lost power, when the images were taken. That run is within the fault model, so they must finalize a block `y` at that height.

Only evidence outside the validators tells the two runs apart, which is what the [witnesses](../recovery/witnesses.md) supply. With at most `f` restored or Byzantine validators, Simplex is safe whatever they
sign, and the second vote changes no block and no answer. So the vote cannot be prevented where it matters, and has no effect elsewhere.

**Not built.** With a single restore and no Byzantine peer, the harmless vote could be avoided if a quorum synced each validator's intent before it voted. That adds a round trip and a sync to every block.

**Tests.** `rolled_back_validator_casts_no_conflicting_vote` is expected to fail. The model's `undetected_restore_can_cause_a_double_vote` finds the same vote.
