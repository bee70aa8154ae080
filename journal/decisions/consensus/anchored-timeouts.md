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
