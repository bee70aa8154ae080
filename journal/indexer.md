# The indexer's storage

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
  is atomic. The price is that one unreachable shard stalls the indexer, and a gap covers every shard.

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
