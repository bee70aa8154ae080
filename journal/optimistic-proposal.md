# The optimistic proposal

## Problem

A leader waits for a quorum's tick votes before it proposes. That is one wide-area hop, and it puts the verifiers' execution into [the cycle that must fit in a tick](leader-schedule.md#what-stands-in-the-way).

## Prototype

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

## Decision: not built

An owner that sends its header and withholds its block stops every shard. That follows from the rule, and was not measured. No variant removes it:

| Variant | What a Byzantine owner can still do |
|---|---|
| A failed view makes the next leader wait for votes, and bars that owner for a while | Fail one view each time the bar ends. Across regions that costs every shard over a second |
| The leader first stores the block itself | Send it only to the leader. The others must fetch and execute it |
| Verifiers confirm the receipt of the block before they execute it, and the leader waits for a quorum of those | Nothing alone. But a notarize vote needs every block, so two owners that each leave out another third of the validators block the quorum |
| Notarize votes list the blocks that they have, and only those with a quorum count | Nothing, but the validators must then agree on that list, which takes the saved hop |

A switch would not help either. The evidence of a header would be the notarization, which changes the block's format, the audit and the rule for committees.

The variant with receipts is the one to try next. If one receipt had to cover all blocks of the proposal, only Byzantine validators together with an owner could delay a view.
