# known-19: over 128 open ranges delayed every settlement of a shard

**Found by** the project's own benchmark ([many ranges](../../decisions/engine/many-ranges.md)).

**Symptom.** A payment to an account without a backlog read `debited` for 17 s, although its credit had run.

**Cause.** Clients decided settlement from headers, which list 128 ranges.

**Fix.** While a header omits ranges, a client fetches one settlement proof per block, and decides its waiting credits by the position in it.
A proof exists only once its recipients have their credits, so a waiting client asks about an address that nobody has paid. Servers of 0.5.0 answer that too.

An independent model then showed (ranges-3) that after a bounce every such proof ended at the same old block. The probe now names the newest segment.
It also showed (ranges-5) that a gateway sent one probe per waiting request, which delayed other proofs by 4 s. A client's waiting payments now share one. Its test is `waiting_payments_share_one_probe_per_block`.

**Cost.** A response of up to 250 KB per block and waiting client, only while over 128 ranges are open.

**Test.** `unlisted_ranges_do_not_delay_the_settlement_of_a_debited_payment`.

## Over 128 congested accounts throttled their shard

**Cause.** A header lists 128 congested accounts, and with more it could only name the whole shard.

**Fix.** From protocol version 4, the header then lists 16, and has a Bloom filter of the others, which share one allowance. The filter takes the bytes of the omitted entries,
because a master block with 256 headers must still fit in one message.

**Rejected.** Listing all 4,096 takes 147 KB per header. Listing them in rotation delays each throttle by up to 32 blocks.

**Cost.** With up to 1,000 congested accounts, one in 40,000 other accounts of the shard shares their allowance; with 4,096, 2.4% do. Over 128 ranges can now stay open for as long as their load lasts,
so the shard's waiting clients keep fetching positions. Version 3 keeps its rule: its headers have no other way to name the accounts.

**Tests.** `unlisted_ranges_do_not_delay_other_accounts`, `unlisted_accounts_and_their_forwarders_share_one_allowance`, `header_with_the_largest_filters_is_no_larger_than_one_with_full_lists`.

## A burst of costly payments delayed every shard

**Symptom.** With 400 execution rounds, four payments of 250 transfers per shard raised the p99 of unrelated debits from 623 to 1,439 ms in the simulation.

**Cause.** A block's last payment may exceed the window. Each of these was three windows, so it closed its block to all later payments.

**Fix.** One payment that exceeds the whole window counts as half of it, and the others must fit in the rest.

**Wrong guesses.** The credits were thought to occupy the cores, but a tenth of the inbound grant changed nothing. Fixing the discount when the payment left the queue gave 1,188 ms, because the window shrinks right afterwards.

**Cost.** Such a block can have half a window more work. The sources still debit a burst for the two ticks that its throttle needs.

**Test.** `burst_of_costly_credits_spares_other_payments`.
