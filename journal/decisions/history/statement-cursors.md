# Statement cursors

**Subject:** Cursors across recoveries

## Problem

A cursor was a height and an ordinal, and a recovery reuses heights. In a review's drill a follower kept 12 undone credits and never received
11 real ones, without an error. Five entry ids each named two payments. The indexer also erased the last record of the undone payments.

## What a cursor names

| Option | Verdict |
|---|---|
| The epoch | Not enough. Two branches of a fork share an epoch, heights and ordinals. And an epoch start gives a master height, not a shard height |
| The epoch and the block's time | Two branches that run at once share their ticks |
| The epoch, the master height and 8 bytes of the block's hash (chosen) | The first two decide an ordinary recovery from the epoch start alone, even outside the retention window. The hash decides a fork |
| Retraction entries in the stream | Only an indexer that saw the dropped blocks could send them, and existing consumers would read them as credits |

The error is `OUT_OF_RANGE`, although `ABORTED` fits better: released clients retry that for ever, and would only show lag. Python's error is no
`ApiError` for the same reason, since the documented loop catches that and resumes from the same cursor.

An epoch start does not say where a fork began. The resume point after a fork is therefore the statement's start, which is slow but right.

## What stays

Ids of entries before protocol version 3 keep their 9 bytes. Consumers deduplicate by id, so new ids for old entries would credit every
deposit twice on a second read. Every recovery now starts a version 3 epoch, so no new id can equal an old one.

Refusing every old cursor above a recovery's parent would break chains that recovered long ago. A shard makes at most one block per tick, so
the time between the blocks around the recovery bounds the dropped heights. Only cursors within that bound fail.

## Gaps

An index that was built while the archive was absent kept its gaps for good. Rebuilding whenever a gap's blocks are readable would loop, because a gap can
come from a lost source block at another height. So the index records the lost heights themselves, and rebuilds when the archive has the first or last of a
range. Each rebuild then shrinks a range. These records and each gap's times are in a new row, so an index of 0.4.0 opens without a rebuild.
