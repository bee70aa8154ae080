# Block commitments

**Subject:** What a header commits to

**Status:** Partly superseded: the proof of absence by [State layout](../state/state-layout.md)

## Problem

In 0.3.0 a client could prove only that an id had an outcome code. It could not prove `superseded`, `expired`, a fee, a
missing account, or what a recipient did with a credit. A payment to a closed account read `settled`, with a valid receipt.

## Outcome leaves

The leaf grew from 64 to 128 bytes, which is two BLAKE3 compressions and still goes through the SIMD `hash_many`. It holds the
*range* of sequence numbers used, so one leaf proves that a number was skipped. With only the leaf's own number, a proof would
need two leaves and a proof that none lies between them.

Exact ranges also removed a mechanism from the collator. Its window stored a 32-bit span per sender, which a nanosecond
sequence overflows in 4 s, so it carried each pooled payment's `open_height` to tell `superseded` from `pruned`.

## Naming a bounce

| Option | Result |
|---|---|
| Payment id and recipient | 64 bytes, and ambiguous when a payment names one recipient twice and the account closes between the two credits |
| A transfer index in the credit's payload | Changes the slice format, and credits in flight at the migration lack it |
| Queue key | The client cannot compute `index_in_slice` without the whole slice |
| **Source shard and logical time of emission** | 9 bytes, unique, and already in every message. The leaf's `lt` gives it for each transfer |

A forwarded share has its own logical time, so its bounce cannot be mistaken for the payment's. The cost: a version 1 leaf has
no `lt`, so a transfer debited before the migration cannot be matched with a bounce after it.

## Finding the block that ran a credit

The first plan was to show the very block and its parent for every payment. A client would then need every header of every shard,
but the master states that it follows may skip heights. `last_bounce_master_height` (8 bytes) lets any later header prove
settlement as long as nothing as new has bounced. Otherwise the client asks the recipient's collators for the run of blocks.

Listing every open range in the header would take up to 250 KB per shard and master block, so a proof carries the position instead,
and only when more than 128 ranges are open.

The sender's collator has none of those blocks. So its settlement tracking was deleted, not extended: collators answer `debited`.

## Absence

Without a proof of absence, a collator could report any balance as 0. The state tree is in order of creation, so it has none.

| Option | Cost |
|---|---|
| Order the state tree by address | Changes every state root, and the migration would have to rebuild the state |
| Link each leaf to the next address | The leaf no longer fits 64 bytes, which slows every update |
| **4,096 append-only hash chains** | One hash and 4 bytes per created account; 4,095 hashes per block that creates any. A proof is 12 KB at 1.5 million accounts |

Addresses can be chosen, so 131,000 accounts in one bucket push its proof past a 4 MiB response. The balance of a missing account in
that bucket is then unavailable, never false. Hashing the address first would only cost the attacker 4,096 hashes per account.

## Serving proofs

A resent payment needs the tree of a block up to 90 s old, and a replica keeps 8 blocks in memory. Keeping every tree of the window
takes 168 bytes per payment: 2.3 GB at 150,000 payments/s. Reading the block again for each resend costs a whole decode. The cache
keeps trees for as long as recent requests reached back, so traffic without resends holds three blocks.

The window was 90 s of chain time. After a longer outage, the first new block evicted all of it, just before clients resent their
unanswered payments, which then read `pruned`. It is now 150 blocks.

`hostile_traffic.toml --rate 16000 --accounts 100000`, on a busy shared machine: beside 8,000 expired or resent payments a second,
each with evidence, good payments kept a p99 of 1,264 and 1,273 ms, against 1,275 ms beside valid ones.

## A woken owner's balance

A paused owner served a balance up to 6.6 s old. Refusing reads when the master state is old would make balances unavailable
whenever the chain stalls. So a read first asks a validator for its height. One validator is not enough when both were cut off together:
if the head is still over 700 ms old, more than a third of the validators must confirm it. Concurrent reads share a round.

## A failure in the simulation

With small disk budgets, a seed left payments `debited` for good: the replicas had pruned the blocks that ran their credits
before the client asked. The search also gave up when one of its probes was pruned, although the proof needed only newer blocks. It
now continues above that height. Blocks that are really gone are an indexer's job, so the simulated clients fall back to the
recorded history.
