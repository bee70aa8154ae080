# runbook-1: `recover propose` deleted its own source

- **Found by** an independent model that followed the runbook.
- **Symptom.** `propose --plan plan --disk plan/final_state` deleted the chain's only state, and then failed.
- **Cause.** It emptied the plan's store before it read its sources, which open their files lazily.
- **Fix.** It writes the plan to a subdirectory first. An earlier state that is a source or has approvals is renamed, not deleted.
- **Cost.** A repeated proposal needs space for two plans.
- **Test.** `proposal_keeps_the_plan_that_is_its_only_source`.
- **A later find (plans-3).** The first fix kept only the state, and overwrote the earlier plan's start and list. Now the whole plan is retired, as
  `new_proposal_never_repeats_the_id_of_an_approved_plan` shows.
