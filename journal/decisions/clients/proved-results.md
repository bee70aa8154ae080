# Proved results

**Subject:** Evidence for every final answer

**Status:** Current

## Problem

In 0.3.0 an indexer confirmed a collator's unpaid results, and everything else was believed. A review found three ways
around that with one lying collator: a false `next_sequence` froze an account, a false list of indexers turned confirmation
off, and a forced gap made one `execute_action` pay 3,216 times. Each patch would have left the next hole, so confirmation was
deleted. The SDK now ignores the status that a server reports, except for refusals, and derives its own from evidence.

## Who waits for settlement

| Option | Verdict |
|---|---|
| The sender's owner waits, as before, and attaches the recipient's headers | Not built. It does not hold the recipient's blocks, so it cannot prove a bounce. A block's results would also leave in several responses, each with its own multiproof |
| The owner answers at the debit; the SDK reads settlement from the master state | Chosen. One multiproof per block and stream, and no further bytes for settlement, because the SDK already verifies every master state for routing. The collator's settlement code was deleted |

The design asked for the block that ran each credit, and its parent. A client that follows states skips blocks, so it would
have had to fetch them. Instead a header carries the highest master height of any credit that its shard has bounced, and
any later header decides. A hash-linked list of the blocks with bounces was considered too. It needs no positions, but an old payment would
have to open every later link.

One bounce sends every credit of that shard and tick to the slow path. The first interface took one recipient per call, so
one bounce per block would have cost a call per payment. A call now covers all credits of one source block to one shard.

With over 128 open ranges, a header shows a credit as executed late, as in 0.3.0. The result is then late, never false.

## Cost

`standard.toml --duration-scale 0.4` on a quiet 32-core EPYC, three alternated runs. The second row also has the other changes of protocol version 2.

| | Server and generator CPU, µs per payment | p99, ms |
|---|---|---|
| 0.3.0 | 144.5, 140.5, 144.0 | 1,347, 1,341, 1,339 |
| With proofs | 145.7, 144.7, 145.8 | 1,353, 1,351, 1,356 |

The medians rose by 1.7 µs and 12 ms, against a budget of 3 µs and 30 ms. By role, collators went from 39.4 to 40.2 µs and the generator,
which includes the audit, from 23.9 to 26.4. Those two alone add 3.3 µs; verifiers fell from 80.3 to 78.9.

## Details that were nearly wrong

- The cache of finality checks is keyed by block *and* proof. Keyed by block, it would let a collator put garbage signatures into a receipt that a gateway hands out.
- A recovery reuses master heights. A debit in a dropped block would then look settled by the new chain's headers. So an epoch change
  makes the waiting payments `unknown`, and states are ordered by epoch first.
- An error is as unproved as a result. One server's `OUT_OF_RANGE` or `NOT_FOUND` used to stand after 250 ms; now every server must say so.
- A receipt first asked for its settlement proof once, and said `debited` if the recipient's collator was a moment behind. It now retries when the master state shows the credit.
- A gateway's client follows master states only while it waits for a settlement or needs a newer one, so idle clients hold no subscription.

## The lying proxies

`crates/rubicon/tests/lying_servers` alters, withholds or substitutes 30% of the replies of every collator, the indexer and the gateway.
Seeds 1 to 7 had 690 to 787 false replies each and no false result, in 6 to 9 s. The seed fixes the sequence of lies, but which
reply gets which depends on timing. With the Merkle checks disabled, the test fails on a false `next_sequence`.

## Large integers in JSON

A string above 2^53 would have been simplest, and is what `genesis.json` does. But a Python client with nanosecond sequence numbers
reads today's numbers correctly, and would break. So the number stays, and a `_decimal` string appears beside it.
