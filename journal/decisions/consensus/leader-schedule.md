# Who leads, and for how long

**Subject:** One view per leader, and which validators do not lead

**Status:** Current

## Problem

A leader kept its term for 32 views. It could omit a shard for that long, which needed the inclusion duty, and a distant one delayed every tick of its term.
On [real machines](../../measurements/twenty-validators-on-five-sites.md), payment p99 across five regions was 1,903 ms, and 4,115 ms without Virginia.

## Method

`finality_times --validators 15 --shards 10 --payments-per-s 40`, in simulated time, with one seed for each cell. Differences of up to about 150 ms in a p99 with a site down are within the noise of a seed.
[Earlier runs](anchored-timeouts.md) had nearly empty blocks, and showed no difference between term lengths. `--work-per-ms` now slows the processes' cores. With 7 (*heavy*), finality without Virginia takes about 850 ms, as it did on real machines. 15 is *medium*.

The first three columns are the code before 34d583bd with terms of 32 and 4 views, and that commit. The last also has [cumulative votes](cumulative-votes.md).

| Payment p99, ms | 32 views | 4 views | One view | One view, and the schedule |
|---|---|---|---|---|
| One site; two validators' messages 100 ms late | 1,232 | 1,373 | 1,491 | **1,232** |
| One site; the leader pauses: worst finality | 342 | 314 | 314 | 306 |
| Continent, heavy | 1,363 | 1,361 | 1,361 | 1,361 |
| The first 13 s without each site | 1,469 to 1,609 | 1,394 to 1,989 | 1,395 to 1,635 | 1,403 to 1,629 |
| With each site down | 1,361 to 1,389 | 1,361 to 1,386 | 1,361 to 1,383 | 1,358 to 1,389 |
| World, medium | 1,685 | 1,702 | 1,701 | 1,699 |
| The first 13 s without Virginia | 3,617 | 2,563 | 3,055 | 3,053 |
| With Virginia down | **2,473** | 1,881 | 1,854 | 1,856 |
| After its return | 1,720 | 1,701 | 1,704 | 1,705 |
| World, heavy | 1,816 | 1,830 | 1,826 | 1,872 |
| The first 13 s without each site | 2,119 to 5,147 | 2,712 to 3,597 | 2,411 to 3,192 | 2,414 to 3,184 |
| With Virginia, Oregon or Frankfurt down | 2,892 to **4,951** | 2,833 to 3,132 | 2,862 to 3,106 | 2,777 to 2,927 |
| With Tokyo or São Paulo down | 1,825, 1,865 | 1,851, 2,578 | 1,964, 2,211 | 1,871, 2,403 |
| After the return | 1,850 to 2,676 | 1,816 to 2,413 | 1,873 to 2,469 | 1,853 to 2,199 |
| Nullified views in those runs | 0 to 4 | 7 to 8 | 26 to 31 | 0 to 4 |

With the schedule and a medium load, p99 is 2,071 to 3,053 ms while each site fails, 1,707 to 1,868 while it is down, and at most 1,721 after its return. The longest gap of any run with the schedule is 2,477 ms.
The same build without exclusions gave 2,022 ms with Virginia down, and 2,322 after its return.

## Decision

**One view per leader, with the schedule.** Four views gain nothing over one, and need the term rules of the vote guard.

- Short terms give the gain across regions. A distant leader's late block is followed by a central one's, so the lateness does not add up.
- The schedule gives back what short terms cost: a slow validator's share of the ticks, and a nullification for each view of a dead one.
- **The wrong guess** was that it would speed up the healthy world. Only Virginia and Oregon are central: their quorum round trips are 115 and 145 ms, and the others' 205 to 225. Two thirds of the validators must lead, so distant leaders still set the p99.

| Question | Rejected | Chosen |
|---|---|---|
| How a slow validator avoids leading | It declines, and its view is nullified. That needs no agreement, but costs a round of votes and a sync for each | Exclusions in the master state |
| Which block fixes a window | The last final one before a given view. During a stall nobody knows which that is | The block that holds the window's signed reports. Without one, the last exclusions stay until they expire |
| Where the reports go | A bitmap in every tick vote: 19 bytes for each vote of each block | Separate reports, sent only while somebody is late, and included only if they change something |
| What a report holds | Graded delays. Their quantile is the quorum round trip, but an update would be 32 kB | A bitmap: 13 kB for 150 validators |
| How lateness is seen | From a validator's own views. With 150 validators it leads every 90 s, and must lead again to be cleared | Probes, whose responses have its vote delay |
| Who replaces an excluded leader | A rotation through the others. One differing bit would change every leader | A substitute for that view only |
| How many must name a validator | Over half, as the second reader suggested. A Byzantine leader could then cancel exclusions by its choice of reports, and liars keep their turns either way | Over a third |

The recovery query used to trust the leader's denial of a notarization. A wiped validator cannot know who led, so each peer now reports the recipient of its vote. The model check finds the double vote if it reports the expected leader instead (`Bug::ReportsExpectedLeader`).
The price is that `2f` peers must deny, so a wiped validator also waits if one of just `2f` responders has restarted in that view.

## Checks

350 random seeds from 900000 passed, with the schedule and cumulative votes. Of the larger model checks, the four with two views and two faults of one validator passed, with up to 750,000 states.
Those with three views, or with two views and two lost disks, had no result after 15 minutes on a shared machine: a view can now be both notarized and nullified in more orders.

With each rule disabled, these tests failed:

| Rule | Test |
|---|---|
| No finalize vote after a nullify vote | `nullify_excludes_finalize_but_not_notarize_in_its_view` |
| A block that is dated ahead delays no successor | `block_that_is_dated_ahead_delays_no_successor` |
| Collators follow nullifications | `only_a_valid_nullification_makes_a_collator_resend` |
| Byzantine leaders cannot raise or restart the timeouts | `margin_grows_if_three_quarters`, `notarization_is_awaited_for_450_ms` |
| A bare quorum doubles the margins | `margin_doubles_while_few_more_than_a_quorum` |

## What it costs 150 validators

Counted from the code. A view has the same three rounds of messages and about 300 signature checks per validator as before.

| Addition | Per validator |
|---|---|
| Probes of the validators that are not about to lead | 16 requests and 16 responses a second, beside the 12 and 12 for the next leaders |
| Reports, only while somebody is late or excluded | One signature, three messages and on average three checks per 8 views |
| An update | 13 kB and up to 150 checks: once per 56 views for stable exclusions, and at most once per 8 |

A simulated site of 40 validators took 31.8 s of CPU time with 32 views, 32.7 s with one, and 32.0 s with the schedule and cumulative votes: one run each, on a shared machine. Payment p99 was 1,231 ms in all.

Across regions, validators with equal delays replace each other in most windows, so updates come nearly at the highest rate there.

## Surprises

- Sync statements went only to the next leader, which then held them for less than the tick that the end of an epoch waits. They now go to several.
- A failed probe of the current leader used to be ignored. It now ends the wait, but not during the first round after a start, when the others may be starting too.
- At a round trip of 800 ms, views were nullified although the estimate was right. The first guess was a missing sample. In fact the network calls a peer unreachable after 700 ms of silence, and only a stable leader had never been silent.

## What stood in the way

[Optimistic proposals](optimistic-proposal.md) have since removed this limit. With a heavy load and a central site down, p99 stays near 2,900 ms. A block that [names a height early](early-master-ref.md) is executed once that height is final. So execution, the tick votes, the proposal and two rounds of votes must together fit in a tick.
Without Virginia those four hops take 435 to 520 ms, which leaves 80 to 165 ms for execution and syncs. Beyond that, each block is later than its parent until one skips a height.

| Tried, with Virginia down | Medium | `--work-per-ms 9` |
|---|---|---|
| As chosen | 1,856 | 2,683 |
| No wait for stragglers beyond 60 ms | 1,855 | Not run |
| A wait of a whole round trip | 1,857 | 2,703 |
| Two thirds of one, and 50 ms at the voters | Not run | 2,656 |
| Naming a height at most 120 ms early | 2,114 | 2,746 |
| [An optimistic proposal](optimistic-proposal.md) | **1,701** | **1,703** |

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

1. A peer's *delay* is the round trip of its last probe, plus its own usual time from a tick to its vote. Each validator probes every other within 20 rounds, and a whole site once one of its validators fails.
2. At the start of a window, a validator signs a *lateness report* for the next: a bitmap of the peers that it suspects, or whose delay exceeds the median by 50 ms (25 ms if they are excluded).
   It sends that to the leaders of the window's third to fifth views. While nobody is late or excluded, it sends nothing.
3. A block of one of the window's first five views may hold the reports of a quorum. Leaders include them only if they change or renew the exclusions.
4. A validator is excluded if over a third of the others name it. If too many are named, those with the most reports go first, then those that are already excluded, then the lowest indexes.
5. The exclusions are part of the master state. They apply from the next window until the next update, for at most 8 windows, and end with the epoch.
6. A view of an excluded validator goes to a pseudo-random other one. No other view changes.

A change takes effect 5 to 10 s after a failure or a recovery. Until then, the views of suspected leaders are skipped.
A process whose head lacks the last update can expect another leader for some views, and then misses their proposals. No safety rule depends on who leads.
With over 1,024 validators, none is excluded.

- Byzantine validators can make the schedule prefer them, by understating their delays or by naming honest ones. They then lead at most half of the views. Anyone can compute in advance when several of them lead in a row.
- A leader that loses power is replaced about 300 ms after the next tick in one site, which delays that tick's payments.
- Byzantine leaders and a standby together can move a healthy shard only by omitting its blocks for 4.2 s, which takes at least three in a row. The failback then returns the shard.
