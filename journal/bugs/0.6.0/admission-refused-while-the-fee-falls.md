# storms-2: a payment is refused as `fee_too_high` while the fee falls

**Found by** an independent model that tested the core.

**How it showed.** `rubicon pay` failed for about a second after `GET /v1/chain` showed a fee of under half the earlier one. The fix of storms-1 caused it.

**Cause.** That fix judged a payment by the next block's fee, which lags the latest revision by up to two ticks, and gave a refusal that clients do not retry.

**Fix.** If the latest revision allows the payment, the refusal is `sequence_gap`, as it was when a block skipped the payment. Our clients resend after it.

**Test.** `payment_that_allows_a_lowered_fee_is_not_refused_for_the_earlier_one`.
