# Ordered resends

**Subject:** Keeping a sender's order across a failover

**Status:** Current

## Problem

An owner accepted two payments of one sender with `allow_gaps`, and died. The new owner refused the first as congested and
executed the second, which superseded the first: 147 cases in 8 fault runs. Without any failover, pipelining such payments
under congestion, as the manual advised, lost 18%.

## Options

| Option | Verdict |
|---|---|
| Replicate the pool to the standby | Not built: a second copy of every payment, and no help when both collators restart |
| Send a sender's next payment only after the last one's result | Not built: one payment per tick, for a sender with thousands in flight |
| The same, with an "admitted" message | Not built: still a round trip and a flush interval per payment |
| The owner remembers a stream's refused senders | Not built: it refuses in five stages, and needs a signal to forget |
| Each payment names its predecessor in `min_next_sequences` | Chosen. The owner treats it as strict until the predecessor is in its pool: one comparison, no state, and the pipeline stays full |

The SDK cannot know whether an unanswered payment was accepted, so it retains all that were in flight when a call failed.
A new payment behind them is chained, but not retained. Otherwise a busy sender would stay retained for good, and a stream that
asked for refusals would never get one.

**Wrong at first:** new payments named only the last retained one, and each stream had its own chain. With a lifetime of 3 s and
all owners killed for 5 s, 6 of 49,062 payments were superseded: a resend let a payment pass while its predecessor's refusal was
still on its way. With 10% duplicates on a second stream it was 498 of 44,038, because a copy passed everything that was held.
Now every payment sent behind a chained one is chained, and a client's streams share the chain. Both counts became 0.

That run settles 34,528 payments, against 37,778 in 0.3.0, and the rest expire or are refused. Payments with so short a lifetime can expire
behind a held one. The builds also differed in optimization, and the causes were not separated.

A sender with 100,000 payments behind one congested recipient would resend them all each tick, and the owner would check every signature.
A round therefore resends twice as many as the last one got admitted, and at least 64.

A gateway's single submissions share a stream, and an owner refuses a congested payment before it checks the signature. A forgery
could thus have held the true sender's payments. The gateway checks the signature of a payment before it holds others behind it.

**A livelock, found by a random schedule:** its shard made empty blocks for 70 s while clients kept submitting. The first guess was that the traffic had closed every account;
the counts of refusals showed otherwise. Once a sender's queue is one lifetime long, its oldest payment is always `expiring` but not yet provably expired, and all
its successors get `sequence_gap`. Taking such a payment out of the chain in the client does not help, because another one is expiring in the next round. So the owner
passes an expiring payment's `min_next_sequence` on to its successor. The skipped payment still reads `expired`.

## Measured

200 senders, 1,000 payments/s, half to one costly recipient, 4 shards, with one owner killed and then all. One run each on a loaded machine:

| | Ordinary payments refused | Payments to the congested recipient refused |
|---|---|---|
| 0.3.0 | 639 of 12,350 | 634 of 12,375 |
| With ordered resends | 0 | 391 |

The generator does not retry a first refusal, which is what the last column counts.

## Limits

A copy of a later payment from *another* SDK client, or on another stream of a gateway, can still overtake. So can a later payment after a plain gRPC client's own
stream broke, unless that client sets `min_next_sequences` or uses strict numbers.
