# Max fee

**Subject:** A signed maximum fee, and a reserve for forwarding accounts

**Status:** Current

## Problem

A payment of 1,000 was signed at fee 1. After `reconfigure --fee 999000` it failed, paid nobody, and was charged 999,000.
Separately, an account with a balance of 0 that forwarded 100% could never pay the fee to change its rule.

## Maximum fee

| Option | Verdict |
|---|---|
| Delay every increase by `max_payment_lifetime_ms` | Protects old formats too, but a change would take 24 hours |
| A new payment version with a fixed field | Two layouts for every accessor |
| A flag, and a `u64` between the reference and the action | Chosen. Old payments keep their bytes and ids, and the action's offset needs no branch |

The value is the payment's total, since that is what a signer can lose. The outcome `fee_too_high` changes nothing. Using up the sequence
number without a fee would have given a final answer sooner, but also free state changes. So the payment is only refused, and is final at its expiry.

Clients name twice the current fee. With exactly the current fee, every planned increase would refuse all payments in flight.

The plain payment grows from 157 to 165 bytes. A compact row repeats the previous value through one flag bit, so a batch with one
value grows by one byte in all. The decoder of 0.4.0 ignored those two bits, and a Byzantine owner's logged batch may have them set.
So batches with a `max_fee` have a new tag, and the old tag still ignores them.

Under version 2, a block with such a payment is invalid. The outcome `invalid` would have been less code, but 0.4.0 could not decode that block.

## Payments without a maximum

A fault check signed a payment of 1,000 without `max_fee`, and raised the fee. The payment failed and cost 999,500. Such a payment does not
show when it was sent. But it is refused while its expiry is over `max_payment_lifetime_ms` away, which bounds that time.

| Option | Verdict |
|---|---|
| Require `max_fee` | Breaks every signer of the first format |
| Charge it the old fee | Omitting `max_fee` would evade every increase for 24 hours, and an increase is the defence against spam |
| Limit it by the lowest fee ever | Needs no times, but one large increase would end the first format for good |
| Refuse it above twice the lowest fee since its earliest sending | An ordinary change, such as the tests' from 1 to 7, would stop those signers for 24 hours |
| The same, above ten times | Chosen. It is one comparison with the expiry, since only the last far lower fee matters |

The first fix was only in admission, because revisions had no time. A Byzantine owner could evade that, so from protocol version 5 on a revision
records its master block's time and the executor applies the rule. Converted revisions have the time 0: with the upgrade's time, a steep increase of years ago would refuse payments for a day.

## Forwarding

Making the removal of a rule free would let an empty account send free payments. Instead the share is limited to `balance + amount - fee`,
with the fee of the credit's block. After an increase, the next credit restores the reserve. The money stays in the owner's account.

## Fees of version 1

They stay uncollectable. Version 1 headers have only each block's `fees`, and replicas prune them, so execution has no total. A total
approved by a quorum would be a mint that no replica can check, on chains that promised a fixed supply.
