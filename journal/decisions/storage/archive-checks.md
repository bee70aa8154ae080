# Archive checks

**Subject:** Reading the archive back

## Problem

A review moved the archive away under a running archiver, at master height 350. The archiver went on at 351, wrote a marker that claimed
all history, and stayed ready, while replicas were free to prune the only copies. In another drill a flipped bit showed only at an indexer's
rebuild. With S3 frozen, the first error came after 209 s, because the only timeout was sized for a 1 GiB snapshot.

## Options

None of the rejected ones was built; the figures are arithmetic.

| Option | Finds | Why not, or why |
|---|---|---|
| Read the marker back (chosen) | A lost or rolled-back store, and an outage | One small read every 2 s. It misses single objects |
| Compare listings with an inventory of sizes and dates | Missing and rewritten objects | Misses silent damage, and needs a stored inventory to survive a restart |
| One pass over everything | All | At 8 MiB/s a terabyte takes 35 hours, long after replicas have pruned what could be repaired |
| Two passes: blocks that validators hold, and the rest (chosen) | All | The master chain is the inventory, so no format changes, and archives that 0.4.0 left with holes are repaired too |
| Repair by rewinding the writer | | Fetches everything after the hole again, delays new blocks, and another archiver's marker undoes the rewind |

A loss that nobody can repair raises an alert, but does not fail readiness. Otherwise that archiver would never be ready again.

## Overlapping objects

A writer skipped the listing when its last object had just ended. After lost blocks its next height was no boundary for another
writer, so their objects overlapped, and a short one could hide the end of a long one. A master object with a gap inside was worse:
a second archiver that had the missing block reported a fork and halted. Writers now list before each append, which costs one more request
per object, and master objects end at a gap. Two writers can still race between listing and writing; the next pass refills what that hides.

## Wrong guess

To stop a replica from causing a large allocation, I first also hashed the record before decoding. The engine already does so, but against the
header inside the response. Comparing that header first was all that was missing.

## Result

Seeds 7 to 126 of the random simulation, in which 60% of schedules have archivers and archive faults, passed. The cost of the passes
at the full rate is not measured. By the pause rule they read up to four times what is written.
