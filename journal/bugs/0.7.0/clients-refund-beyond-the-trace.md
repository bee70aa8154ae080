# refunds-1: `rubicon refund` returned more than the payment

**Found by** [reading the code](../../reviews/code-reading-before-the-release-of-0.7.0.md).

**Symptom.** A shop received 2,000, and refunded 1 a thousand times and then 1,000. The command then refunded another 1,000, with default settings.

**Cause.** The command adds up the refunds in the payment's trace. The trace could lack some without saying so, and was still `is_complete`:

- It lists at most 1,000. All recipients of a payment share that limit, so one recipient's refunds could hide another's.
- An indexer that had fallen behind, by any time, answered from its tip.
- An indexer with a gap after the payment left out the refunds in that gap.

**Options.** The command cannot infer the limit from the list's length, because a read token filters the list afterwards. Failing the trace would let one recipient deny it to the others.

**Fix.** The trace has `may_lack_related_entries`, which is true in those three cases. A client then asks its other indexers, and the command refuses after 10 s.

**Tests,** which failed before: `refund_is_refused_if_the_trace_may_lack_an_earlier_one`, `trace_reports_refunds_beyond_its_limit`, `trace_reports_that_a_gap_may_hold_a_refund` and `lagging_indexer_reports_that_its_trace_may_lack_a_refund`.

**Left.** An indexer counts as lagging only after 5 s. So the check can still miss a concurrent refund, or one of the last 5 s. Only state on the chain could prevent that.
