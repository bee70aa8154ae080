# Audit

**Subject:** A streaming check of a run that splits by shard

**Status:** Current

## Problem

A 20-minute run at 300,000 payments/s has 360 million payments. The audit must decide exactly-once
across shards and check every answer, online, in bounded memory, and on several machines.

## Exactly once

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Replay all shards in master order with real queues | Every message crosses between machines, and one slow export stream stalls all shards |
| An order-sensitive hash per (source, destination) | Open ranges legitimately reorder execution between accounts, so the two sides disagree |
| A digest per slice | 8 million entries in that run, and still undecided for a partly executed slice |
| A sum of per-message hashes that include the queue key | Chosen: 16 bytes per pair of shards |

A sum ignores order, so order comes from the position: a block may run only keys that its parent's
position lists as unexecuted and its own as executed, and an account's keys must rise. Because the hash
binds the content to the key that the source's sort gives it, swapping two payloads changes the sum.

For messages in flight at the end, a source retains each message until the destination's position
covers it. On one machine positions are shared as they arrive. Across machines they are exchanged once
at the end, or not at all if the run drained.

## Answers

Checking `settled` only at the end proves little, because a drained run has executed every credit
whether or not the answer came too early. So each source block keeps its earliest `settled` arrival time
per destination shard, and the merge compares it with the time at which the destination began that
master height. Payments are bucketed by expiry, since none can run later; whole buckets are dropped.

## Cost

One thread, 64 shards, 5 million accounts, 1.8 million payments, three alternating runs at a load
average of 40-70 on 32 cores. This was before the `groups_hash` check was added.

| Signatures verified | µs per payment, by run |
|---|---|
| All | 8.6, 7.9, 7.7 |
| 1 in 16 | 4.4, 3.8, 3.2 |
| None | 3.2, 3.6, 3.8 |

So 300,000 payments/s needs about 2.4 cores, or 1.1 with sampling. The default verifies all. A shard's
summary after 11 blocks was 20 KB of JSON.

The state root is recomputed only at genesis and at the end. Maintaining it per block would repeat the
node's tree work, and a wrong balance or sequence number remains wrong until the end.
