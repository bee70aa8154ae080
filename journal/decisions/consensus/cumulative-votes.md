# Cumulative votes

**Subject:** Tick votes in place of standalone certificates and the inclusion duty

**Status:** Current

## Problem

A block that was not final 400 ms after its tick got a certificate of its own. With 150 validators and 64 shards, that was 9,600 signed acknowledgements per tick, and then
9,600 deliveries of certificates, counted from the rules. Across regions every tick was that late. The work made the next leader late too ([known-15](../../bugs/0.6.0/consensus-replaced-tick-votes.md)).
A vote listed one block per shard, so a master chain that had fallen behind finalized one tick per block.

## Design

A vote lists up to four unfinalized blocks per shard, and replaces its signer's earlier votes.

| Question | Rejected | Chosen |
|---|---|---|
| Ancestors | A vote for a block counts for its parent. A verifier builds on a block before its signature check ends, so that finalizes forged payments | Explicit lists |
| Which four | The newest: retries at one height would push out the ancestors. The ancestors and the newest attempts: a verifier with syncs of 8 s then never completes a quorum | The ancestors, then the two newest attempts at a height, then the lowest hashes, on which all holders agree. Keeping the oldest failed once the slow verifier had missed it. Such a shard now makes a block about every 20 s, and still stops for over 60 s at times, also if attempts older than 19 s give way first |
| The bundle | One table of all listed blocks, and a bitmap per vote. 49 faulty voters that invent blocks and split their votes by shard would make that 5 MB, by calculation | A table of at most 512, and each vote's other blocks inline |
| A block's time for the window | The time of the vote, which a resend to a new leader makes late | Each block's own storage time, in two unsigned bytes |
| Who may report support | Any validator: one faulty validator could mislead every owner for ever | Those that the owner has sent the header |
| A false report | Resending every 250 ms regardless: 38,000 messages per second in a stall | Resending to all once per tick while verifiers would accept the proposal, and giving up after 1.2 s of omission |

## Cost

`certificate_cost` with 150 validators and 64 shards: the dev profile on a shared machine, and the fastest of nine runs. Each row has 150 votes, and one signature check for each.

| Ticks in one master block | Leader, ms | Each voter, ms | Bundle, bytes |
|---|---|---|---|
| 1 | 7.3 | 1.3 | 10,566 |
| 2 | 12.1 | 2.0 | 13,592 |
| 4 | 24.4 | 3.8 | 19,480 |

So a late tick costs less than a timely one, apart from its 64 unsigned reports per collector. The tests of three traps failed when their mistakes were planted: ancestors without
their own votes, a leader that waits for a block that names its height, and a window that counts waits for the master chain.

## Failover without the inclusion duty

The deadline no longer moves a shard by itself, because leaders decide what becomes final. A verifier votes against an owner that answers its probes once the master state shows it
overdue, and it has stored no block of that term above the final height.

That rule alone would let an owner keep its shard for ever, by giving each verifier a different block or by withholding the header. An owner whose disk hangs does the latter by accident.
So a stored block only adds 900 ms of live time, which is two master blocks, and the total must be 3.9 s on the verifier's own clock. An honest owner that leaders omit stops after four blocks,
so it could not show its health for longer anyway.

| Option | Verdict |
|---|---|
| Verifiers forward the header | An owner without a working disk would keep its shard at half the cadence. It does nothing against different blocks |
| An overdue owner without a reported quorum stops answering | Saves about a second once, for one more mechanism. Not built |

A dead standby no longer takes the shard for every other term. After an outage of both collators, the standby gives the owner 2.4 s.

## Wrong guesses

All come from `slow_votes_do_not_shrink_the_window_below_a_light_load`, in which syncs of 500 ms make finality take 2 s.

- **Live time since the report shows an omission.** The newest final block was 2 s old, so owners gave up blocks that were already proposed: 1,858 refusals. Only blocks proposed after the report count.
- **Resending to each new leader suffices.** A leader of a late chain proposes as its view begins, before the resends arrive, so most master blocks were empty and the shards failed over.
  Votes now go to two leaders in one site too. That is as many copies as before, since the successor used to get the resend. Collators follow the proposals, because they see no notarization.
- **A larger block that is no slower proves a fixed delay.** It also matches a shared link, and two tests of the window failed. Reverted.
- **The decay must limit credits too.** Their debits are final, so it only made the sources refuse payments as congested: 13 refusals, and none without it. Only a timeout limits them now.

## Lateness that fed itself

The scenarios in `lateness.rs` run in simulated time, with a capacity of 675 payments/s. Each cause below failed one of them, or the scenario of slow votes.

| Cause | Refusals | Fix |
|---|---|---|
| After a stall, four ticks of credits arrive at once and throttle their shards, at 2.5 times the load. The sources then admit their queues at once, beyond a burst of a quarter tick | 2 to 4, after a stall of 3 s at 80% | A burst of one tick for a whole shard, until a source has used it up |
| A block that is sealed four ahead of a slow master chain has an old `master_ref` when it becomes final, so its shard counted as stopped | 20 | Such a block shows nothing while its shard advances |
| A cut-off owner shed its queue after 7 s, and those refusals arrived with its return | 95 | Without a master block for 4.8 s, queues wait as after an outage |

The larger burst for every source, flooding or not, lowered the throughput beside a flood from 545 to 577 payments/s to 507 to 534, in five seeds. Half a tick did not end the refusals.
Keeping the block size after an abandonment during a stall gained nothing, and was reverted.

A pause of every validator for 3 s at 80% leaves 2.4 s of work, and grants of 95% need 16 s for that. So it clears in about 16 s. After 15 s a debit is already final within two ticks, which the test requires; after 14 s it takes 1,210 ms. Higher grants were not needed for that. A stall of consensus alone clears within 15 s, because shards go on for four blocks.

A leader no longer waits for a shard that has missed a tick, unless its owner has sent a newer header. With three of eight shards lost, the second tick's block comes after 20 ms instead of 200.

**Open.** A needed verifier behind a link of three times its traffic still stalls its shard: without its consensus vote no master block comes, so timeouts do not shrink the window.
A verifier that has missed a proposal ignores its resend once it holds the child's, which costs that shard one omission timeout if a report was false.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

If a block is not final 400 ms after its tick, each validator that has its header sends the owner a *support report*: a bitmap of the validators whose votes list the block,
and the time by which a quorum had stored it. It reports again every 200 ms while that set grows, and at once when it is a quorum.

Reports are not signed, so a late tick needs no more signatures or checks than a timely one. The owner uses their union to seal the next block, to choose the recipients
of its resends, and for its window. It takes them only from validators to which it has sent the header. A false report can waste that shard's work, but no more:

- A block is `produced` only once it is final.
- Until then, its proposal goes to every verifier again after 1,150 and 1,750 ms.
- The owner gives up a block with a reported quorum once master blocks have omitted it for 1.2 s.

A leader may omit any block. The next leader then includes it, and the shard moves only on its verifiers' votes.
