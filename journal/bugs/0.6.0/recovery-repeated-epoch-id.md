# epochs-2: a newly proposed plan repeats the epoch id, if its signer's host never ran `apply`

**Found by** an independent model that tested the fixes.

- **Promise.** S20, and the README's remedy for recovery-13, "Propose a new plan for each recovery". A wrong answer.
- **Trigger.** The operator proposes and signs (`--key`) on the archiver's host, which has no replica, and applies only on the replicas' host. That host is lost again before the archiver runs. The manual says to apply on every machine, but also that any other process learns the epoch from its peers.
- **Result.** The second `propose` gives the same epoch id, `approve` signs it silently, and an undone payment's receipt verifies with the newest checkpoint.
- **Cause.** `approve` writes `approvals/epoch-2-start.json`, only a local `apply` removes it, and `Plan::create` reuses its nonce for every proposal (`read_signed_nonce`).
- **Fix.** Only `resume` records and reuses a nonce. It applies its plan on the same machine, which deletes the record.
- **Cost.** After `approve`, a repeated `propose` gives a plan that the same keys refuse. Use the first plan, or abandon it.
- **Test.** `new_proposal_never_repeats_the_id_of_an_approved_plan`.
- **Runs.** 2 of 2 on d3e87ea. 0.5.0 has it too, so 0aabdf6 is incomplete. `--control` passes.
