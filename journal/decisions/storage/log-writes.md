# Log writes

**Subject:** How the log writes and syncs

**Status:** Current

## Problem

The commit sync is on the path from the tick to finality, which has 300 ms. On one machine, 68
processes share a disk of 350-400 MB/s and all sync at the same tick. At 150,000 payments/s they write
about 120 MB per tick, most of it externals that arrive during the interval and only 17 MB of it commit
records. Left in the page cache, all of it is flushed at the worst moment.

## Write strategies

A C program modelled that load: 4 writers with 64 shards and 64 with 2, four batches of 54 KB per shard
and interval, then 45 KB per shard and `fdatasync` at the tick. Seven ticks per run, three alternating
runs, ext4 without a journal, on a machine that was busy compiling. Time from tick to durable for the
64 small writers, in ms; the large writers were within 8 ms at the median.

| Strategy | p50 by run | Maximum by run |
|---|---|---|
| Append | 49, 67, 74 | 58, 81, 94 |
| Append, `sync_file_range` every 128 KiB | 12, 14, 16 | 22, 18, 21 |
| The same every 32 KiB | 14, 12, 14 | 49, 17, 22 |
| 128 KiB, into a `fallocate`d file | 12, 12, 14 | 20, 21, 22 |
| 128 KiB, overwriting a written file (segment recycling) | 11, 11, 10 | 12, 20, 12 |
| `O_DIRECT` append | 20, 22, 17 | 24, 32, 24 |

Early writeback alone gains about 50 ms, and the store uses it with 128 KiB steps. I expected
`fallocate` to help, and it did not. Recycling gains about 3 ms more, which does not pay for stale
records behind the tail and files that never shrink. A file system with a journal was not available to
measure; there each appending sync also commits the journal, so recycling is the next thing to try.

## Own log or commonware's journal

The same load through `commonware-storage` 2026.10.0 (`journal::segmented::variable`, 128 KiB write
buffer) and through the store (`examples/commit_latency.rs`), 20 ticks, alternating, at a load average
of 25-50:

| Log | p50 by run, ms | p99 by run, ms |
|---|---|---|
| commonware | 24, 16 | 45, 30 |
| Store | 16, 15, 15 | 38, 37, 51 |
| Store, pruning | 17, 14, 15 | 30, 133, 39 |
| Store, pruning and snapshots | 21, 15, 13 | 46, 25, 27 |

I expected the library to be as slow as plain appends. It is a tie, so speed did not decide. The
library's `append` and `sync` are async and take the journal by value, so appends wait during a sync
unless a queue is put in front. We also need keys listed at start without reading payloads, recovery
that continues past damage, and a read-only open of a running node's directory. Those are most of the
store's code either way.

Pruning and snapshots did not move the median. One pruning run had a p99 of 133 ms. The file system is
mounted with `discard`, and other jobs were writing to the disk; I did not isolate the cause.

Opening a log of 180-330 MB from the page cache took 13-54 ms.

## Torn tail or damage

Cutting at the first bad record would drop synced records after a flipped bit. Keeping every valid
record would leave holes after a power loss, such as a commit record without its externals. So the
writer appends a 64-byte marker after each sync, stating the synced length. Invalid bytes below the last
marker are damage and are skipped; the log is cut at the first invalid byte above it. The marker is not
synced itself, so it costs no extra flush.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

After each sync, the file `synced_length` records how much of the last segment is durable, and is itself synced in the background.
If a power loss drops that update, a loss of only the last batch looks like a torn tail. Nor can the store recognize a restored image of its device. Nodes therefore treat every disk as possibly old, and catch up before they vote.

A dedicated thread writes records within 10 ms of their arrival and starts their writeback in steps of at least 128 KiB, so
the sync at the tick flushes little more than the commit record. A segment is sealed at 1/16 of the
budget, at most 64 MiB, and then dropped from the page cache. Opening reads the index of each sealed segment and verifies only the last
segment in full, after syncing it and dropping it from the page cache, which may hold data that a failed sync never wrote. Every read verifies its record's checksums.

`cargo run --release -p rubicon-store --example commit_latency -- DIRECTORY MODE` runs 68 stores that
write about 200 MB/s to one disk and all commit at the same tick. `MODE` is `idle`, `prune` or `snapshot`.
