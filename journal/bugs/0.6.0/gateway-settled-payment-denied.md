# history2-1: a gateway denied a payment that it had reported as settled

**Found by** an independent model that tested the core under faults.

**How it showed.** With the owner down and the standby cut off, a receipt was 404 for about 4 s.

**Cause.** Any collator's `unknown` counted, whatever its height.

**Fix.** It counts only from a collator that has the shard's newest block known to the client. Otherwise the client asks again for 1 s, and then fails with `UNAVAILABLE`.

**Test.** `lagging_collators_do_not_deny_a_payment`.

**Cost.** A status of an unknown payment can take 100 ms longer while both collators are applying a block.
