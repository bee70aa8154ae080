# What a client believes from a collator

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
with a gap in its history, the collator is still trusted. Results on the HTTP and gRPC APIs are passed on unconfirmed.

`rubicon pay` verifies the receipt, which costs one more call. A batch does not: a receipt per row would cost several
finality checks each, so a false `settled` in a batch shows only in the statement.
