# known-19: over 128 open ranges delayed every settlement of a shard (partly open)

**Found by** the project's own benchmark ([many ranges](many-ranges.md)).

**Symptom.** A payment to an account without a backlog read `debited` for 17 s, although its credit had run.

**Cause.** Clients decided settlement from headers, which list 128 ranges.

**Fix.** While a header omits ranges, a client fetches one settlement proof per block, and decides its waiting credits by the position in it.
A proof exists only once its recipients have their credits, so a waiting client asks about an address that nobody has paid. Servers of 0.5.0 answer that too.

An independent model then showed (ranges-3) that after a bounce every such proof ended at the same old block. The probe now names the newest segment.
It also showed (ranges-5) that a gateway sent one probe per waiting request, which delayed other proofs by 4 s. A client's waiting payments now share one. Only that script tests it.

**Cost.** A response of up to 250 KB per block and waiting client, only while over 128 ranges are open.

**Test.** `unlisted_ranges_do_not_delay_the_settlement_of_a_debited_payment`.

**Open.** With over 128 congested accounts, the whole shard is throttled, so new payments to its other accounts are refused (`unlisted_ranges_do_not_delay_other_accounts`).
With the default limits that many are congested only if the shard's blocks are full. Listing them in rotation would delay each throttle by up to 32 blocks, and was not built.
That test first sent all payments from one sender, who may make one per block under its limits, so it could never have passed. A costly burst still delays others until the throttle arrives.
