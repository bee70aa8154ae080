# The optimistic proposal

**Subject:** How a leader proposes before the tick votes, although owners may withhold blocks

**Status:** Current

## Problem

A leader waits for a quorum's tick votes before it proposes. That is one wide-area hop, and it puts the verifiers' execution into [the cycle that must fit in a tick](leader-schedule.md#what-stood-in-the-way).

## The first prototype

The leader includes a header as soon as its owner has sent it. A validator notarizes the block once it has stored every shard block in it. The prototype only measures time: its blocks have no tick votes, and nothing checks a committee's quorum.
It is the switch `X_OPT=1` in commit 51add91b.

The method is that of [the leader schedule](leader-schedule.md#method), with honest owners. Cells are the median time to finality and the payments' p99, in ms.

| World | Medium load | The same, optimistic | `--work-per-ms 9` | The same, optimistic |
|---|---|---|---|---|
| Healthy | 475; 1,699 | 365; 1,582 | 493; 1,721 | 366; 1,583 |
| The first 13 s without Virginia | 640; 3,053 | 470; 2,193 | 801; 2,951 | 490; 2,229 |
| Virginia down | 622; 1,856 | 462; 1,701 | 816; **2,683** | 469; **1,703** |
| After its return | 480; 1,705 | 370; 1,585 | 493; 1,754 | 372; 1,587 |

It gains 120 to 150 ms, and a second where execution no longer fits in the cycle. The wrong guess was that the cycle would stay as long, since the header takes the hop of the votes. But an owner executes one shard, and a verifier all of them.
The continent and the other sites were not run.

## Options

With that prototype, an owner that sends its header and withholds its block stops every shard. Only the last variant removes that:

| Variant | What a Byzantine owner can still do |
|---|---|
| A failed view makes the next leader wait for votes, and bars that owner for a while | Fail one view each time the bar ends. Across regions that costs every shard over a second |
| The leader first stores the block itself | Send it only to the leader. The others must fetch and execute it |
| Verifiers confirm the receipt of the block before they execute it, and the leader waits for a quorum of those | Nothing alone. But a notarize vote needs every block, so two owners that each leave out another third of the validators block the quorum |
| Notarize votes list the blocks that they have, and only those with a quorum count | Nothing, but the validators must then agree on that list, which takes the saved hop |
| The leader first stores the block. Validators that lack it nullify at once, or the leader withdraws its proposal once receipts show a gap | Split the votes. By count of the hops, that costs every shard about 330 ms once per bar, and honest blocks would be 30 to 70 ms faster than with the next row. Not built |
| A second proposal in the same view | Time its block so that the sites disagree on which to notarize. The leader would also sign two |
| **The leader first stores the block, and one quorum has confirmed the receipt of all its blocks** | Be a straggler, and choose which quorum is needed |

## Decision: receipts

[The rules](../../../docs/internals/consensus.md#optimistic-proposals) keep all five hops from the seal, but run the execution beside the second. The cycle that must fit in a tick then has three hops and the leader's execution, or four hops and an owner's.

**Safety.** A tick vote says that its signer has re-executed, checked and stored a block. For an optimistic header, the notarize vote says the same:

1. `Verification` accepts a proposal only once `StoredBlocks`, from which tick votes are made, has each optimistic header. The leader, whose proposal is its notarize vote, selects only headers from the same event.
2. So the first notarization of a block has a quorum of such votes. A committee that has every validator has the same quorum, and no other may have an optimistic header.
3. Every final block is notarized: an ancestor too, and an epoch's last block before it is proposed again.

The votes, the guard and the recovery query are unchanged, so the model check has nothing to add: a validator that withholds a notarize vote is already one of its cases. The selection is checked for all 32,768 ways in which three owners can serve five validators.
The simulation asserts in every run that a quorum had stored each final optimistic block.

**The price.** A final master block no longer shows who stored such a shard block. Nothing verified those signatures after the notarization, and a client's proof never had them.
A faulty validator and an owner together can fail a view, so a failure suspends the optimistic proposals.

## Measurements

`finality_times world --validators 15 --shards 10 --payments-per-s 40 --duration-s 60`, in simulated time, with one seed. Cells are the median time to finality and the payments' p99, in ms.

| `--work-per-ms 7` | Tick votes | Receipts |
|---|---|---|
| Healthy | 568; 1,881 | 472; **1,696** |
| Healthy, `--work-per-ms 15` | 474; 1,700 | 464; 1,691 |
| Virginia: failing; down; returning | 3,249; 2,921; 2,024 | 2,710; **1,841**; 1,710 |
| Oregon | 3,271; 2,805; 2,120 | 2,561; **1,839**; 1,723 |
| Tokyo | 2,682; 1,856; 1,824 | 2,213; 1,718; 1,714 |
| Frankfurt | Not run | 3,051; 1,833; 1,714 |
| São Paulo | Not run | 2,181; 1,754; 1,698 |

The gain is the execution time, so a light load gains nothing. With 150 validators on separate, heavily shared machines, finality took 565 ms against 675 without it, in one run each. Both runs missed the latency targets.

The same with `--validators 150 --duration-s 27 --work-per-ms 7`. Cells are the payments' p99 while the site fails, is down, and returns:

| Owners skip follow-up blocks of up to | Virginia | Oregon | Frankfurt | Tokyo | São Paulo |
|---|---|---|---|---|---|
| A quarter of the shards | 3,119; 1,851; 1,707 | 2,826; 1,844; 1,734 | 2,535; **2,070**; 1,709 | 2,820; 1,738; 1,699 | 2,866; 1,964; 1,707 |
| **An eighth** | 3,224; 1,844; 1,744 | Not run | 2,923; 1,852; 1,700 | Not run | 2,347; 1,764; 1,714 |
| None | Not run | Not run | 2,484; 1,871; 1,725 | Not run | 2,478; 1,743; 1,712 |

With five shards and no skipping, Frankfurt's loss gave 2,426: three shards are then "three quarters", so ticks are often split. No gap exceeded 2,249 ms.

Ten validators and eight shards, with syncs of 40 ms. Cells are the longest time to finality of the other shards, at the first process, in ms:

| Owners withhold their blocks | Tick votes | The leader stores, without receipts | Receipts |
|---|---|---|---|
| None | 540 | 460 | 480 |
| One, from four validators | 580 | 1,540, with three failed views | 501 |
| Two, each from three others | 561 | 1,700, with three failed views | 621 |

So a bare quorum of distant validators costs 40 to 60 ms more than it did, because both the receipts and the notarization need them. Sending such a block the slow way would let validators demote an honest shard by their receipts.

## Surprises

- **A straggler delayed every shard through the early `master_ref`.** Owners named the height of its follow-up block, and waited up to 250 ms for it: 760 and 820 ms in the last column. They now skip a proposal with at most an eighth of the shards.
  That straggler's own credits then miss a block. The first limit, a quarter, also skipped a whole distant site, which the table of 150 validators shows. The owners of over an eighth together can still cause that wait.
- A verifier dropped a block as soon as its owner sent another for that height. After the receipts, that alone would have failed a view.
- **`slow_votes_do_not_shrink_the_window_below_a_light_load` failed with some changes of the messages.** An attempt timed out three ticks after its tick, although it had waited two for its `master_ref`. It then became final all the same,
  its owner lost three later blocks to it, and 974 payments were refused. The verifiers now have two ticks from that height's finality.

## What stands in the way

- **The owner's header is still a hop of the cycle.** A leader could use the header that it has built itself. But an owner with a stalled disk would then keep its shard, at half the cadence. Not built.
- **A failback costs its shard a tick,** because the clients resend what the standby had pooled. With 10 validators on one machine, no payment of a returning site took over 2,315 ms. With 150 on separate machines, some took 3,759 ms, and the phase's p99 was 2,435.
  The returned owners' first blocks were certified after up to 486 ms there, as were the first blocks of the load. That points to the slow start of their TCP connections, and not to the site's catch-up, so a later failback was not tried.
- **Consecutive leaders of a lost site (sites-1).** In the run on separate machines, Oregon's shards had gaps of 2.6 to 3.9 s, against 2.2 s without optimistic proposals. One validator's log shows five nullified views in a row, all led from Oregon, which stopped the chain for 1.3 s.
  The gaps suggest that the block before them had moved only two of the 13 shards. No view with a live leader was nullified. The schedule prefers central sites, so Oregon led about 30% of the views, and four or five in a row have a chance of under 1%.
  Nullifying all consecutive views of suspected leaders in one round would save about 700 ms of that. It changes the guard, which votes in one view at a time, and was not built. The failback of that run delayed payments to 4.7 s; its cause was not examined.
  Later entries have [the change of the leader order](leader-order.md), and [that cause](../../bugs/0.7.0/sites-slow-failback.md).

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

1. As soon as a validator has a block's parent and inputs, it sends the next two leaders an unsigned *receipt*. One message covers all shards, and is timed like a tick vote.
2. A block is *optimistic* if the leader has stored it and has its owner's header, and if one quorum has sent receipts for it and for every other optimistic block. The leader treats it as certified, for a tick.
3. **A validator notarizes the proposal only once it has re-executed, checked and stored each optimistic block.** Every final block has a notarization, so a quorum has stored each of its shard blocks.

Validators that send receipts and do not notarize can fail one. After an optimistic proposal has timed out, leaders make none for 8 views. That doubles with each further timeout within 512 views, up to 512.
