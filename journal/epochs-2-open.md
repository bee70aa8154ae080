# epochs-2: a newly proposed plan repeats the epoch id, if its signer's host never ran `apply`

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

- **Promise.** S20, and the README's remedy for recovery-13, "Propose a new plan for each recovery". A wrong answer.
- **Trigger.** The operator proposes and signs (`--key`) on the archiver's host, which has no replica, and applies only on the replicas' host. That host is lost again before the archiver runs. The manual says to apply on every machine, but also that any other process learns the epoch from its peers.
- **Result.** The second `propose` gives the same epoch id, `approve` signs it silently, and an undone payment's receipt verifies with the newest checkpoint.
- **Cause.** `approve` writes `approvals/epoch-2-start.json`, only a local `apply` removes it, and `Plan::create` reuses its nonce for every proposal (`read_signed_nonce`).
- **Proposed fix.** Reuse the nonce only in `resume`. A second `approve` then meets "has approved another start".
- **Runs.** 2 of 2 on d3e87ea. 0.5.0 has it too, so 0aabdf6 is incomplete. `--control` passes.
