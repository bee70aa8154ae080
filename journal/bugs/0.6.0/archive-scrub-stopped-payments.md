# readiness-3: one full verifier stopped payments for a whole scrub

**Found by** an independent model that tested the fix of known-7, which had caused it.

**Symptom.** When one verifier of four became full, payments were refused for about 20 s, until its intact peers had reread their unarchived blocks.

**Cause.** Before that scrub, a verifier reported itself as incomplete. That forbids the full peer's pruning, as intended, but also stops admission.

**Fix.** A verifier that knows of no defect sends that report only to verifiers. Collators, including those of 0.5.0, do not count a silent verifier as incomplete.

**Cost.** If the scrub outlasts the full verifier's two budgets of free space, its disk fills, as it does while a peer is down.

**Test.** `first_scrub_after_a_peer_is_full_delays_its_pruning_but_not_admission`.
