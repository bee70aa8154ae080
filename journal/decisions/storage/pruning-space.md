# Pruning space

**Subject:** The disk space that pruning's copies need

**Status:** Current

## Problem

Two fault tests had been relaxed until they passed. At their original sizes, a verifier with a 512 KiB budget on a 1 MiB disk failed with `no storage space`,
and logs with a 128 KiB budget stayed above twice that after an archive outage. The first guess was that the messages in flight exceeded the budget.
Counting the appended bytes by record kind showed otherwise: one pruning copied all 144 master blocks, 330 KB, of which the shards needed 34.

## Options

| Option | Result alone |
|---|---|
| Request only what the free space has room to copy, and continue after the deletion (chosen) | The full verifier passes. A store test copies 1.5 budgets with half a budget free. With enough space there is one request, as before |
| Limit the 300 recent master blocks, which nothing requires, to a tenth of the budget (chosen) | Needed for the log to shrink; the first change does not affect that |
| Fixed steps of half a budget | Not built. Each step writes a checkpoint and syncs, so a long outage would take hundreds on a healthy disk |
| Raise the tests' budgets | It hides both faults |

Data that shards still need is kept whatever its size, and the log grows by half of it between prunings. A deep backlog therefore needs disk space beyond the budget.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

The budget covers the log; saved states are extra. When the log reaches a random 70% to 95% of the
budget, the store asks each of its users to release all but the newest 40%. The random trigger keeps
processes from pruning at the same time. Needed records are copied forward first, and a
segment is deleted only when every user has released it, so the log exceeds its budget rather than lose
needed data; it then logs `pruner keeps the log over its budget`. No request covers a segment with
unarchived blocks, unless the disk is nearly full. Without an indexer, a collator also keeps each shard's last 90 s of blocks, to prove their results,
while two more budgets are free. With an archive it keeps up to two budgets of them, and reads the others, and any pruned slices that they received, from the archiver. It also logs the slices that it receives, for its exports. A store with no registered pruner keeps everything.
Copies are written before the originals are deleted, so on a nearly full disk a pruning runs in steps, each of at most 40% of the free space.
The next pruning waits until every user has released the previous one, and until the log has grown by
half of what was copied forward, so that copying cannot trigger itself.

A recovery or an upgrade moves a directory's other files to `retired-TIME/`. The empty file `retiring-to.retired-TIME` exists meanwhile, and opening completes the move.
