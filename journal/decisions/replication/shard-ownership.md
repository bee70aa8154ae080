# Shard ownership

**Subject:** When a shard changes its owner

**Status:** Partly superseded: a shard now fails over only on votes ([Ownership under faults](ownership-under-faults.md), [Cumulative votes](../consensus/cumulative-votes.md))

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

## One deadline, and failover in one tick

Protocol version 2 allowed a new transition. A claim no longer has a timer: it stops stale blocks from renewing the
one deadline. The transition itself now ignores statements while the shard's last block is two ticks old, so a Byzantine
standby cannot bypass the back-off. Epoch 0 keeps its rules, and the state's bytes are the same.

When two collators lost power, the worst second's p99 was 2.7 s: the owner missed two ticks. A target of 2.1 s allows one.
The standby must then own the shard about 400 ms after the missed tick, so that clients can resend before the next.

| Option | Verdict (only the last was built) |
|---|---|
| A timeout of 750 ms for everyone | Any block that is 150 ms slower than its parent would move the shard |
| The network's unreachability | A power loss shows after 1.7 s |
| The standby misses the sealed proposal | An owner that waits for its parent's votes sends none either, so overload would look like death |
| Heartbeats from the owner | They give no round trip, and one lost packet at 180 ms makes a gap of about 380 ms |
| Validators attest to silence | A quorum is harder to forge, but needs a new vote and block format |
| **The standby probes, and its statement brings the deadline forward by a tick** | Needs both silence and a late block. The deadline follows the shard's own last finality, so it adapts to a wide area |

The standby counts the intervals between its own probes and not elapsed time, so its own pause is no evidence. It
probes only from 75 ms before a tick until that block is final.

Measured on one 32-core machine with 8 shards and 4,000 payments/s, pausing two owners in turn for 3 s, in three alternated runs:

| | Before (cb0c31f) | After (121ab9e) |
|---|---|---|
| Worst second's p99 | 2,339-2,341 ms | 1,742-1,745 ms |
| From the pause to a final block with a new payment | 1,216-1,462 ms | 625-865 ms |

`peak.toml` on the same machine, with tick to final of up to 1.6 s, had no failover in three runs. In the simulation,
50 ticks at a 180 ms round trip with 1% loss have none either.

The cost: a Byzantine standby now needs a block that is 150 ms late to take a shard, where it needed 750 ms. Protocol version 3
removes that with [failover votes](ownership-under-faults.md#failover-votes).

## Failover deadlines in 0.7.0

[The manual](../../../docs/operations/deployment.md#failover) has what its reader acts on. These are the details behind it.

Of a shard's two collators, the configuration names the first as its *preferred owner*. A *term* is one collator's uninterrupted time as owner.

A shard's owner has one deadline, which each final block renews. Once it has expired, the master chain passes the shard to its
other collator, if that asks for it with the votes of a quorum of the verifiers. Time in which the master chain stands still hardly counts.

| Situation | Deadline after the last final block |
|---|---|
| The owner answers, but the verifiers have stored no new block | 3.15 s |
| They have stored one, which leaders may have omitted | 4.2 s |
| The standby and a quorum of verifiers find the owner silent | 0.75 s, so a dead owner usually costs one tick. After a stall of the master chain, the first block moves the shard. This does not apply after a failover, until a term has lasted 3.6 s |
| They find the owner stale | 1.35 s, and only blocks that read the standby's newer data renew it. After one failover 1.95 s, and after further ones 3 s |
| Over a third of the other shards are late too, which points to the verifiers | Up to 0.6 s more, unless the owner is silent or has just replaced another |
| Before the shard's first block | 4.8 s |

The standby probes the owner from just before each tick until that tick's block is final. Once a reply is overdue, it asks the
verifiers for *failover votes*, and each probes the owner itself. A verifier votes after 250 ms without an answer. If the last answer took longer, it adds that time, up to 500 ms.
It measures the round trip at a term's first block and every 16 ticks, and adds 500 ms until it has. The standby
reports the owner *silent*, with a quorum of votes, after about 250 ms plus three round trips. The shard moves only if its block is also
over 150 ms later in the tick than the previous one.

An owner is *stale* if its last final block has a `master_ref` that is 1.8 s old, and the standby has newer inbound data.
A verifier votes for that too, unless it received that block's proposal while the `master_ref` was under 1.2 s old.

The preferred owner gets the shard back once it has caught up and 4.8 s have passed. That *failback delay* doubles, up to
5 minutes, each time it loses the shard again within 30 s. A failback, or a report of newer data, waits while the
shard has missed a tick. The master chain's clock decides that, so a standby cannot keep the shard by backdating its blocks.
