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
