# recovery-11: `recover resume` rejected its own plan

- **Found by** an independent model that tested recovery.
- **Symptom.** The plan listed 32 intact payments as lost, and its approval then failed with `omits the dropped`.
- **Cause.** Logged payments name their senders by index. The proposer had no accounts for a copied directory without a snapshot or an opening state, while the
  approver also had the plan's snapshots.
- **Fix.** Both decode with the accounts of the plan's snapshots, advanced through the dropped blocks.
- **Cost.** The dropped blocks are read twice.
- **Test.** `dropped_payments_are_listed_without_an_opening_state`.
