# Early master_ref

**Subject:** Naming a master height before it is final

**Status:** Current

## Problem

A payment's p99 is about 1,200 ms plus the time from tick to finality, and 600 ms more once that time and the loading of slices exceed a tick. [Across five regions](../../measurements/where-the-time-goes-in-0.6.0.md),
every credit missed a block. [Site collectors](site-collectors.md) bring finality to about a tick, where a small delay decides.

## Design

A sealed proposal holds no inbound message, only a height. Verifiers already waited for that height to be final. So only the owner changes: it may name a height that it expects soon.

| Question | Rejected | Chosen |
|---|---|---|
| What is forecast | The time to finality, with a second rule for final heights whose slices are still loading | One delay: from a master proposal to its complete slices. A lost slice or a deep backlog then makes the next height overdue, which ends the early naming without a further rule |
| Its trigger | The tick alone, which needs nothing from consensus. It would name a height whose leader has already failed | The proposal's arrival |
| The height is not final a tick later | Giving up the block. That sends and checks its payments twice while the chain is late | Waiting, up to the usual timeout of a certificate. Resends pause meanwhile |
| A draft has announced the queue already | Naming a follow-up block, which makes every replica undo and execute the block again | Keeping the announcement |
| The window | Counting the wait, so that a late master chain shrinks every block | Subtracting it |

## Result

`finality_times world --validators 10 --shards 5 --duration-s 60`, with and without `--lost-sites 0`. One seed, in simulated time, with site collectors and own-site providers.
Cells are the median time to finality, and the payments' p99, in ms.

| Allowance | Healthy | The first 13 s without Virginia | Virginia down | Virginia back |
|---|---|---|---|---|
| No early naming | 465; 1,731 | 541; 3,456 | 602; **2,427** | 479; **2,080** |
| 100 ms | 464; 1,829 | 541; 3,460 | 602; 1,860 | 479; 1,701 |
| **250 ms** | 465; 1,745 | 555; 3,362 | 604; 1,971 | 480; 1,693 |
| 400 ms | 465; 1,745 | 555; 3,362 | 604; 1,867 | 479; 1,692 |

The allowances differ by less than a change of the leader does. With 20 validators and 10 shards, and before owners fetched slices from their own site, the healthy p99 fell from 2,239 to 1,764.
These blocks are nearly empty; real ones add their execution to every figure.

## Wrong guesses and what is left

- **A wait is harmless because it overlaps the proposal's hop.** That holds only while loading the slices and the four later hops fit in a tick. With hops of 125 ms and slices from another site they did not:
  each block waited longer than its parent, finality crept from 640 to 825 ms, and then a block skipped the height. The median payment still gained 170 ms. Fetching from the own site ended it.
- **A build that lacks its slices is an aborted attempt.** The segment can arrive while that job runs, so healthy runs logged `missing_slice`. Expected heights are now reported only at their timeout.
- A distant shard that misses the leader's first block can stay in the follow-up block, since it then waits for that one. Its finality is about 690 ms, which raised the healthy p99 of finality from 535 to 766 ms, and the payments' by 14.
  The leader now waits at least a third of a round trip for stragglers. With 10 validators and 5 shards over 190 s, that lowered the p99 of finality from 767 to 534 ms, and the payments' p99 without Virginia from 2,396 to 1,832.
  Adding a quarter or half of a round trip gained the same, but lets a Byzantine owner delay the others by over a hop. Only raising the bound of the spread-based wait gained nothing: the first three sites arrive together.
  With 10 or 16 shards a longer wait changed nothing, since three quarters of them already include a distant site.
- Announcing the expected height with the last draft would let verifiers execute the credits before the sealed proposal arrives. It needs a budget for messages that the owner has not seen. Not built.
- At 56% to 80% of the simulated capacity, the `decay` limit bound 9 to 46 blocks after the loss of a site, nearly all within 12 s of the first. The lasting decay of the full-size run did not appear there, but did [on real machines](../../measurements/twenty-validators-on-five-sites.md).

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

Where finality takes about a tick, the last tick's credits would miss the next block. So at the tick, an owner also names each further height whose slices it
expects within 250 ms, before or after. It expects them at the arrival of that height's master proposal, plus the median of the last five such delays.
It does not wait for a proposal with at most an eighth of the shards, or one straggler would delay all. Replicas execute the
payments at once, and the queue once the height is final. The window does not count that wait against the block, and the verifiers then have two ticks for their votes.

If the slices are still missing a tick after their finality, the owner gives up the block, and names only complete heights until they arrive.
