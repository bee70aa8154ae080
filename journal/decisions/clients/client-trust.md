# Client trust

**Subject:** What a client believed from a collator

**Status:** Superseded by [Proved results](proved-results.md), except for the routing

This describes releases up to 0.3.0. [Proved results](proved-results.md) replaced everything here but the routing.

## Problem

Collators may be Byzantine, but the SDK, and so the gateway, believed them in three ways. All were found by reading.

1. Routing adopted the summary with the highest master height from any collator. One false height replaced every
   shard's owner until restart.
2. Balance reads waited for the highest master height in any result. One false height failed every read until restart.
3. `execute_action` and `rubicon pay --batch` signed a replacement after `superseded` or `expired`. An owner could
   execute a payment, report it superseded, and repeat that until the account was empty or the timeout passed.

## Routing

| Option | Verdict |
|---|---|
| Adopt what several collators agree on | Not built: the fault model does not bound the Byzantine collators |
| Summaries as hints, then fetch one proof | Not built: a quarter of the bytes, but a round trip before each failover, and a source that stalls between hint and proof needs hedging |
| Prove only ownership changes | Not built: reads, exports and the indexer also wait on heights |
| Stream `StateProof` (state, block summary, finalization), and verify each new height once | Chosen |

Decoding and verifying one proof of 64 idle shards, on a Zen 5 core, dev profile, three runs of 200:

| Validators | Bytes | Time |
|---|---|---|
| 4 | 29,424 | 0.13 ms |
| 100 | 33,648 | 0.70 ms |
| 150 | 35,892 | 1.10 to 1.19 ms |

At one to three master blocks per tick, that is at most 0.6% of a core, and 0.7 MB/s from four sources. Open ranges and
congested accounts make headers larger. Clients of a gateway still get plain summaries.

A source can still withhold blocks. It is replaced after 2 s without a higher height, and after its second message while
the newest proved block is over 5 s old.

## Heights in results

Dropping the wait would let a balance miss a settled credit, and so would a plain timeout while routing is cut off.
A height is therefore dropped only when a proved block refutes it: one that is lower, yet over 3 s newer than the result.
That shard's heights are then ignored for 10 minutes; otherwise each further false result would delay reads again.

## Replacements

No proof shows that a payment was not executed. It would need the receipt of the payment that took the sequence
number, or every block up to the expiry. The indexer has verified exactly those blocks, so the SDK asks it before it signs
a replacement or reports `expired`. While the indexer is down, these cases end as `unknown`. Without an indexer, or
with a gap in its history, the collator is still trusted.

`rubicon pay` verifies the receipt, which costs one more call. A batch does not: a receipt per row would cost several
finality checks each, so a false `settled` in a batch shows only in the statement.

## Unpaid results on every interface

Until 0.2.0 only the SDK's `pay` and the commands confirmed a result. HTTP and gRPC clients were told to do it themselves,
although `is_debited: false` says that a replacement is safe. Now `Client::review_result` does it for all of them.

| Option | Verdict |
|---|---|
| A receipt for every `failed` | Only as a stand-in after 1 s. It costs a finality check, about 1 ms with 150 validators. Without an indexer it protects nothing, because a lying owner would say `superseded` instead |
| A balance proof for `expired`: a block after the expiry whose `next_sequence` is not above the payment's | Not built, for the same reason. It cannot show `superseded` |
| Agreement of owner and standby | Not built: the fault model does not bound the Byzantine collators |
| Pass the result on if the indexer is down | Rejected: an outage may cost time, but not a right answer |
| Withhold it if no indexer exists, or a gap may hide the payment | Rejected: an honest `expired` could then never be given |
| The indexer's result, or none | Chosen |

- One gateway has at most 64 indexer calls and 8 receipt calls in flight. Each lane of a stream reviews 64 results at a time,
  beside its other results, and they hold only that stream's capacity. Single submissions are reviewed outside the stream that
  they share; inside it, expired payments could have stopped a shard's submissions during an indexer outage.
- **Wrong at first:** a stream answered `unknown`. The checker, written from the documents, accepts only final results, `pruned` and
  refusals there, and so may other clients. It is now a refusal with the reason `unavailable`, which was defined but never sent.
- One gap used to make the indexer answer `pruned` for every unexecuted payment for good, which would have turned the check off.
  It now decides those whose sender has used a sequence number, not above the payment's, since the last gap.
  Both collators of a shard can still force a gap by claiming that a block is pruned.
- With two indexers, the first one's `pruned` or `unknown` was the answer. The next is now asked.
- gRPC `GetReceipt` passed on the collator's `result` field unverified, and an invalid receipt from the owner failed the call although
  the standby had a valid one. A status by id let a collator's `failed` override an indexer's `debited`.

A burst of expired payments on one stream of a devnet, on 14 cores with a load average of 44 to 74 from other work, one run each:

| Burst | Confirmed | Unconfirmed | Last result after |
|---|---|---|---|
| 1 | 1 | 0 | 0.08 s |
| 10,000 | 10,000 | 0 | 3.3 s |
| 50,000 | 16,768 | 33,232 | 6.5 s |
| 200,000 | 30,360 | 169,640 | 6.7 s |

A call for many statuses would raise that rate. It was not built, because such results are rare. The independent check on one
machine (seed 9511, with indexer restarts, damage and a gap) found no violation after these changes.

## `pruned` after a failover

A payment misses its block, because it expired or its refusal was lost. The sender's next one becomes final, and the owner dies
before answering. Only that owner's pool knew a height at which the payment was still open. If the successor is the sender's oldest
entry in the outcome window, the new owner cannot exclude that the payment ran before the window. So `pruned` is true, and needs a
chain older than 90 s. The mechanism is from reading. Five kills after 100 s, with senders that had been idle and starved servers, gave
68 such answers among 540,000 payments; a 75 s run with two wiped collators and a kill of everything gave none.

The SDK now waits 2 s for an indexer, which can always decide this, and then asks the standby, whose window is longer if the owner lost its disk.
Without an indexer the answer remains. Starting each block's sequence range at the sender's previous `next_sequence` would remove it,
except for blocks that are backfilled after a restart.
