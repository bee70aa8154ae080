# Anchored timeouts

**Subject:** When a proposal is due, and the length of a term

**Status:** Partly superseded: terms of 32 views by [Who leads, and for how long](leader-schedule.md)

## Problem

A validator waited 1,000 ms after a finalization for the next proposal, and 800 ms for its finalization, each plus eight round trips. Across regions that was up to 2.8 s for a silent leader.
After the loss of the leader's region, no shard had a final block for 6.7 s. A leader could also delay every block by 1.2 s and keep its term.

## When a proposal is due

| Option | Verdict |
|---|---|
| The tick plus the median arrival offset of the last 33 proposals | Not built. A step in load, or a `master_ref` that is late to become final, moves the honest time at once and the median only after 10 s. Leaders also control the samples |
| **The validator's own vote for three quarters of a tick's blocks** | It is what the leader waits for, it is measured locally, and it needs no history |

Without such a vote, the due time is the longest gap that an honest leader leaves. The leader ignores its own vote: its nullify vote ends everyone's wait, and it may be the fastest validator.

Margins that are too short for a slow cluster would fail a term in every tick, and each new leader's block would reset a plain backoff. So failures add to a score that finalizations only lower.
It drifts upward once over 40% of the terms fail, which a Byzantine third cannot cause. When each new leader was paused for 1.2 s in turn, fourfold margins delayed payments to 3.2 s, so a finalization now lowers them to at most twofold.

A new leader used to propose at once, to show that it runs. Its block was mostly empty, and across regions the tick's block then waited for that round of votes. It now does so only if its parent needs a child to become final.

That limit exposed a dependence on the backoff. With syncs of 2.5 s on every needed validator, the local disk allowance stayed at its cap of 3 s, and each term finalized one block and then timed out.
The cap is meant for a single stall, so it no longer applies once all recent syncs are slow.

## Failover after a stall

When a partition moves between sites, the master chain stalls first, and the lost owners' shards move afterwards. A stall counts as only 300 ms of live time, and one of 3 s grants every owner 2.4 s more.
Together that left a shard without a block for 5.6 s. A quorum's failover votes come from the verifiers' own probes, so with them the deadline now counts the stall in full, and the first master block moves the shard.
A validator also kept only the first statement with those votes. If a returning standby had named stale inbound data in it, no later one counted; such a statement is now dropped.

A view that a needed validator has nullified still runs to its timeout, which cost 450 ms after a restart. Ending it at once was not built: with a bare quorum, one Byzantine validator could then end terms at the speed of the network.

## The length of a term

`finality_times` with 10 validators and 10 shards, on the same code with terms of 32 views and of one. Cells are tick to final p50 / p99, payment p99 and the longest gap, in ms.
Owners did not yet name a `master_ref` early, so the world's payments still take an extra tick.

| Run | Earlier timeouts, 32 views | Anchored, 32 views | Anchored, one view |
|---|---|---|---|
| One site, the leader pauses | 28 / 494, 1,229, 1,066 | 28 / 306, 1,230, 880 | 29 / 294, 1,230, 866 |
| One site, one validator's messages 100 ms late | Not run | 29 / 33, 1,230, 897 | 29 / 293, **1,449**, 868 |
| World | 472 / 540, 2,214, 658 | 472 / 539, 2,201, 654 | 472 / 540, 2,204, 670 |
| World, the first 13 s without Virginia | 625 / 772, 2,960, 1,858 | 625 / 780, 3,142, 2,360 | 621 / 948, 3,823, 2,149 |
| World, 190 s more | 588 / 669, 2,429, 692 | 589 / 669, 2,429, 688 | 608 / 668, 2,432, 699 |
| World without Tokyo, 190 s | 481 / 531, 2,192, 710 | 482 / 532, 2,167, 710 | 483 / 532, 2,145, 714 |
| Continent, the first 13 s without Virginia | 141 / 188, 1,344, 1,106 | 140 / 188, 1,344, 1,116 | 137 / 302, 1,343, 1,458 |

The leader was not in the lost site in these runs, so the gaps are those of the owners' failovers.

**Terms stayed at 32 views,** until [runs under load](leader-schedule.md) showed otherwise. One view gains nothing in any run. Each slow validator then leads its share of the ticks, where it now resigns after one, and a lost site almost surely has one of the next few leaders.
The wrong guess was that a lost site would make short terms costly throughout: a suspected leader's view is nullified in the idle part of the tick, so no schedule that excludes it is needed.

What one view would buy is that a leader omits a shard for one block only (known-22), which would let the inclusion duty go. It needs slow validators to decline to lead first.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

A proposal is *due* when an honest leader would make it: once the validator has voted for three quarters of a tick's blocks, and at the latest 750 ms after
the previous proposal arrived. It is not due before its view has begun, and a finalization of its parent restarts the timeout. These times follow load and distance at once, and no leader can move them. A validator
votes to nullify the view on these timeouts:

| Waiting for | Timeout |
|---|---|
| A proposal | 250 ms and two round trips after it is due |
| Its notarization | 450 ms and four round trips after it was due, or after its arrival if that was earlier |
| A proposal from a suspected leader | 30 ms |
| Anything, after an invalid proposal or the leader's own nullify vote | 0 |

- A validator that has voted to nullify a view still notarizes its proposal, but never votes to finalize it. A later block then makes it final.
- The *round trip* is the one that completes a quorum of the probed validators, and adds at most 3 s. It rises at once and decays slowly. A connection's first probe does not count,
  because it includes the handshake.
- The 250 and 450 ms are added once more for every four failed views, up to fourfold, or twofold while blocks still become final. A finalization cancels two failed views, so Byzantine leaders cannot raise them for long.
  They also double while a failure leaves less than a fifteenth of the validators beyond a quorum, because one early nullify vote can then prevent a finalization.
- A leader waits for the tick, unless shard blocks in its parent are still not final after 150 ms and a round trip. It counts from a block's arrival if that block is dated ahead.

A leader is suspected if its connection failed (at round trips up to 500 ms), or if it missed a probe: each validator probes the current leader and the next five twice a
second. A probe times out after 400 ms and two round trips. While a quorum needs a peer that does, the timeout doubles, up to 3.4 s, and if all do,
nobody is suspected for it. Nullify votes go to the next three leaders, preferring unsuspected ones, and to one in each other site, every 200 ms and two round trips.
The fifth attempt and then every tenth go to all validators. A peer that is further ahead replies with its certificates. A validator fetches any earlier ones that it lacks, with a timeout of 1 s,
and at most 64 per second from each peer.

Probes do not measure a slow disk, so a *disk allowance* replaces the round trips if it is longer:

| Observation | Allowance |
|---|---|
| One of the validator's own last four syncs took 100 ms or more | Three times that, up to 3 s |
| All four did | Three times the shortest, up to 2 minutes |
| Three failed views in a row each took 500 ms or more from its own vote | Six times the shortest, up to 2 minutes. It halves with each fast finalization, and is reset when the probes of a needed peer time out |

It also applies to a proposal's age. It does not apply to a suspected leader, or once the reachable validators that have not voted to nullify are no quorum.
A shard's owner waits for its quorum at least as long as the last master block took to become final.
