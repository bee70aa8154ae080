# upgrade-11: `upgrade resume` reused a stale plan

- **Found by** an independent model that tested upgrades.
- **Symptom.** After a refused attempt and the documented remedy, every run failed with `the plan ends at consensus view 6`.
- **Cause.** The command reopened any plan in `upgrade-3/`, although the chain had run since.
- **Fix.** It reopens only a plan that a quorum has approved, and otherwise proposes again.
- **Cost.** None.
- **Test.** `resume_replaces_an_unapproved_plan_after_the_chain_has_run`.
