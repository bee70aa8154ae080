# Account keys

**Subject:** Replacing an account's keys; m of n

**Status:** Partly superseded: a key change's sequence number by [Key sequence](key-sequence.md)

A leaked key could not be replaced, because the address was the key. Signatures must still be verified without state.
So a payment carries its signers, and execution authorizes them. [Issuance](issuance.md) has the cost.

## Does the id cover the signers?

If it does not, any m holders can complete a prepared payment. But one id then has authorized and unauthorized encodings:

- The mempool keys pending payments by id, so a replaced key's copy could stand in for the real one.
- A receipt shows a payment whose id is in a leaf. Anyone could attach their own signatures, and appear as its signers.

It does, so the signers are chosen when a payment is prepared, and no evidence rule changed.

This choice has one trap. `pay --batch` journals only sequence numbers and expiries, and signs again on a rerun. With other signers it would compute other ids,
prove them superseded by its own first run, and pay every row twice. The journal's identity now covers the signers.

## Keys or their hash in the account?

A hash keeps accounts small, but every payer would need the whole set in a file. Accounts hold up to 8 keys instead. Setting them declares
20 work units per key, and a commit record repeats them only when they change, so the bound on a record's size still holds.

## Admission

Admission authorizes against the final state. While a change is pending, the old key could queue 12 ticks of payments that would fill blocks without
a fee, and hold a sequence number above all of the new key's. The mempool already held the successors of a payment that might not
be funded. A key change uses the same wait, and its success refuses everything held, so that resends are checked again.
