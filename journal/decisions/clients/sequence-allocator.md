# Sequence allocator

**Subject:** Concurrent payments of one account

**Status:** Current

## Problem

Every call read the same `next_sequence`. Of 20 concurrent payments, Python lost 19 as `superseded`, and Rust took 18 s.

## Choice

Each client has one allocator per account, for as long as a payment is in progress. Callers share any read that started after their call.
The first payment is strict, and the others have `allow_gaps`. With strict numbers, a refused or cancelled payment would block all its
successors until something filled the hole. With gaps, an overtaken payment is superseded, and is signed again on that proof.

## What failed

With that, 20 payments took 1.1 s, but 1,000 Python threads took 32 to 54 s, and up to 173 expired. Blocks held about 20 each.

| Guess | Result |
|---|---|
| The threads hand over too slowly | Wrong: all had signed within 6 s |
| The gateway holds payments in order of arrival, not of sequence | True, and fixed, but still 31 s |
| The owner gives up on gaps too early | The cause |

The fair queue serves connections in the order of their ids. A payment that had waited over 60 ms for a flush counted as overdue, so the
mempool decided its gap at once, although its predecessor came later in the same checked batch. Gaps now stay open until the batch is added.

All 1,000 then settled, in 8.3 to 9.9 s, of which 6.8 to 7.8 s passed before Python had signed the last one. That is a development build
on 32 cores with a load average of 49; it is not measured on an idle machine.
