# Simulation

**Subject:** A seeded run of a whole cluster

**Status:** Current

## Problem

The promises must hold under overlapping faults that real test runs reach too rarely, and a failure
must be repeatable. `docs/internals/testing.md` describes the result.

## The executor

| Option | Finding |
|---|---|
| commonware's deterministic executor (`bdda01b`) | Built first. It shuffles ready tasks starting from their order of wakeup, and a tokio `watch` wakes its receivers in an order drawn from an unseeded generator. Found by reading both sources. It also cannot pause a process. |
| Our own, about 250 lines | Chosen. It sorts the ready tasks before the shuffle. |

That was not enough: seed 6 still diverged after 4.3 s, because several futures of one task waited on
one `watch`. Those waits now use a `Notify`. Afterwards 70 of 70 seeds gave the same digest twice.

## Runs

| Commit | Seeds | Result |
|---|---|---|
| `ce22a8a` | 0-1999 | 1,999 passed: 114,237 simulated seconds, 387,755 blocks, 5.4 million messages, 66,795 restarts, 3,852 snapshot installs. Seed 1477 exceeded a wrong bound (below). 7.5 minutes on 9 threads of a loaded machine. |
| `3f12e62` | 5000-5099, each twice | 98 passed with equal digests. Seed 5082 lost a slice (below); seed 5034 was a wrong check. |
| `8cf378b` | 5000-5149 | All passed. |
| `345fdac`, with chunk, cache and retention constants reduced to a few blocks or kilobytes | 1000-1499 | All passed. |

The lost slice took more than 4,000 passing runs to appear, so 2,000 clean seeds do not rule out a bug of
that rarity. Seeds replay only on their own commit.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A validator that lost its disk, caught up and restarted forgot that it was abstaining, and cast a finalize vote after a nullify vote in the same view | The vote check; 1 of the first 800 or so seeds | `1785423` |
| One pruning copied a block past its finality record and the next deleted that record, which lost the block's outgoing slices on that node. With one validator, the destination shard's queue stopped for good. | Seed 5082 | `8cf378b` |
| With more live data than about half the budget, each round of copies triggered the next pruning, without end | 5 of the first 10 seeds did not finish | `5c9d3b7` |
| If a snapshot download outlasted the peers' logs, the replica downloaded snapshots forever | The slow-link scenario | `d24fad5` |
| A segment larger than half the inbound cache was loaded and evicted in a loop | A 1 KB cache | `edf6f51` |
| A validator with a rolled-back disk nullified a view that it had voted to finalize ([lost votes](../consensus/lost-votes.md)) | Seed 30198 at 03a7df1 | `9a231cd` |
| Each fetch that no other provider could serve waited 3 s for the handshake of a paused one, which delayed a catch-up by 11 s | Seed 31023 at 9a231cd, the only failure of 30000-31399 | Requests wait less than 1 s for a redial |
| With old master blocks pruned, a replica tried a snapshot only after 20 s | Reduced retention; 4 of 300 seeds | `345fdac` |

## Checks that were wrong

Each was changed after its failure was diagnosed, and then reviewed (next section).

| Check | Why it was wrong | First replacement |
|---|---|---|
| Every verifier votes again | One whose clock is 200 ms behind waits for its own tick, and by then the block is final | Clock skew ends before this check, after the check that blocks resume |
| Hand-back within 180 s | The hold-off doubles up to 307 s by design | 312 s |
| Queues drain within 180 s | An account that forwards to itself executes its backlog nine times, at 8 credits per block under tiny limits | The bound adds that time |
| No validator votes twice | A validator whose own survey requests were altered is Byzantine | Nodes are exempt from their first altered payload |
| A 128 KiB budget bounds the disk | Every node retains 300 master blocks, which are larger | The soak uses 2 MiB, and allows 1.5 times that instead of 4 |

## Review of the replacements

A second model, which had not written them, compared each with the documented promise. All five diagnoses hold,
but each replacement was looser than its diagnosis required.

| Check | What the replacement no longer noticed | Now |
|---|---|---|
| Every verifier votes again | Catch-up, draining, hand-back and the last payments all ran without clock skew | Every node must catch up with its skew. The skew is suspended only for the vote, within the same 60 s |
| Hand-back | A hand-back that is minutes late, since most hold-offs are 4.8 s | Each shard returns within 8 ticks of the end of its own hold-off |
| Queues drain | A queue that stalls for minutes; P4 allows 5 s | The total bound stays, and a message must also execute every 5 s |
| No validator votes twice | Double votes with an intact disk, or after an altered shard message | A node is exempt only if it lost synced data and one of its consensus payloads was altered |
| The budget bounds the disk | A log 50% over its budget, or any excess between two samples 6 s apart | The disk is sampled every 50 ms, and the log must also be back within the budget after 2 s |

The review first guessed two instantaneous bounds for the log, the budget and the budget plus one segment. They failed
at 101% and 107%, and both were wrong: pruning starts at the first rotation above up to 95% of the budget, and copies
the retained master blocks before it deletes anything. What the store promises is that the excess ends.

A third model checked the final forms against the checks that they replaced. None accepts a run that its predecessor
refused: the earlier conditions and total bounds all remain, and the conditions on time are additions. The log's bound
was loosened twice within the review, but the 1.5 times of the first replacement held throughout. It found one gap
that no version covered: "voting" meant only shard votes. A validator is now ready only once it votes in master
consensus, so the catch-up check requires that too.

## Does it notice a bug?

| Deliberate change | Its scenario | Seeds 0-19 |
|---|---|---|
| Vote before the sync | Fails | All pass |
| No check of client signatures | Fails | Not finished within the time limit |
| No check of slice proofs | Fails | 4 fail |
| No retention of outgoing slices | Fails | 1 fails |
| No abstention after a disk loss | Fails, with two proposals in one view | All pass |

At first no scenario noticed the missing abstention, because peers return the votes that they have seen. The one in
`votes.rs` wipes a leader whose proposal reached no one.

The seeds in `cargo test` are therefore a smoke test; changes to recovery or pruning need the long run.

## Runs on the finished system

Seeds 20000-21999 at abc2530: three runs of 500 passed, and the fourth stopped at seed 20581, where a new shard waited 12 s for its
first owner ([shard ownership](../replication/shard-ownership.md)). With that fixed and the tightened checks, all 2,000 passed at 0cd2e9f.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

### What a seed draws

| Part | Range |
|---|---|
| Chain | 1-4 shards, 1-14 validators, full or partial committees, 1-2 verifiers each, default or tiny limits, log budgets from 128 KiB, slice caches from 1 KB; collators keep the last 90 s, as real ones do, if the tens digit is odd |
| Sites | If the seed is 2 or 4 modulo 5, two to five sites of `workloads/continent.toml` or `workloads/world.toml`. A quarter of the faults then hit a whole site |
| Traffic | Hot accounts; duplicate, forged, expiring, unaffordable, conflicting, closing and forwarding payments; mints, burns, fee collections and key changes; with every third seed, holds, grants and controls; status queries |
| Processes | Kill, power loss with torn writes, pause, slow CPU, clock skew and steps, further crashes during recovery |
| Disks | Wipe, rollback to a file copy or a device image, bit flips, an I/O error at the n-th operation, full, slow |
| Network | Full, partial and one-way partitions, latency, loss, delayed or dropped slices |
| Configuration | Up to three changes of the fee and limits, each with a crash just before or after it |
| Members | In two thirds of the seeds, up to five new epochs that replace, add or remove a validator, replace or reassign collators, move committee members, or change the vote scheme. Three quarters get a crash, pause, partition or disk loss within 40 ms of the proposal that ends the epoch |
| Archive | In 60% of seeds, one or two archivers, with crashes and storage outages. If no replica prunes, also a wipe, a rollback, a deleted object or a flipped bit. The archive must end up with every final block and state |
| Byzantine nodes | Altered, truncated and replayed payloads. Half of the seeds end with 8 s in which the faulty validators and an owner use their keys to flood, replay, withhold and equivocate; neither the master chain nor a shard of other collators may then pause for over 5 s. Recipients get 30 s to read the rest of the flood |

Faults overlap, and can hit every node at once. Only collators and fewer than a third of the validators
are Byzantine or lose synced data. The scripted scenarios in `restores.rs` wipe and restore a quorum. Those in `slow_restarts.rs`
restart validators at round trips of up to 499 ms and on slow disks, and those in `upgrades.rs` change the protocol version while blocks are full.

### What every run checks

An id names the known issue for which a check makes an exception.

| Check | Promises |
|---|---|
| All nodes agree on every final master state, block and exported trace | P2, P3 |
| No honest validator casts conflicting consensus votes, even across the loss of its disk, unless a device rollback erased the first vote and all its recipients have restarted (check-2) | P7 |
| A quorum has stored each optimistic block that is final | P6 |
| A reference replica that never stopped rebuilds every final block, byte for byte, from final slices only | P2, P3, P4 |
| The audit passes on all traces, client answers and replicas' balances | P1, P5, P6, P7 |
| Clients resend and prove with the SDK's `SendQueue`, `Verifier` and `CreditTracker`. Each result that a collator reports agrees with its evidence, and no collator calls a settlement proof `pruned` whose blocks it can read. A failed query is repeated if the simulation corrupted that collator's shard data messages during it. No indexer runs, so the simulation proves a pruned settlement from its own history | P8 |
| A final answer never changes, across resends, standbys and restarts | P7 |
| No node panics, or exits without an injected disk error | |
| In half of the seeds: five blocks within 15 s while the faulty validators and one collator stay down | P4 |
| After the last fault: new final blocks within 5 s, and then one per tick; a prepared epoch started within 60 s; every node synced and voting within 60 s; every payment answered; queues drained, with no 5 s without an executed message; throttles lifted; shards back with their preferred owners within 4.8 s of their failback delay; a new payment settles between every pair of shards | P4 |

### Failures of comparable systems

Tests without a crate are in `crates/rubicon-simulation/tests/scenarios`, and end with all the checks above.

| System | Failure | Test |
|---|---|---|
| Tycho b80581ad | An unaccepted block's diff survived a restart | `stored_block_that_loses_its_height_is_never_seen` |
| Tycho cdf7812d | A diff was committed without validation | `vote_timeout_leaves_queue_and_position_unchanged` |
| Tycho bbd363eb | The queue pointer was ahead of the state | `crash_at_each_disk_operation_and_again_during_recovery` |
| Tycho bea81190 | A pointer was written without a flush | `verifier_votes_only_for_a_durable_block`, `power_loss_right_after_an_answer_keeps_the_payment` |
| Tycho a67bbf4d | A rebuild judged expiry by another block's time | `restart_across_an_expiry_changes_no_outcome` |
| Tycho 00baf2b9, 9c413cdd | A rebuild read ranges differently | `restart_at_every_block_rebuilds_the_same_groups`; `rubicon-ledger`: `tiny_limits_keep_the_promises_across_restarts` |
| Tycho 2e200f7c | A needed diff was pruned | `backlog_older_than_retention_survives_pruning_and_a_restart` |
| Tycho c0e5d154 | A format's cap was below the block limits | `block_at_the_work_limit_is_streamed_stored_and_fetched`; `rubicon-network`: `empty_and_largest_payloads_round_trip`; `rubicon-consensus`: `validator_catches_up_on_blocks_that_together_exceed_a_message` |
| Tycho 33c37b1f | Endless wait at the open-range limit | `accounts_turn_hot_and_cold_at_the_range_limit` |
| Tycho f664b2c3 | A downloaded diff was not checked | `well_formed_wrong_slice_is_refused_and_fetched_elsewhere`, `well_formed_wrong_snapshot_is_refused_and_fetched_elsewhere` |
| Tycho d90f67e9 | A new account reused a logical time | `many_credits_create_one_account` |
| Tycho 8b65baf4, 27e2bd26 | A counter drifted or overflowed | The audit's recount of positions, in every run; `rubicon-ledger`: `overflowing_amounts_and_fees_are_insufficient_funds` |
| TON, December 2023 | One step walked the whole queue | `rubicon-ledger`: `long_backlog_needs_only_its_oldest_and_newest_segments`. Times come from its `build_benchmark` example, not from a test. |
| TON, August 2024 | Pruning overloaded validators | `soak_past_retention_on_slow_disks_stays_within_the_budget` |
| nearcore PR 6062 | Receipts were reversed after missed chunks | `receiver_stalled_for_twenty_blocks_keeps_the_order` |
| nearcore PR 3036 | A crashed producer could not serve its receipts | `slices_survive_destroying_the_source_right_after_finality` |
| nearcore issue 12426 | A snapshot was deleted during a download | `download_over_a_slow_link_outlasts_two_prunings_of_its_provider` |
| mx-chain-go PR 3591 | Bootstrap lost partial progress | `snapshot_taken_mid_range_passes_through_a_second_node` |
| mx-chain-go PR 1965 | A throttle never lifted | `throttles_lift_after_mutual_and_fan_in_congestion` |
| Sui, November 2024 | A zero-cost transaction hit an assertion | `rubicon-ledger`: `invalid_inputs_are_errors_and_change_nothing`, `random_traffic_reaches_every_outcome_and_the_range_limit` |
| Sui, January 2026 | Results depended on pruning | `verifiers_with_different_budgets_and_caches_agree` |
| Aptos, October 2023 | A failure path was non-deterministic | `rubicon-ledger`: `any_thread_count_builds_identical_bytes` |
| Solana, 2021 and 2022 | Floods starved consensus and exhausted memory | `flood_at_twenty_times_capacity_keeps_the_cadence`; `rubicon-admission`: `flood_is_bounded_at_the_cost_of_the_largest_connection`; `rubicon-network`: `control_overtakes_bulk_on_a_slow_uplink`. With CPU starvation: `flood_into_one_shard_is_shed_and_spares_other_payments`. |
| Solana, June 2022 | A failed transaction ran again | `failed_payment_does_not_run_after_its_sender_is_funded` |
| UPI, April 2025 | Status polling took the network down | `status_flood_during_a_stall_keeps_the_cadence` (locks and queues, not CPU) |
| TigerBeetle, June 2025 | A lagging replica never caught up | `restarted_verifier_catches_up_at_eighty_percent_of_the_block_limit`, `validators_lose_their_disks_in_turn_under_load` (with CPU cost: `workloads/faults.toml`) |

### Byzantine collators

| Behaviour | Test |
|---|---|
| A bad client signature, a backdated time, an exceeded limit, a `master_ref` that goes back, a proposal from a non-owner | `verifiers_refuse_and_log_invalid_inputs` |
| A wrong balance, order or outcome | `votes_certify_only_the_honestly_executed_block`. A proposal holds only inputs, so the verifiers' votes name the correct block and certify no other. |
| Equivocation | `equivocation_within_a_tick_gets_one_vote_per_verifier`, `two_quorums_at_one_height_make_one_block_final` |

`failover.rs` checks the recovery time targets in simulated time.
