//! Steps and drift of the nodes' clocks.

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{Action, Recipient};
use rubicon_simulation::{ChainParameters, Cluster, Fault, Traffic, run_scenario};
use rubicon_types::{NodeId, TICK_MS};

use crate::{
    DESTINATION, SOURCE, assert_event, known_issues::shard_resumes_within, wait_for_answer, warm_up,
};

const DAY_MS: i64 = 86_400_000;
const STEPS_MS: [i64; 5] = [DAY_MS, 600_000, 4_000, -30_000, -DAY_MS];
/// A payment's longest latency on a healthy chain.
const NORMAL_TIMEOUT_MS: u64 = 1_500;
const RESUME_TIMEOUT_MS: u64 = 5_000;

async fn settle_payment(cluster: &Cluster, timeout_ms: u64) {
    let recipient = cluster.chain.get_address(DESTINATION, 0);
    let payment = cluster.submit_payment(SOURCE, &[recipient], 1);
    wait_for_answer(cluster, payment, PaymentStatus::Settled, timeout_ms).await;
    let (state, now_ms) = (cluster.get_master_state(), cluster.runtime.now_ms());
    let shard_times_ms = state.shards.iter().map(|entry| entry.header.chain_time_ms);
    let time_ms = shard_times_ms.fold(state.time_ms, u64::max);
    assert!(
        (now_ms - 2 * TICK_MS..now_ms + 50).contains(&time_ms),
        "chain time is {time_ms} at {now_ms}"
    );
}

fn step_clocks(cluster: &Cluster, nodes: &[NodeId], step_ms: i64) {
    nodes.iter().for_each(|id| cluster.step_clock(*id, step_ms));
}

#[test]
fn wall_clock_steps_delay_no_payment() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let (all_nodes, verifiers) = (
            cluster.chain.list_nodes(),
            cluster.chain.list_verifiers(SOURCE),
        );
        for nodes in [
            &all_nodes[..],
            &verifiers[..3],
            &[cluster.get_owner(SOURCE)],
        ] {
            for step_ms in STEPS_MS.into_iter().flat_map(|step_ms| [step_ms, -step_ms]) {
                step_clocks(cluster, nodes, step_ms);
                for _ in 0..3 {
                    settle_payment(cluster, NORMAL_TIMEOUT_MS).await;
                }
            }
        }
        assert_eq!(cluster.clients.count_answers(PaymentStatus::Expired), 0);
    });
}

#[test]
fn nodes_that_boot_with_a_wrong_clock_adopt_the_running_validators_time() {
    for step_ms in STEPS_MS {
        run_scenario(2, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let mut nodes = cluster.chain.list_nodes();
            nodes.retain(|id| cluster.chain.get_validator(*id) < Some(2));
            step_clocks(cluster, &cluster.chain.list_nodes(), step_ms);
            cluster.inject_fault(&nodes, Fault::PowerLoss, 1_000).await;
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
            step_clocks(cluster, &cluster.chain.list_nodes(), -step_ms);
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn restart_of_every_process_continues_the_clock_of_the_same_boot() {
    for step_ms in STEPS_MS {
        run_scenario(3, crate::create_pruning_parameters(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            cluster.sleep_ms(20_000).await;
            cluster.stop_traffic();
            let nodes = cluster.chain.list_nodes();
            step_clocks(cluster, &nodes, step_ms);
            cluster.sleep_ms(3_000).await;
            cluster.inject_fault(&nodes, Fault::Kill, 8_000).await;
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn reboot_of_every_host_with_an_implausible_clock_waits_for_the_correction() {
    // Over 13 validators multicast through relays, which check timestamps.
    for (validator_count, step_ms) in [(1, DAY_MS), (4, DAY_MS), (4, -30_000), (16, DAY_MS)] {
        let parameters = ChainParameters {
            validator_count,
            committee_size: validator_count,
            ..ChainParameters::default()
        };
        run_scenario(4, parameters, async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let nodes = cluster.chain.list_nodes();
            step_clocks(cluster, &nodes, step_ms);
            cluster.inject_fault(&nodes, Fault::PowerLoss, 1_000).await;
            let restarted_at_ms = cluster.runtime.now_ms();
            cluster.sleep_ms(20_000).await;
            assert!(cluster.get_master_state().time_ms < restarted_at_ms);
            assert!(
                nodes
                    .iter()
                    .all(|id| !cluster.get_node(*id).unwrap().master.is_synced())
            );
            step_clocks(cluster, &nodes, -step_ms);
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn drifting_clock_returns_to_the_quorum() {
    for drift_us in [20_000, -20_000] {
        run_scenario(5, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let nodes = [
                cluster.get_owner(SOURCE),
                cluster.chain.list_verifiers(SOURCE)[0],
            ];
            for id in nodes {
                let runtime = cluster.get_runtime(id).unwrap();
                for _ in 0..60 {
                    runtime.adjust_clock(drift_us);
                    cluster.sleep_ms(250).await;
                    assert!(runtime.now_ms().abs_diff(cluster.runtime.now_ms()) < 400);
                }
            }
            assert_event(cluster, "chain clock stepped to the validators'");
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn late_block_holds_no_payment_that_was_sent_after_its_time() {
    run_scenario(6, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let tick_ms = cluster.runtime.now_ms().next_multiple_of(TICK_MS) + TICK_MS;
        cluster.runtime.sleep_until_ms(tick_ms - 10).await;
        // The block of `tick_ms` is certified late, so the next one is proposed 500 ms after its tick.
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.start_fault(&verifiers, Fault::Pause, TICK_MS + 510);
        let sent_at_ms = tick_ms + TICK_MS + 10;
        cluster.runtime.sleep_until_ms(sent_at_ms).await;
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        let blocks = cluster.history.list_blocks(SOURCE);
        let external_counts: Vec<_> = (blocks.iter().map(|block| &block.block.header))
            .filter(|header| header.chain_time_ms > tick_ms)
            .map(|header| (header.chain_time_ms - tick_ms, header.external_count))
            .collect();
        assert_eq!(external_counts[..2], [(TICK_MS, 0), (2 * TICK_MS, 1)]);
    });
}

#[test]
fn reboot_with_half_of_the_clocks_wrong_waits_for_the_correction() {
    for (validator_count, step_ms) in [(4, -39_000), (4, 1_800_000), (2, -39_000)] {
        let parameters = ChainParameters {
            validator_count,
            committee_size: validator_count,
            ..ChainParameters::default()
        };
        run_scenario(7, parameters, async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            let wrong_nodes = &verifiers[..verifiers.len() / 2];
            step_clocks(cluster, wrong_nodes, step_ms);
            let (nodes, stopped_at_ms) = (cluster.chain.list_nodes(), cluster.runtime.now_ms());
            cluster.inject_fault(&nodes, Fault::PowerLoss, 40_000).await;
            cluster.sleep_ms(10_000).await;
            assert!(cluster.get_master_state().time_ms <= stopped_at_ms);
            step_clocks(cluster, wrong_nodes, -step_ms);
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn half_of_the_chain_clocks_do_not_move_the_others_back() {
    run_scenario(8, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        // The boot clock of a frozen virtual machine stops.
        let frozen_nodes = &cluster.chain.list_verifiers(SOURCE)[..2];
        cluster
            .inject_fault(frozen_nodes, Fault::Pause, 40_000)
            .await;
        for &id in frozen_nodes {
            cluster.get_runtime(id).unwrap().adjust_clock(-40_000_000);
        }
        cluster.sleep_ms(RESUME_TIMEOUT_MS).await;
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
    });
}

#[test]
fn running_processes_keep_rebooted_validators_from_moving_chain_time_back() {
    for (verifiers_per_validator, step_ms) in [(1, -45_000), (1, -4_000), (2, -45_000)] {
        let parameters = ChainParameters {
            verifiers_per_validator,
            ..ChainParameters::default()
        };
        run_scenario(9, parameters, async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            let topology = cluster.chain.get_current_topology();
            let nodes = [0, 1, 2, 3].map(|index| topology.find_consensus_node(index).unwrap());
            cluster.start_fault(&nodes, Fault::PowerLoss, 48_000);
            cluster.sleep_ms(1_000).await;
            step_clocks(cluster, &nodes, step_ms);
            cluster.sleep_ms(47_000).await;
            // A large lead of the collators only makes the validators wait for the correction.
            if (verifiers_per_validator, step_ms) == (1, -45_000) {
                cluster.sleep_ms(10_000).await;
                step_clocks(cluster, &nodes, -step_ms);
            }
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn partial_reboot_continues_a_chain_clock_that_differs_from_the_wall_clocks() {
    for step_ms in [2_000, -2_000, 600_000, -600_000] {
        run_scenario(10, ChainParameters::default(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            step_clocks(cluster, &cluster.chain.list_nodes(), step_ms);
            cluster.sleep_ms(3_000).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            cluster.start_fault(&verifiers[3..], Fault::Kill, 30_000);
            (cluster.inject_fault(&verifiers[1..3], Fault::PowerLoss, 10_000)).await;
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        });
    }
}

/// seeds-2: the rebooted validators saved a lead over their wall clocks before those were corrected.
#[test]
fn lead_over_a_corrected_wall_clock_does_not_survive_a_reboot() {
    for step_ms in [-814, 814] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let verifiers = &cluster.chain.list_verifiers(SOURCE)[..3];
            step_clocks(cluster, verifiers, step_ms);
            cluster.sleep_ms(3_000).await;
            step_clocks(cluster, verifiers, -step_ms);
            cluster.inject_fault(verifiers, Fault::PowerLoss, 300).await;
            settle_payment(cluster, RESUME_TIMEOUT_MS).await;
            for &id in verifiers {
                let chain_clock_ms = cluster.get_runtime(id).unwrap().now_ms();
                let error_ms = chain_clock_ms.abs_diff(cluster.runtime.now_ms());
                assert!(error_ms < 50, "the chain clock is off by {error_ms} ms");
            }
        });
    }
}

#[test]
fn sides_of_a_partition_do_not_follow_their_wall_clocks_apart() {
    run_scenario(11, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let (early_nodes, late_nodes) = verifiers.split_at(2);
        step_clocks(cluster, early_nodes, -2_000);
        step_clocks(cluster, late_nodes, 2_000);
        cluster.fabric.partition(early_nodes);
        cluster.sleep_ms(60_000).await;
        let [early_ms, late_ms] =
            [0, 2].map(|index| cluster.get_runtime(verifiers[index]).unwrap().now_ms());
        assert!(early_ms.abs_diff(late_ms) < 30, "{early_ms} and {late_ms}");
        cluster.fabric.heal();
        cluster.wait_for_blocks(2, RESUME_TIMEOUT_MS).await;
    });
}

#[test]
fn rebooted_validators_remember_the_lead_of_collators_that_stop_answering() {
    run_scenario(12, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let validators = cluster.chain.list_verifiers(SOURCE);
        let mut collators = cluster.chain.list_nodes();
        collators.retain(|id| !validators.contains(id));
        cluster.start_fault(&validators, Fault::PowerLoss, 30_000);
        cluster.sleep_ms(1_000).await;
        step_clocks(cluster, &validators, -25_000);
        cluster.sleep_ms(33_000).await;
        cluster.inject_fault(&collators, Fault::Pause, 6_000).await;
        step_clocks(cluster, &validators, 25_000);
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
    });
}

/// Stops `nodes` for 46 s, and restarts them with wall clocks that are `lag_ms` behind.
pub(crate) async fn reboot_with_lag(cluster: &Cluster, nodes: &[NodeId], lag_ms: i64) {
    cluster.start_fault(nodes, Fault::PowerLoss, 46_000);
    cluster.sleep_ms(1_000).await;
    nodes.iter().for_each(|id| cluster.step_clock(*id, -lag_ms));
    cluster.sleep_ms(45_000).await;
}

/// Leaves `SOURCE` one collator, and reboots every other node with clocks that are `lag_ms` behind
/// for 5 s. Returns once the shard has resumed, over 10 s after the reboot.
pub(crate) async fn reboot_all_but_the_only_collator(cluster: &Cluster, lag_ms: i64) {
    cluster.wait_for_blocks(4, 10_000).await;
    let signed = cluster.sign_config_change(|config| {
        config.epoch += 1;
        config.shards[SOURCE.index()].collators.truncate(1);
    });
    assert!(cluster.commit_config_change(&signed, 5_000).await);
    cluster.wait_for_activation(10_000).await;
    cluster.wait_for_blocks(4, 10_000).await;
    let mut nodes = cluster.chain.list_nodes();
    nodes.retain(|id| *id != cluster.get_owner(SOURCE));
    reboot_with_lag(cluster, &nodes, lag_ms).await;
    cluster.sleep_ms(5_000).await;
    step_clocks(cluster, &nodes, lag_ms);
    cluster.sleep_ms(5_000).await;
    assert!(
        shard_resumes_within(cluster, 10_000).await,
        "a shard makes no block after a reboot with a lag of {lag_ms} ms"
    );
}

#[test]
fn shard_resumes_after_all_but_its_collator_reboot_with_slow_clocks() {
    for lag_ms in [0, 45_000] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            reboot_all_but_the_only_collator(cluster, lag_ms).await;
            // Its payments wait for as long as the step, which is the known issue core-3, but at most 5 s longer.
            cluster
                .sleep_ms(lag_ms.unsigned_abs().saturating_sub(10_000))
                .await;
            let recipient = cluster.chain.get_address(DESTINATION, 0);
            let payment = cluster.submit_payment(SOURCE, &[recipient], 1);
            wait_for_answer(cluster, payment, PaymentStatus::Settled, RESUME_TIMEOUT_MS).await;
        });
    }
}

#[test]
fn owner_that_kept_running_executes_no_expired_payment_after_a_reboot_with_slow_clocks() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let recipient = Recipient {
            address: cluster.chain.get_address(SOURCE, 1),
            amount: 1,
        };
        // It expires after 20 s.
        let content = cluster.create_content(key, Action::Transfers(vec![recipient]));
        let mut nodes = cluster.chain.list_nodes();
        nodes.retain(|id| *id != cluster.get_owner(SOURCE));
        reboot_with_lag(cluster, &nodes, 43_000).await;
        assert!(shard_resumes_within(cluster, 10_000).await);
        cluster.sleep_ms(3_000).await;
        let payment = cluster.submit_content(&content, key);
        wait_for_answer(cluster, payment, PaymentStatus::Expired, 60_000).await;
        // Payments resume once chain time has made up for the step.
        cluster.sleep_ms(25_000).await;
    });
}

/// Submits a payment that has expired while the chain was stopped for 46 s. Of the collators of
/// `SOURCE`, only the standby is left. It runs from `standby_start_ms` after the stop.
fn submit_expired_payment_to_the_standby(standby_start_ms: u64) {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let recipient = Recipient {
            address: cluster.chain.get_address(SOURCE, 1),
            amount: 1,
        };
        // It expires after 20 s.
        let content = cluster.create_content(key, Action::Transfers(vec![recipient]));
        let collators = cluster.chain.list_collators(SOURCE);
        cluster.kill_node(collators[0]);
        if standby_start_ms > 0 {
            cluster.start_fault(&collators[1..], Fault::PowerLoss, standby_start_ms);
        }
        reboot_with_lag(cluster, &cluster.chain.list_verifiers(SOURCE), 43_000).await;
        assert!(shard_resumes_within(cluster, 15_000).await);
        let payment = cluster.submit_content(&content, key);
        wait_for_answer(cluster, payment, PaymentStatus::Expired, 60_000).await;
        // Payments resume once chain time has made up for the step.
        cluster.sleep_ms(25_000).await;
    });
}

#[test]
fn standby_that_kept_running_executes_no_expired_payment_after_a_reboot_with_slow_clocks() {
    submit_expired_payment_to_the_standby(0);
}

#[test]
fn collator_that_waited_for_validators_with_slow_clocks_executes_no_expired_payment() {
    submit_expired_payment_to_the_standby(5_000);
}

#[test]
fn payments_resume_with_the_blocks_after_a_reboot_of_a_chain_that_was_ahead_of_the_wall_clocks() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(4, 10_000).await;
        let nodes = cluster.chain.list_nodes();
        step_clocks(cluster, &nodes, -30_000);
        cluster.inject_fault(&nodes, Fault::PowerLoss, 1_000).await;
        // The validators wait until their wall clocks reach the last block's time.
        assert!(shard_resumes_within(cluster, 35_000).await);
        let recipient = cluster.chain.get_address(DESTINATION, 0);
        let payment = cluster.submit_payment(SOURCE, &[recipient], 1);
        wait_for_answer(cluster, payment, PaymentStatus::Settled, RESUME_TIMEOUT_MS).await;
    });
}

/// Lets a time daemon synchronize every clock, and waits until that is in the logs.
async fn start_time_daemons(cluster: &Cluster) {
    cluster.wait_for_blocks(4, 10_000).await;
    (cluster.chain.list_nodes().iter()).for_each(|id| cluster.synchronize_clock(*id));
    cluster.wait_for_blocks(4, 10_000).await;
}

#[test]
fn expired_payment_stays_void_after_reboots_before_the_clocks_are_synchronized() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        start_time_daemons(cluster).await;
        let nodes = cluster.chain.list_nodes();
        // Each node runs once with an unsynchronized clock, and must still remember its daemon.
        for id in &nodes {
            cluster.start_fault(&[*id], Fault::PowerLoss, 500);
            cluster.sleep_ms(6_000).await;
        }
        let key = &cluster.chain.accounts[SOURCE.index()][0];
        let recipient = Recipient {
            address: cluster.chain.get_address(SOURCE, 1),
            amount: 1,
        };
        // It expires after 20 s.
        let content = cluster.create_content(key, Action::Transfers(vec![recipient]));
        reboot_with_lag(cluster, &nodes, 40_000).await;
        let payment = cluster.submit_content(&content, key);
        cluster.sleep_ms(10_000).await;
        assert_eq!(cluster.clients.get_answer(payment), None);

        nodes.iter().for_each(|id| cluster.synchronize_clock(*id));
        assert!(shard_resumes_within(cluster, RESUME_TIMEOUT_MS).await);
        wait_for_answer(cluster, payment, PaymentStatus::Expired, 10_000).await;
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
    });
}

#[test]
fn one_confirmation_starts_hosts_whose_time_daemons_were_removed() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        start_time_daemons(cluster).await;
        let nodes = cluster.chain.list_nodes();
        reboot_with_lag(cluster, &nodes, 0).await;
        assert!(!shard_resumes_within(cluster, 10_000).await);
        for id in &nodes {
            (rubicon_store::Confirmation::Clock.write_file(&cluster.get_disk(*id))).unwrap();
        }
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
        cluster.wait_for_blocks(4, 10_000).await;
        reboot_with_lag(cluster, &nodes, 0).await;
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
    });
}

#[test]
fn restart_without_a_reboot_needs_no_synchronized_clock() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        start_time_daemons(cluster).await;
        let nodes = cluster.chain.list_nodes();
        for id in &nodes {
            cluster.start_fault(&[*id], Fault::PowerLoss, 500);
            cluster.sleep_ms(6_000).await;
        }
        cluster.start_fault(&nodes, Fault::Kill, 3_000);
        cluster.sleep_ms(3_000).await;
        settle_payment(cluster, RESUME_TIMEOUT_MS).await;
    });
}
