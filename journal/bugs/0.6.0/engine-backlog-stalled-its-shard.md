# check-1: `many_ranges.toml` opened no range, and a heavy backlog stalled its shard

**Found by** the release measurements, and diagnosed by an independent model that tested the collator's core.

**Cause.** The window spread the burst over many blocks, so no account had more than its quota in one slice, and back-pressure refused the rest.

**Fix.** Each payment of the burst now has 21 adjacent transfers per account, and two faults withhold the slices until the burst is complete.
The run fails below `min_open_ranges`, which is 3,900.

## What the workload then showed

On cores that were shared with builds, the shard made no block for 47 s and for 52 s, in 16 terms.

**Cause.** The first block of the backlog took longer than a term. Each new term had a new window, and so tried the same size again.

**Fix.** Each term that an owner has ended at the same height quarters the inbound budget of its next first block. The workload then reached 4,096 ranges, with a longest gap of 2.1 s (one run, one validator).

**Cost.** After such terms, whatever their cause, a long backlog starts at an eighth of the grant.

**Test.** `failed_terms_shrink_the_inbound_budget_until_a_block_is_certified` and `first_block_after_failed_terms_has_a_smaller_inbound_budget`. No test shows the whole stall.
