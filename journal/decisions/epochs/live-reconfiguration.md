# Live reconfiguration

**Subject:** Changing parameters without a stop

**Status:** Current

**Problem.** The fee and limits were fixed at genesis. Epochs existed, but a process enters one by executing itself again, which reloads
every shard's state and empties its mempools. The target was no refused payment and no block interval above 1.2 s.

| Option | What happens at the boundary | Verdict |
|---|---|---|
| A new epoch, entered by a restart | Every process reloads its state, clients resend, and unfinalized shard blocks are lost | Not built. It cannot meet the target with large states |
| A new epoch, entered in place | Consensus restarts at view 1, and blocks that were voted under the old epoch id are rebuilt. Clients need a proof that the start was included, since operators cannot sign its parent in advance | Not built. A change of members needs it, but a change of the fee gains nothing from it |
| A revision that applies from a chain time | Nothing, unless the master block becomes final after that time. A quorum may then have certified a block that can never be final | Rejected for that case |
| A revision selected by the block's own `master_ref` | Externals execute before `master_ref` is announced, so they would have to execute again | Rejected |
| A revision selected by the **parent's** `master_ref` | Nothing. A replica that has the parent has that master block | Chosen |

In the simulation, every shard's blocks stay exactly 600 ms apart across a fee change, no term ends, and no payment is refused. On a
4-shard devnet (a debug build on a busy machine, one run) at 4,000 payments/s, a fee change took 1.3 s. Across it and two changes of limits, the longest
block interval was 728 ms and the audit was clean. Lowering `max_account_work` to 400 congested the hottest recipients, so 571 of 70,541 payments were refused
as `destination_congested`, and none for another reason. It has not been measured on a cluster.

The cost of the choice is that each shard makes a block or two under the old values after
the master block. That is harmless only because the signers are the same, so revisions must never change members.

**Consensus orders the changes.** Treating a quorum's approval as final, as a recovery does, would need each key to remember what it has
signed. A change that was signed but never submitted would then block or contradict the next.

**The master state keeps every revision**, at 100 to 200 bytes each. Re-planning an old block needs its limits, and one state proof then
supplies all of them.

**Indexers read revisions only after a mismatch.** They follow master blocks, not states. Fetching a state for each block would make
a rebuild from the archive depend on the validators. A header commits to the queue's groups and position, so a plan that matches it is right
under any limits. It does not commit to the groups of externals, which is why `max_group_slots` and `max_slot_work` cannot change.

**Two effects of lowered limits.** An accepted payment above the new limit would stay at the head of the owner's queue for ever, so it
is refused. Ranges above a lowered `max_open_ranges` stay in each commit record, so two configurations that are each valid could together
allow a record too large to send.

**A wrong guess.** A build whose master chain lagged behind its parent first returned "missing segment". The builder takes that to mean
that the leading externals have executed, so it is now an ordinary build error.

**What a change of members still needs.** A master block that ends its epoch; epoch starts proved by that block's finality; a consensus engine
and committees that switch in place; peers identified by key and learned at run time; and readiness statements from new members.
