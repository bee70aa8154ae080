# known-13: a bounced payment of protocol version 1 read `settled`

**Found by** an independent model that read the residual risks.

**How it showed.** The status and the verified receipt said `settled`, with a flag, although the amount had returned.

**Cause.** A version 1 leaf has no logical time and its header no list of bounces, so the SDK assumed that no credit had bounced.

**Fix.** The SDK takes the outcome from an indexer's trace. `rubicon verify` reports such a receipt as `debited`, which is all that it proves.

**Cost.** That outcome is as trusted as a statement, and the result keeps `is_credit_unproved`. Without an indexer it is `pruned`.

**Tests.** `bounced_payment_of_version_1_is_not_settled`, and the payment `in_flight_bounce` in `crates/rubicon/tests/migration.rs`, which used to require `settled`.

## A payment that version 1 skipped

It still reads `pruned`, with `is_debited: null`. That claims nothing, so it is never false. The sender's statement shows that it was not paid. We wrote no code for this, for the following reason.

`superseded` invites a second payment, so it needs a proof (P8). Let P have the sequence number s, and let B be the sender's first executed payment with a higher one. Take two histories. In the first, block h
executes P. In the second, block h executes an equal transfer with an unused lower number, so B skips P. Block h may be any block before B's in P's lifetime. B's leaf, and every state from B on, are equal in both.
Of what version 1 commits to, only these differ:

- Block h's lists of payments, outcomes and emitted messages. They are not sorted by id or sender, so only a whole list, or a whole slice, shows that P is absent.
- The sender's account in the states between h and B, and the block of the recipient's shard that ran the credit.

The verifier does not know h. So a proof has either such a list of every candidate block, up to 144,000, or the sender's account proof in the state before B's block, with that block's list.

- Release 0.3.0 pruned its blocks, had no archive, and kept no past state. Unless an index or a replica still had every candidate block at the migration, neither proof exists anywhere, and no release can make one.
- Otherwise the first proof has no useful bound on its size, and the second needs a replay of the shard from its genesis. Anyone can ask for the status of a made-up payment, so one call may cost neither (P10).

So no fix covers every such payment. One special case has a bounded proof: the sender's previous payment ran a few blocks before B, and only the blocks between them are candidates. It needs a new kind of evidence,
which clients of 0.5.0 would read as `unknown`, and a new rule that answers `superseded`. We did not add that for payments that expired within a day of the migration.

**Test.** The expected failure `payment_skipped_in_version_1_is_superseded`.

## An account at the last sequence number

**How it showed.** An account whose owner signed the sequence number 2^64 - 2 in version 1 could never pay again.

**Cause.** Version 1 did not limit a jump with `allow_gaps`, and no payment can have the number 2^64 - 1.

**Fix.** From version 4, such an account uses its key sequence for every action. That counter already has its own sequence owner in leaves, queues, proofs and the index, so a payment
with it runs once, and decides nothing about a payment of the ordinary counter. Any other account gets `unauthorized`, which collators refuse at admission, and only a key change may underpay its fee.

**Rejected.** Restarting the ordinary counter would let a payment run that has been answered as `superseded`.

**Wrong guess.** The first version passed the executor's tests, and stalled the shard on real processes: a compact row dropped the flag, so verifiers found an invalid signature.
Such a payment now gets a plain row (`transfer_with_the_key_sequence_expands_to_the_same_bytes`).

An independent model then showed (drawers-1) that such a transfer used up the account's underpaid key change, so an emptied account could not replace a leaked key. It now earns one, like any payment.
`pay --batch` also advised a rerun that could never work, and now says so.

**Cost.** Such an account pays one payment at a time, not in batches, and its payments can delay its key change. Version 3 keeps the bug, since its blocks cannot contain such a payment.

**Tests.** `account_that_version_1_left_at_the_last_sequence_can_pay`, which as an expected failure signed the number 2^64 - 1 itself, and `account_with_sequence_numbers_left_cannot_pay_with_its_key_sequence`.

## Fees of version 1 in the supply

This is no loss and no wrong answer, and we changed no code. Version 1 debited each fee and credited it to nobody, as its rules said, so no account is owed one. The supply is defined as
`genesis_supply + minted - burned`, which equals the balances, the amounts in flight and the uncollected fees, and those fees are uncollected.

No rule can pay them out or subtract them verifiably. A block is a function of its parent's state, its queue and its inputs. A shard's fees are its genesis supply plus what it received, minus what it sent and
what it holds, and version 1 kept neither flow in any state or header. Two histories that differ in which shard paid a fee can end in equal states, so no function of that state gives the shard's total.
Only a number that the operators take from a complete export could. That would be a new kind of revision, which no validator without the old blocks could check.
