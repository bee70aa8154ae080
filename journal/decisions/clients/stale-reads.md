# Stale reads

**Subject:** Old states, first use, and complete statements

**Status:** Partly superseded: what `groups_hash` covers by [A flatter engine](../engine/flat-engine.md)

## Problem

A review of 0.4.0 showed three true-looking wrong answers. With one collator replaying old proofs, 24 of 50 new clients returned a
balance from before a payment that had settled 33 s earlier. A CSV statement requested right after a settlement lacked it in 7 of 10
tries. Behind nginx, a download that stopped after 157,900 of 1,800,000 entries exited with 0.

## Age

The client's estimate of chain time cannot judge age, because a replaying server feeds that estimate. So age uses the wall clock,
although everything else avoids it. To keep payments independent of the wall clock, the read of a sequence number accepts any age. The
SDK tells a gateway to accept any age too, so that only one clock decides. Asking every collator on every read would double the
cost of reads, so the others are asked only after an answer that is over three ticks old.

## Cut-off downloads

These options were compared by reasoning, not measured.

| Option | Why not |
|---|---|
| A last row with a count | `curl --fail` still succeeds, and every existing parser gets a false entry |
| Refuse HTTP/1.0 | It is what nginx sends by default |
| Spool to a file, and send its length | Anonymous requests would fill the disk of a stateless gateway |
| Read twice, and send the length (chosen) | It doubles the indexer's work, and delays the first byte |

Two passes need a fixed period, which also gives the statement an end to report. If the second pass differs in length, the gateway
fails before the declared length is reached. That needs one page of lookahead, since a statement can end with an empty page.

## Exports

A following export retried without limit while any collator's error was retryable, and asked the indexers only if every
collator had pruned the block. One unavailable standby beside an owner that had pruned it therefore stalled it silently. This is the
likely cause of a stall seen under overload; a mock reproduces it, and the run was not repeated.

The indexer already checked version 1 traces against headers. That check now covers later versions, and the SDK uses it. A test that flips a bit in each byte
of real traces found a hole in the first attempt: an oversized `sequence_count` saturated to the same leaf.

## Received credits

A version 2 header does not commit to the content of inbound messages, so a Byzantine standby could alter a credit in an export.

| Option | Outcome |
|---|---|
| Document it | The first choice, on the guess that more hashing was too costly for the critical path |
| Send every source slice with its header and proof | Not built: replicas do not keep them with a block, and it takes up to 64 more proofs per block |
| Hash each message's `emitted_lt` and payload into `groups_hash` (**chosen** for version 3) | 83 more bytes per credit |

Build time in µs per payment, from `build_benchmark blocks` on one thread. The versions alternated on a Zen 5 machine at a load average of 70 to 100, so
the spread is larger than the difference. The best runs differ by 0.02 to 0.08 µs, or about 2% of a verifier's 3.6 µs.

| Shape | Keys only | With contents |
|---|---|---|
| typical | 0.78, 0.97, 0.93 | 0.80, 1.17, 0.82 |
| typical, Zipf | 0.69, 0.73, 0.82 | 0.77, 1.04, 0.80 |
| scale | 1.02, 0.72, 0.70 | 0.76, 0.78, 0.75 |

The new encoding has its own tag. So a reader that does not know a block's version tries both, and cannot be made to accept the weaker one.
