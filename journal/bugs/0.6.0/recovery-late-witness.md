# recovery-1: `confirm-start` forked the chain although a witness held later blocks

**Found by** an independent model that tested the archive and recoveries.

**How it showed.** Restored validators waited for a confirmation. An intact indexer or archiver was started, and `confirm-start` followed. The validators finalized conflicting blocks.

**Cause.** The gate's decision to resume was permanent, and came about 2 s after the start. A witness that had answered once was never asked again.

**Fix.** Every witness is polled until the validator votes, and no decision is permanent. A confirmation starts a new round of requests. The other paths:

- A validator voted, and so stopped asking, while it waited for `confirm-clock`. It now votes only once its clock is set.
- With a head under a minute old it waited 0.5 s, which is less than a connection to a distant witness takes (part of known-9). It now waits until its
  first request has succeeded or failed, for at most 2.5 s, unless over a third of the validators are voting.
- A witness's finalization can end an abstention. The validator then stays unready until it has that block. This path has no test.

**Cost.** A paused witness delays a restart of the whole chain by up to 2.5 s instead of 0.5 s. A stopped one delays a confirmed start by up to 2 s.

**Tests.** `witness_counts_if_it_starts_or_gets_newer_data_before_the_confirmation`, `witness_counts_if_it_starts_during_the_wait_for_the_time` and
`distant_witness_counts_although_the_head_is_recent`. Each showed conflicting votes without the fix.
