# Indexer storage

**Subject:** The first indexer's database

**Status:** Superseded by [Indexer cache](indexer-cache.md)

This entry describes versions 0.1.0 to 0.3.0. [The indexer as a cache](indexer-cache.md) replaced its gaps, its journal and its schema.

The indexer must keep every block at 150,000 payments/s, and find payments by id and entries by account.
An exported trace has about 450 bytes per payment, because a credit appears when it is emitted and again
when it runs.

## Decisions

- **A payment is stored once.** A credit holds only its queue key, which 5 bytes in the source block map
  back to the payment. Export rebuilds the trace byte for byte. This also closes a hole: a header does not
  commit to inbound payloads, so storing them would have meant trusting the collator.
- **Blocks are cut into pages of 32 messages** under keys that rise with time, so a statement entry reads
  two small pages instead of two blocks.
- **Two indexes with empty or one-byte values**: 8 bytes of the id per payment, and one row per account and
  block, so 40,000 credits to one account cost one row. A trace needs no third index: "this message has
  run" is monotonic in the destination's positions, so a binary search finds its block.
- **One watermark, the master height.** Sources are then always stored before their credits, and a commit
  is atomic. A gap covers every shard.

## An unreachable shard

With one watermark, a shard whose collators were both down stopped the history of all 64.

| Option | Result |
|---|---|
| A watermark per shard, each block waiting for its sources | Rejected without building it. Under load one block sends a slice to every shard, so all stop one block later |
| Show the collator's copy of each credit from the missing block, as in a gap | Rejected: a statement would show an unverified amount that can change later |
| Store the other shards' blocks, and fail the reads that need the missing source | Chosen. Ingesting never needed the source; only reading a credit does |

The format is unchanged. The tip already had a height per shard; its master height now stays below the missing block.
Recovery used to be the restart path: read on from that height, skipping stored blocks, while the other shards paused.

That bounded one wait, but not their sum. A shard that took 1.2 s per block never timed out and set the pace of all, and so did a slow
standby beside a healthy owner: neither 100-block test reached its end within 60 s. Now:

- Waits draw on one budget of 5 s, which grows with chain time. A late shard's read is never cancelled, and it goes on from the stored
  master blocks beside the others until it has caught up. A shorter timeout alone would not help, because recovery paused the others.
- The SDK leaves a collator whose blocks have fallen 5 s behind the chain's pace in all.

A gap still covers every shard, and after a restart the other shards wait while a reachable shard fills in.

### Credits lost outside a gap

Check seed 9405 found statements without 55 credits at master height 229, while the gaps ended at 223. A credit kept the collator's copy
only if its source was in a gap when it was ingested. If the source's shard was late and its block fell into a gap afterwards, the credit
had neither, and the statement skipped it. The first guess was the new follower, but the randomized test in `gaps.rs` fails on
0.2.0 too. There it took an unreachable shard; the new follower made late shards more common.

| Option | Result |
|---|---|
| Revert the follower | Rejected: it keeps the fault |
| Extend the gap over each such credit | Only for rows that have no copy. With a backlog, a gap would have no bound |
| Keep the copy unless the source is committed, and read it only once the source is lost | Chosen. The format is unchanged, no answer changes later, and nothing more is stored while no shard is late |

In the same run, each answer of "pruned" took 1.6 s, so the five that a gap required took 7.3 s, while pruning went on. The rule
is now the 800 ms that five fast answers spanned, which two slow ones meet. Afterwards, seeds 9405 and 9406 ran once each for 150 s
with gaps and without a violation. A seed does not fix the timing, so the randomized test is the stronger evidence.

## Cursors

A newest-first cursor above the tip was lowered to the tip. After a switch to an indexer that lagged, the entries in between were
silently missing. That page now fails, and the SDK asks the next indexer.

## A damaged database

`tests/indexer/damage.rs` deletes, empties, halves, inverts and changes each file of a small database. No case panicked. About half
failed with a bare `FjallError`, which now comes with the way to rebuild. One kind was worse: fjall discards a keyspace
without its `current` file, and the indexer created an empty one under the old tip. An executed payment could then be reported as expired.
It now refuses to open. 
### A lost journal

**A wrong guess:** that it looks like an older database. fjall replays whichever journal files exist, and cuts each at its first
unreadable entry, without an error. It also flushes each keyspace on its own. Of 18 combinations of a lost part and flushed keyspaces, 11 gave
a false answer: an executed payment was `expired` (2) or `superseded` (3), or a statement lacked an entry and listed no gap (6).
Losing a journal that is not the last needs no flush at all.

| Option | Verdict |
|---|---|
| A copy of the tip in each keyspace | Misses a hole below it |
| A marker per commit and keyspace, which the next commit deletes | Finds holes, but leaves tombstones to scan, and makes the tables of `content` overlap |
| Roll the tip back and index again | Not built: the first lost commit is not known without a scan |
| Commit each keyspace's row count with the tip, and compare it with `approximate_len` when opening | Chosen. It reads only table metadata, and fjall documents it as reliable without updates or deletes |

`content` is not counted: a master block can be written twice, and a missing page fails the read. The first open of a 0.2.0
database adopts its counts, so earlier damage stays undetected.

At real size, 22,000 payments/s for 100 s with eight journal rotations, five kills of every process caused no false refusal. Deleting the
sealed journal afterwards removed 263,892 of 2,200,879 payment rows under an unchanged tip, and the indexer refused to open.

## Measured

`rubicon bench workloads/standard.toml --indexer` at ae41998, one run of 50 s on a 32-core machine
with the whole cluster beside it. The chain settled 149,307 payments/s at p99 1,377 ms with a clean audit,
and the indexer's payment count rose at the same rate.

| Per payment | Value |
|---|---|
| CPU in the steady phase | 7.8 µs (1.16 cores) |
| Tables on disk after 6.9 million payments | 216 bytes, without what was still in memtables; about 290 with the journals |
| Written to disk, with the journal and compaction | 540 bytes |
| Peak memory, in all | 1.1 GiB |

The cost rose during the run, from about 7 to 8.4 µs, as compaction began. It will rise further with the
depth of the indexes; no long run was made. In a profile of an earlier run the largest item was the
memtable's skip list, at about a third, on the one thread that commits.

## Not tried

- Writing the indexes as sorted tables, past the memtable. It should remove that third, but the rows would
  no longer be atomic with the watermark. It is the next step if the committing thread saturates.
- Packing index entries into hash buckets per commit. At one commit per tick a bucket holds about four
  entries, and a lookup grows with the history.
