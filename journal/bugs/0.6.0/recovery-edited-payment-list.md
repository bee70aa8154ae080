# known-11: the list of dropped payments could be edited after its approval

- **Found by** a review of the residual risks.
- **Symptom.** `recover apply` accepted a plan whose `dropped_payments.jsonl` had a false line that no approver had seen.
- **Cause.** The epoch start did not cover the file.
- **Fix.** An entry of `dropped_blocks` holds a 128-bit hash of its lines, which `approve` and `apply` check. Line endings may change.
- **Cost.** The file must travel with the plan. A repeated `resume` whose sources give another list needs the first plan to be abandoned.
- **Test.** `list_of_dropped_payments_cannot_change_after_the_approval`.
