# export-2: a server could regroup the payments of an exported block

**Found by** a developer who reviewed the residual risks.

**How it showed.** A trace whose payments were in other groups and slots verified against its final header. No amount, outcome or logical time could change.

**Cause.** From protocol version 2 on, `groups_hash` covers only the queue's phase.

**Fix.** The groups follow from the payments, `max_slot_work`, `max_group_slots` and `execution_rounds`, none of which can change after the genesis. The SDK plans them again, and compares. It has its own copy of that rule, because clients do not link the engine.

**Cost.** One planning pass over an exported block's payments.

**Tests.** `export_with_regrouped_payments_is_refused`. The ledger's harness applies the check to every block of the real planner, so the two cannot diverge.
