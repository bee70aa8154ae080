# When a shard changes owner

## Problem

A shard must finalize a standby's block within 2.5 s of its owner's death. But each change drops the owner's pool and
closes client streams, so a master stall, a restart of the cluster or a slow start must not cause one.

The figures below come from the scripted chain in `crates/rubicon-master/tests/master`, in which a certificate
arrives 50 ms after its tick. The rejected options were reasoned about, not built.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit of the timeout | 1,350 ms of live time since the last final header. The leader proposes a block when it expires | Counting missed ticks: a header at +599 ms followed by one at +751 ms would count as two |
| A master stall | A gap over 1 s counts as 300 ms; after one of 3 s, owners get at least 2.4 s | Counting nothing, or resetting the timers: a persistently slow master chain would never fail over |
| Back-off | 1,350, 1,950, then 3,000 ms | Unbounded doubling: the quorum can return just after the shard passed to a dead collator, and blocks must resume in 5 s |
| Evidence for a move | None | A statement from the standby: one more message that must arrive during a failure |
| Hand-back | A signed statement after 4.8 s, doubled after each short term | Immediate: a crash-looping owner would interrupt the shard at every restart |
| Stale `master_ref` | The standby's statement starts a 1,350 ms timer, which the owner cancels by catching up | Moving at once: late slices usually reach both collators together, so the move would come just as the owner resumes |

## Results

- The standby's block is final in the third tick after the owner's last: 1.8 s later.
- A shard that misses every other tick keeps its owner.
- After 64 seeded histories of stalls and failures, blocks resume within 7 ticks (4.2 s), whichever collator survives.
- Hand-backs after successive short terms come after 9, 17 and 33 ticks.

## Proposal schedule

The leader proposes when every running shard is in, or 150 ms after the tick. Follow-ups are 80 ms apart, or 20 ms
once the last shard is in. It stops waiting for a shard that has missed two ticks. These values are not tuned on a cluster.

## The timeout before a shard's first block

It was 12 s, so that a slow start would not move ownership. Simulation seed 20581 showed the cost: on a new chain whose
first owner was cut off, the shard stayed idle past the liveness bound. It is now 4.8 s, within the 5 s in which blocks
must resume. A start that takes longer can begin on the standby, and hand-back corrects that.

## Claims bypassed the back-off

The independent check (seed 9321) found a shard without a block for 6.3 s in a CPU-limited burst, with a term
that lasted 1.8 s instead of 3. A shard that is merely slow also has an old `master_ref`, so its standby
claimed it, and a claim is due after 1.35 s at any back-off level. Scaling that delay would change the master
chain's transition, and so the replay of stored blocks. Instead a standby attests only while the shard's last
final block is within a tick of the master chain's time. That covers hand-backs too. A Byzantine standby can
still claim a slow shard early, which costs time only.
