# branches-2: after a large loss, new payments of uninvolved accounts were refused

**Found by** an independent model that tested the fix of [suspected-5](sdk-void-payment-resent.md), which caused it.

**How it showed.** A recovery dropped 6,000 payments with scattered expiry times. Then 14 of 20 new payments of another account were refused as `dropped`.

**Cause.** The ranges of expiry times, which cover the payments whose rules do not fit, applied to every sender.

**Fix.** They apply only to the senders in a Bloom filter of 64 kbit. That still refused most new payments of an involved sender, so a second filter holds the ids.

**Cost.** Each filter takes the space of up to 1,024 rules, so more dropped payments must be signed again.

**Open.** A new payment can match both filters: about 1% of an involved sender's after 8,000 dropped payments, and most after 50,000. No encoding in the start avoids that. An owner must refuse each of n arbitrary ids,
or one pays twice, and refusing only a fraction p of the others takes n log2(1/p) bits. Release 0.5.0 and every client accept a start of at most 4,096 entries, while n has no limit.
An exact answer needs the whole list on every owner, also after a disk replacement, and so in the replicated state. The refusal is safe, and ends with the expiry of the dropped payments.

**Tests.** `new_payments_of_a_sender_with_dropped_ones_are_rarely_refused`, the expected failure `no_new_payment_is_refused_after_a_large_loss`, `every_failure_is_restricted_although_the_rules_do_not_fit` and `dropped_payment_runs_only_after_its_own_predecessor`.
