# Two archive copies

**Subject:** Why one lost disk loses no history

**Status:** Current

## Problem

Replicas prune a block once the archive has it, and the default archive was one directory. With four hosts, `genesis` put it beside the indexer,
without a warning. One lost disk then lost all pruned history. This was found by reading; nothing here was timed.

## Options

| Option | Verdict |
|---|---|
| Refuse a host list without an `[archive]` table | Makes the operator solve it, and a local path in the table is still one disk |
| One archiver that writes each object to a second host | Byte-identical copies, but the loss of that one host stops archiving, and a second writer needs a failover protocol |
| Two archivers that each read the replicas | Chosen. No coordination, and either serves as the validators' witness. The replicas serve each block twice |

A copy is a number in the topology, because replicas must know which acknowledgements to wait for. Waiting for every archiver instead would have
made a spare on a shared bucket a cause of outages.

## Refilling

The two copies cut their objects at different heights, so equal names have different content.

- The first design copied the whole other archive before an empty one resumed. It acknowledges nothing meanwhile, so hours of copying would fill the
  replicas' disks and stop payments. Now the writer skips to the blocks that the replicas hold, as after any loss, and a third scrubber fills the gap.
- `restore-archive` between the copies would store nearly every block twice. The scrubber copies only the objects that hold a missing block.
- The missing heights are stored, because after a restart only the slow pass over old blocks would find the rest, and the archiver would look ready.
- A merged view of both copies' objects would break the readers' caches of object ends. An indexer has one reader per copy instead.

## Cost

A copy that is down stops pruning. In the first version a full disk then stopped payments, as with one copy, so the loss of either archiver's site could stop the chain.
Now a replica with under three budgets free prunes what the leading copy has, at the price of one copy for that period. It goes on until the other copy has caught up:
returning to the lower acknowledgement whenever pruning has freed space would look like a rolled-back archive.

## An empty copy was ready

The test of an added copy failed twice under `cargo test`, after two passes under nextest: the copy was ready, and an export then found nothing in it.
An empty copy counted as that of a new chain while the tip was unknown and it had fetched at most 8 blocks. An operator who then replaced the first disk could have lost history.
A copy is now unready until its first write, which costs a new chain's archivers up to 5 s. The health that validators wait for is unchanged.

## The rules in 0.7.0

[The manual](../../../docs/operations/archive.md#two-copies) has what its reader acts on. These are the details behind it.

An archiver's `archive_copy` in `topology.json` is 0, the default, or 1. Each copy is written from the replicas independently, and replicas prune only what both have.
A stopped archiver therefore makes the replicas' logs grow. Once a disk has under three budgets free, its replica logs an error and prunes what the other copy has, so payments
continue. Those blocks then have one copy until the stopped archiver has refilled.

| Task | With two copies |
|---|---|
| Replace a lost disk | Start its archiver on an empty directory. It stores new blocks at once, and takes the pruned ones and their snapshots from the other copy. **It is not ready until it has them,** so wait for that before you touch the other disk |
| Repair damage | The checks take the objects from the other copy. A block counts as lost only if that lacks it too |
| Rebuild an index | An indexer reads whichever copy answers and is the most complete |
| Export | Pass either archiver's configuration |
| Recover | `recover` reads the most complete copy on its machine |
