# branches-2: after a large loss, new payments of uninvolved accounts were refused

**Found by** an independent model that tested the fix of [suspected-5](suspected-5-void-payment-resent.md), which caused it.

**How it showed.** A recovery dropped 6,000 payments with scattered expiry times. Then 14 of 20 new payments of another account were refused as `dropped`.

**Cause.** The ranges of expiry times, which cover the payments whose rules do not fit, applied to every sender.

**Fix.** They apply only to the senders in a Bloom filter of 64 kbit.

**Cost.** The filter takes the space of 1,024 rules. A new payment of an involved sender can still be refused, as can others' once tens of thousands of senders fill the filter. The alternative is a double payment.

**Tests.** `every_failure_is_restricted_although_the_rules_do_not_fit` and `dropped_payment_runs_only_after_its_own_predecessor`.
