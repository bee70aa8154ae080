# Express checks for bystanders

**Subject:** How a short queue passes a backlog

**Status:** Current

## Problem

With 8 shards and 4 validators on four saturated cores, payments on another connection had a p99 of 2.0 to 2.3 s ([hard traffic](../../measurements/hard-traffic.md)). Blocks were final after 200 ms, which explains 1.4 s.
The fair queue gave a bystander the next turn, but two more queues followed, both in order of arrival:

1. The owner's running checks: three batches of 2,048, at the lowest priority of a saturated machine.
2. The ready payments. A grant often falls after the owner has spent it, and the excess comes first in the next block.

The simulation shows neither: its owners have cores of their own, and its grants are steady.

## Options

One run each with the AVX2 kernel, on a machine with a load average of 100, so only the median is reliable. Its floor is about 1,130 ms.

| Option | Bystanders' p50; p99, ms |
|---|---|
| Before | 1,329; 1,787 |
| Short queues are checked apart, at a build's priority, and accepted ahead of other senders' checks | 1,353; 1,816 |
| **They may also exceed a spent window, and pass other senders' ready payments** | 1,157; 1,674 |
| Smaller batches for everyone | Not built: at 256, a signature costs about a quarter more |
| Express batches whenever a large one starts | Not built: they would have a few signatures each, at the price of single checks |

The first guess, that the checks alone were the wait, was wrong: in four of ten blocks the grant bound, and left no space at the last step.

## What keeps it safe

- An express payment overtakes nothing of its own sender. The owner compares 64 bits of the address with the running checks and the ready payments, and a match stays behind them.
- A block exceeds its window by at most an eighth, and no protocol limit.
- Turns within an express batch are the ordinary ones. Giving a short queue one long turn reordered a sender that uses 100 connections, and 4% of its payments were superseded.
- Equal connections have no short queue, so a load without bystanders runs as before.
