# Thread priorities

**Subject:** Pools, priorities and wake-ups

**Status:** Partly superseded: the order of jobs, and where batches are decoded, by [The order of a verifier's jobs](../signatures/job-order.md)

## Problem

With every core busy, a master block took 200-400 ms to finalize, against 16 ms otherwise, while log
syncs stayed at 3-4 ms. Consensus checks queued behind builds in one pool
([since separated](../../measurements/cluster-rehearsal.md)). The async threads, which carry every vote, also competed as
equals with up to 192 build threads that wake at the same tick.

## Change

Async threads, the log writer and consensus checks keep the process's nice value. Builds and slots run
at +5, signatures, standbys and exports at +10, and the benchmark's audit at +19. The values are
absolute now: a thread used to inherit the increment of whichever thread started it.

I did not measure this change alone. It does not cure saturation: in `peak.toml` beside 8 cores of
compilers, finalization still took 394 ms on average (359 before).

## Priority inversion in the pools

On contended cores, the async threads spent nearly all of their time slices yielding for a pool's lock. A submitter woke and started threads
under that lock, and `parking_lot` handed it to a worker of a lower priority that was not running. The pool now uses the standard library's
lock, and holds it over no system call (288889b). The gain of this change alone was not recorded.

## Open

In those saturated runs, verifiers fetched over 20,000 batches, most of those streamed. A proposal waits
only 40 ms for its batches, and one task per process decodes them, at about 0.4 µs per payment. The
copies add load when there is least room. Next: decode on the compute pool, and do not fetch while the
batch inbox has a backlog.

## Requests per second

A collator's async thread cost 16.3 µs per payment, much of it per request: the generator sent every
4 ms to each shard, 16,000 requests per second of 9 payments each. At 10 ms that thread costs 14.0 µs,
the generator's own threads 8.4 instead of 10.3, and latency rises by up to 6 ms.

10 ms is the default now. This changes the client, not the server: `--batch-interval-ms 4` gives the
earlier load. Delaying reads in the server would help every client, but would also delay single calls on
the same connection, so I did not build it.
