# Statement cursors

**Subject:** Cursors across recoveries

**Status:** Current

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

## The rules in 0.7.0

[The manual](../../../docs/integration/statements.md) has what its reader acts on. These are the details behind it.

A recovery can drop final blocks, and the chain then reuses their heights. A statement request whose cursor points into a dropped
block fails, and so does a subscription that has delivered an entry of one. The error gives a height and a cursor. **Discard every
entry of that account whose `height` is above that height, and then resume from that cursor.** A cursor cannot show where its branch left the chain,
so they name the start of the statement, or of the retention window.

A cursor of 8 bytes, from release 0.4.0 or earlier, names no epoch. It fails with that error if it can precede a recovery, and always after a recovery that listed a fork.

A recovery can lack an epoch start that an indexer knows, as the second one from a backup does. Once that chain runs, the indexer saves its dropped payments, restarts itself and rebuilds.
If its archive has the replaced start too, it logs `cannot follow the recovery with this archive`; stop it, move that archive away, and start it again.

An indexer that has not reached a cursor waits up to 4 s. If it lags, it fails a newest-first page with `UNAVAILABLE`.

In CSV, a reference that a spreadsheet could parse as a formula,
number or date gets a leading apostrophe: `007` becomes `'007`. This applies if it does not start with a letter, or if no word follows its first word and that
is a month or Boolean in one of 21 languages, or has a letter outside ASCII. A program gets the exact reference by removing one leading apostrophe.
A reference with `=`, `+`, `-` or `@` right after a semicolon, tab or line break is in `reference_hex` instead, because many spreadsheets split lines there.
