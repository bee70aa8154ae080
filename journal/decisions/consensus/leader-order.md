# The order of the leaders

**Subject:** Keeping one site from leading consecutive views, without agreed site labels (sites-1)

## Problem

With 150 validators in five regions, five consecutive leaders were in the lost site, and its shards had a [gap of 3.9 s](optimistic-proposal.md#what-stands-in-the-way) against a limit of 3.
A failover needs two master blocks: one moves the shard, and one has the new owner's first block. Each view of a lost leader before either costs about 165 ms:
30 ms of `suspect_timeout_ms`, a sync, and the longest hop of a quorum, which is 130 ms from Tokyo to São Paulo.

No simulated seed had shown it, because a shuffled order rarely has such a sequence just after the loss. The simulation can now assign the sites in leader order (`consecutive_site_leader_count`).

## Options

25 validators and 5 shards on the world's sites, with `work_per_ms` 15. A site is paused up to three views before its leaders. The ten cases differ in that time and in the seed.
They are mostly the worst of 44 with five consecutive leaders, so they overstate a typical loss. Substitutes for excluded validators lengthen some sequences.

| Longest gap, ms | Oregon, six cases | Frankfurt, four cases | Over 3 s |
|---|---|---|---|
| Five consecutive leaders | 2,835 to 3,411 | 2,763 to 3,221 | 5 |
| The same, without the 30 ms after a skipped view | 2,725 to 2,886 | 2,583 to 3,183 | 3 |
| **The sites take turns,** by the same assignment | 2,122 to 2,268 | 2,079 to 2,136 | 0 |

| Rejected | Why |
|---|---|
| No `suspect_timeout_ms` after a skipped view | It saves a fifth of each view's cost, and leaves the sequence unbounded. It would also shorten the time in which a wrong suspicion clears, on every chain |
| An order by site labels | They are not agreed, and are added to a chain in a rolling restart. Processes with different labels would disagree on nearly every leader, and the chain would stop |
| Nullifying several views in one round. Not built | A recovery query relies on no vote being over one view above a quorum's. A wiped validator could finalize a view that it had nullified early |

## Decision

**From 16 validators, the order steps through the indexes by a stride** that is coprime to their number `n`, and between `n / 3` and `2n / 3`. The epoch id draws it and the first index.
Indexes are agreed, and `genesis` assigns them to sites in rotation. `create_strided_order` has the argument. Exclusions and substitutes are unchanged, and no safety rule reads the order.

Substitutes are still pseudo-random. This is the chance, in percent, that the next views are all led from one central site of five, with a third of the validators excluded from two others.
It comes from a model of the schedule alone, with 1,500 orders for each row:

| Validators | Order | 2 views | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 150 | Shuffled | 8.9 | 2.6 | 0.76 | 0.22 |
| 150 | **Any valid stride** | 5.6 | 0.63 | 0 | 0 |
| 40 | Shuffled | 8.6 | 2.3 | 0.59 | 0.14 |
| 40 | **Any valid stride** | 5.5 | 0.58 | 0 | 0 |
| 16 to 160, no multiple of five | Shuffled | 8.9 | 2.6 | 0.70 | 0.18 |
| | **Any valid stride** | 8.8 | 2.6 | 0.64 | 0.18 |
| | Strides whose steps no site count from 4 to 8 divides | 5.6 | 1.4 | 0.40 | 0.16 |
| | The same for the sum of two different steps | 6.1 | 0.97 | 0.25 | 0.06 |

If the exclusions spread over three sites, four views have a chance of 0.09% with 150 validators.

**The wrong guess** was that the bound of three consecutive leaders would help unequal sites too. Their order can alternate between a central site and an excluded one, whose substitutes fill the gaps.
The last two rows were built and dropped: the last leaves 150 validators only the strides 53 and 97, and so the same neighbours in every epoch.

A second reader found no safety rule that reads the order, and two costs:

- A small set has few strides. Byzantine validators at suitable indexes can then lead consecutive views in many epochs. That affects only liveness, and a quorum assigns the indexes.
- With 4 or 8 equal sites, one site leads every eighth view, so it has all distant recipients of a sync statement. The four near ones cover its loss.

An ordinary loss costs the same. `finality_times world --validators 20 --shards 5 --work-per-ms 15`, with one run each for Virginia, Oregon and Frankfurt:

| Payment p99, ms | Steady | While it fails | Down | While it returns | Longest gap |
|---|---|---|---|---|---|
| Shuffled | 1,687 | 2,369 to 2,859 | 1,827 to 1,842 | 1,687 to 1,691 | 1,931 |
| With the stride | 1,680 | 2,215 to 2,439 | 1,829 to 1,839 | 1,690 to 1,692 | 1,891 |

## Tests

| Test | With the shuffled order |
|---|---|
| `failover_does_not_wait_for_consecutive_leaders_of_the_lost_site`, whose genesis was found by a search for five consecutive leaders | A gap of 3,177 ms |
| Three of the four in `schedule::tests` | Fail |

**sites-1 stays open for unequal sites and irregular indexes.** `failover_is_timely_after_five_consecutive_leaders_of_the_lost_site` is expected to fail, with a gap of 3,379 ms.
Closing it needs site labels in the epoch's configuration, or nullify votes for several views together with a new rule for recovery queries.
