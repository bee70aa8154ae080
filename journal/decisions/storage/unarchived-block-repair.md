# Unarchived block repair

**Subject:** Copying unarchived blocks to a new disk

With the archiver stopped, replacing each validator's disk in turn lost history in 4 of 5 tries. A verifier synced from a snapshot and reported
ready, and nothing ever filled the gap below that snapshot.

Failing readiness until the archiver returns would have been simpler, but would forbid replacing disks during an outage. So the verifier copies
the blocks (`archival/repair.rs`). With an empty disk and no archiver, it cannot know where the archive ends, so its peers report the height above
which they keep everything. It takes the lowest report. The (f+1)-th lowest would stop a Byzantine peer from delaying readiness, but would let
that peer shorten the copy, which is worse.

The same pass, with reads instead of index look-ups, finds damage that occurred after a block was stored. The height is logged with the oldest
needed segment, so a restart no longer counts archived segments as unarchived.

## After a retracted acknowledgement

The reported height only ever rose. When the archive was lost and its archiver then stopped, new disks copied nothing below the old acknowledgement, and replacing
the disks in turn destroyed blocks that every verifier still had. A verifier now walks down from that height until no peer has a block, and logs the result.
The walk starts after 2 s and does not affect readiness, because the refill of one damaged object also retracts the acknowledgement.
