# Indexer cache

**Subject:** The indexer as a cache of the archive

**Status:** Partly superseded: the single database, its rows and its retention by [Index partitions](index-partitions.md)

In 0.3.0 the indexer held the only copy of old history, and reviews found five ways to lose it. One collator could force a
permanent gap. 140 export clients locked it out. One flipped bit, or a power loss, made fjall's journal unreadable. A new
indexer got only what the collators still had. Besides, an idle chain of 4 shards grew it by 700 MB a day, and receipts from
large blocks came at 79/s.

With an archive, nothing in the indexer is irreplaceable. Most decisions below delete a mechanism that protected its data.
The rejected options were estimated, not built.

## No journal

| Option | Verdict |
|---|---|
| Truncate fjall's journal at a torn last batch | Fixes one symptom. It keeps the row counts that detect a lost journal, and those are wrong once retention deletes rows |
| Keep fjall, and rebuild on every error | A power loss would cost a whole rebuild |
| Use `lsm-tree`, fjall's lower layer, with no journal | Chosen. The tip is a row of the memtable that it describes, so a flush is an atomic checkpoint. A restart repeats at most 30 s |

Finding the torn state needed no crash harness: a flush only adds files and renames `current`. The test adds the next
checkpoint's files to the previous one, damaged in five ways, and requires the previous height without a rebuild.

## Blocks, not traces

A header does not commit to inbound messages, so a trace verifies only with its source blocks. The first plan was a new
header field for them. It was dropped when the archive chose to store blocks (about 200 bytes per payment, against 450 for a
trace). The indexer re-plans each block from its sources' slices, and so never sees an unverified amount. The cost is that a
split indexer still downloads and decodes every shard.

0.3.0 stored a credit as a pointer to its payment. That fails once the source is in another indexer's shard or has expired,
so a credit now holds its payment id, sender, amount and reference.

A forward or bounce does not carry the reference, which is looked up by payment id. A split indexer that lacks the debit shows
none. Indexing every shard's references would fix that, at one row per payment on every indexer, which defeats the split.

## One watermark again

0.3.0 let other shards run ahead of one whose two collators were down. Blocks now come from any replica or the archive, and a
final block is on a quorum of its committee. So that mechanism is gone: the indexer waits, and reports lag.

## Running balances

| Option | Verdict |
|---|---|
| Read and write each account's balance while indexing | A random read for each of about 250,000 slots per second |
| Keep all balances in memory | Hundreds of MB for 5 million accounts, to be reloaded at each start |
| Count back from a collator's current balance | Statements would depend on the shard being up |
| Store each slot's change, and add up from a verified snapshot when reading | Chosen. No read while indexing. A read leaves a balance row every 256 slots, so only the first one is long |

Sums trust the index keys, so two accounts must never share one. 0.3.0's 7-byte hash relied on a second check against the
message. Keys now have 10 bytes of a hash with a secret salt, which keeps them within the 20 bytes that `lsm-tree` stores inline.

## Evidence

A receipt used to rehash every payment of its block. Payments are now stored in input order, 32 to a page, so a page is a
subtree of the outcome tree, and each block stores that tree's level above the pages: 1 byte per payment.

`superseded` used to come from a backward scan that gave up after 100,000 slots, and so could change. Slots with a debit now have
keys of their own and hold the next sequence number, so a binary search finds the deciding leaf. A second row per payment,
keyed by sequence number, would have been simpler to read, but adds a third to the index rows.

## Idle blocks

A block is stored only if it or its parent executed a message or left a range open. A settlement proof may start at the
parent of the first such block, so that row holds the parent's header too. Export reads the archive. In the test, 1,000 idle
ticks of two shards add under 1,000 bytes in all.

## Wrong guesses

- Lag was first measured against the wall clock. A step of one day then made a healthy indexer unready.
- The first version assumed that every topology has an archiver. An unchanged 0.3.0 deployment has none, and its indexer never
  became ready. A private archive for the old history alone would have let an automatic rebuild delete the only copy of newer
  blocks, so such an indexer runs a whole archiver.
- Prefetching with `buffered` leaves futures unpolled while the follower is busy. One of them could hold the archive reader's
  lock, which the follower then needs. Each load is now a task.
