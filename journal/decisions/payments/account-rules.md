# Account rules

**Subject:** Rules against stranded money and free state

**Status:** Partly superseded: a credit opens no account off the curve ([The cost of opening an account](opening-accounts.md)), and 20 million accounts per shard are free ([Saving a large state](../state/saved-states.md))

## Sequence jumps

A payment with `allow_gaps` and sequence 2^64 - 2 settled, and its account could never pay again.

Limiting the size of a jump does not work: the first payment of a client that uses a nanosecond clock jumps by 1.8 * 10^18, and
eleven such jumps pass 2^64. So `allow_gaps` is invalid from 2^63 on. The rule reads no state, which lets clients, admission
and the executor share one function. An account that version 1 let reach 2^64 - 1 stays frozen.

## Addresses that anyone can sign for

Under ZIP-215, 14 encodings decode to a point of small order. Comparing with seven y coordinates finds them without decompressing
a point per transfer. A test compares the list with `curve25519-dalek`. An address that is not on the curve is not refused: like a
valid key that nobody holds, it is guarded only by the text form's checksum.

Credits to such an address also bounce, because version 1 credits in flight and forwarding rules can still name one.

## Fees of failed payments

Four empty accounts wrote 394 MiB of history in 40 s for free. `insufficient_funds` now pays its fee, up to the balance. Outcomes that
use no sequence number stay free, or an owner could include one signed payment until the account is empty.

## Opening accounts

Transfers of 1 unit created 4 million accounts in 40 s, and 578 MiB per verifier: about 150 bytes each.

| Option | Result |
|---|---|
| A constant minimum | Bounds nothing: each new account pays the same sum on to the next |
| A fee for opening | The recipient gets less than the amount, so `settled` would be false |
| A hard limit | Whoever fills the shard, at 2 units per account, locks everyone else out at once |
| **A minimum that doubles** | Someone with 10^12 units stops at 6.6 million accounts in a shard, and no supply passes 11.1 million (1.7 GB) |

The first 1.5 million accounts of a shard are free. The workloads need 1,000,000 (`single_shard.toml`) and 781,250 (50 million on 64
shards). The count is the parent block's, so that slots stay independent; one block can overshoot by its credits, at most 345,000.
