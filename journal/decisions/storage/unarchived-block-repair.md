# Unarchived block repair

**Subject:** Copying unarchived blocks to a new disk

**Status:** Current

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

## The rules in 0.7.0

[The manual](../../../docs/operations/archive.md#when-the-archive-is-behind) has what its reader acts on. These are the details behind it.

Replicas keep unacknowledged shard and master blocks beyond `disk_budget_mib`. These rules apply while those exceed half the budget:

| Free disk space | What happens |
|---|---|
| Under two budgets | A verifier reports that it is *full*, until two and a half budgets are free or the archive has caught up. A verifier is *complete* if it is not full and has every unarchived block; one that synced from a snapshot must copy them first. While a member of a committee is full and the complete ones are short of a quorum, its shard refuses new payments. Payments in flight still settle |
| Under one budget | A verifier prunes unarchived blocks, but only while a quorum reports that it is complete. It counts as full until those blocks are archived, even across restarts. A collator prunes in any case |

A verifier with a gap in its log, as after a disk replacement, copies the unarchived blocks that the other verifiers keep. It votes meanwhile, but
`/ready` fails until it has them or they are archived, so wait for that before you replace the next disk. The same holds for each shard that it gains,
and the next epoch waits for it. If no verifier knows where the archive ends, as after a recovery, each keeps the blocks as far back as it can obtain all of them.

After its start, and after any damage to its log, a verifier reads its unarchived blocks and replaces damaged ones from its peers. Until then it is neither
ready nor complete. It keeps rereading them while they exceed half a budget, or a peer is full. That peer prunes only after the first such pass; payments continue meanwhile.

| Reason | What it is verifying or fetching | From |
|---|---|---|
| `copying master block N` | Each master block that any shard may still read | Any collator or verifier, or the archive |
| `storing the state and the outgoing slices of shard N` | A snapshot of a downloaded state, and each slice that its destination may still read | The shard's replicas, or the archive |
| `copying the blocks that are not archived yet` | A verifier's unarchived blocks | The shard's replicas |
