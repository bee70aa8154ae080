# Admission

**Subject:** One answer per submission, and the same one for a resend

**Status:** Partly superseded: the queues by [One window](one-window.md), and the tracking of settlement by [Proved results](../clients/proved-results.md)

## Problem

A collator has to give every submission one answer, give a resend the original result, and never
guess, at 150,000 payments/s on one shard. The options below were rejected by reasoning unless a
number is given; none of the rejected ones was built.

## The outcome window

90 s at that rate is 13.5 million payments.

| Option | Why not, or why |
|---|---|
| One hash map by id | It rehashes millions of entries at once. Sharding it does not help: all parts grow in the same block |
| A sorted array per block | A miss searches 150 arrays, which a flood of duplicates would exploit |
| **Hash chains over a ring** (as in zlib) | One random access per insert, none per eviction, no rehash. Entries name their height, so a restarted collator backfills newest first while it already serves |

Ids are 64-bit fingerprints under a secret seed. An unkeyed 96-bit prefix would let a sender search for
two payments with one prefix, and show `settled` for the one that never ran.

A payment can become both expired and superseded. To keep the answer fixed, it is whichever happened
first on the chain, so a second table records each sender's sequence range per block.

**Wrong at first:** the first fault run answered `pruned` for 40 payments. The likely cause: they had
expired in the pool while a successor executed, and their senders had no older entry in the window. The
pool now remembers the height at which a payment was still open.

## Resends overtake their predecessors

With `allow_gaps`, a copy of payment k on a fast connection supersedes k-1 on a slow one. Fair queueing
makes this likely. The first design held a payment with a gap until every earlier arrival was through.
It was dropped when the load generator turned out to use timestamps as sequence numbers: every payment
has a gap, so one backlogged connection would have delayed all others. Instead:

- A session waits only while its next payment has an earlier copy in another queue.
- A payment with a gap waits up to 60 ms. The wait falls to zero at the last flush, so it adds no latency.
- That was not enough after a failover (37 good payments refused as `sequence_pending`), where clients
  reconnect up to 100 ms apart. Gaps now also wait for the first 250 ms of a term.

A second run of `faults.toml` had no `pruned` answer, but still refused 25 of 882,485 good payments as
`sequence_pending`. Plain failovers did not reproduce it; killing every process did. The copy arrives
first, and the replay with its predecessors waits in the queue for longer than 250 ms. The pool now knows
the sender and sequence number of everything that arrives in a term's first second, and holds a successor
until those have left the queue. In `restart_replay.toml`, 6,053 refused and 25 superseded became 0 and 0.

**Wrong at first:** a predecessor that was shed never left that set, so its sender was held for 8 s. The
flood simulation caught it, after I had pushed without running it. Any shedding now empties the set.

A copy that is sent in the last few milliseconds before the last flush can still win the race.

## Settlement

Waiters are grouped by destination and source block, with `index_in_slice = u32::MAX` as the key. That
is at most one block late when a destination stops inside a slice, and a receipt needs no slice proof.

## Cost

In a profile of collators at 68,000 settled and 350,000 offered payments/s, the window, the pool,
the settlement waiters and the account lookup were about 12% of 1.7 cores, or about 3 µs per settled
payment. The target was 2 µs. The machine was heavily shared, and the figure was not measured alone.
