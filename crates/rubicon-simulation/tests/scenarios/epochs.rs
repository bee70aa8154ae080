//! Changes of the members and the protocol version on a running chain.

use std::{sync::Arc, time::Duration};

use rubicon_consensus::{append_epoch_starts, decode_vote};
use rubicon_master::VoteSubject;
use rubicon_network::{Channel, UNLISTED_NODE, simulated::LinkConditions};
use rubicon_simulation::{
    ChainParameters, Cluster, Fault,
    MemberChange::{
        self, AddValidator, RemoveValidator, ReplaceCollator, ReplaceValidator, RotateCollators,
        RotateCommittees,
    },
    Traffic, run_scenario,
};
use rubicon_store::Store;
use rubicon_types::{ApprovedEpochStart, EpochStart, NodeId, StartReason, TICK_MS};

use crate::{
    SOURCE, create_hot_traffic, create_pruning_parameters, create_tiny_parameters,
    sync::wait_until_ready, warm_up,
};

async fn start_traffic(cluster: &Cluster) {
    let traffic = Traffic {
        payments_per_s: 20,
        max_transfer_count: 1,
        hot_percent: 0,
        ..create_hot_traffic(cluster, &[], 0)
    };
    warm_up(cluster, traffic).await;
}

pub(crate) async fn prepare_epoch(cluster: &Cluster, changes: &[MemberChange]) {
    let signed = cluster.sign_member_changes(changes);
    assert!(cluster.commit_config_change(&signed, 5_000).await);
}

pub(crate) async fn change_epoch(cluster: &Cluster, changes: &[MemberChange]) {
    prepare_epoch(cluster, changes).await;
    cluster.wait_for_activation(10_000).await;
    cluster.wait_for_blocks(2, 5_000).await;
}

fn get_epoch_number(cluster: &Cluster) -> u32 {
    cluster.get_master_state().config.epoch
}

#[track_caller]
fn assert_no_interruption(cluster: &Cluster) {
    for shard in cluster.chain.list_shards() {
        for pair in cluster.history.list_blocks(shard).windows(2) {
            let (parent, header) = (&pair[0].block.header, &pair[1].block.header);
            assert_eq!(
                header.chain_time_ms - parent.chain_time_ms,
                TICK_MS,
                "{header:?}"
            );
        }
    }
    for event in ["payment refused", "master view nullified", "peer muted"] {
        assert_eq!(cluster.get_event_count(event), 0, "{event}");
    }
}

#[test]
fn replacing_every_member_misses_no_tick_and_refuses_no_payment() {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        let query_count = cluster.get_event_count("validators queried");
        change_epoch(cluster, &[ReplaceValidator(3)]).await;
        assert!((cluster.get_master_state().shards.iter()).all(|entry| entry.term == 0));
        for index in 0..3 {
            change_epoch(cluster, &[ReplaceValidator(index), ReplaceCollator(index)]).await;
        }
        let have_retired = || cluster.get_event_count("node retired") == 7;
        cluster
            .wait_until("the first members retire", 5_000, have_retired)
            .await;
        cluster.wait_for_blocks(3, 5_000).await;
        assert!((cluster.chain.list_nodes().iter()).all(|id| *id >= NodeId::FIRST_JOINED));
        assert_eq!(cluster.get_event_count("validators queried"), query_count);
        assert_no_interruption(cluster);
    });
}

#[test]
fn adding_removing_and_reassigning_members_misses_no_tick() {
    let parameters = ChainParameters {
        validator_count: 5,
        verifiers_per_validator: 2,
        ..create_tiny_parameters()
    };
    run_scenario(2, parameters, async |cluster| {
        start_traffic(cluster).await;
        for change in [
            RotateCommittees,
            AddValidator,
            RemoveValidator(0),
            RotateCollators,
        ] {
            change_epoch(cluster, &[change]).await;
        }
        assert_eq!(get_epoch_number(cluster), 5);
        assert_no_interruption(cluster);
    });
}

#[test]
fn epoch_waits_for_its_newcomer_but_not_for_the_validator_that_it_replaces() {
    run_scenario(3, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        cluster.kill_node(cluster.chain.list_verifiers(SOURCE)[0]);
        prepare_epoch(cluster, &[ReplaceValidator(0)]).await;
        cluster
            .inject_fault(&[NodeId::FIRST_JOINED], Fault::Kill, 8_000)
            .await;
        assert_eq!(get_epoch_number(cluster), 1);
        cluster.wait_for_activation(10_000).await;
    });
}

#[test]
fn notarized_last_block_is_proposed_again_by_later_leaders() {
    run_scenario(4, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        prepare_epoch(cluster, &[ReplaceValidator(0)]).await;
        let filter_cluster = cluster.clone();
        cluster.set_filter(move |delivery| {
            let is_lost = filter_cluster.history.has_proposed_end(1)
                && delivery.channel == Channel::Consensus
                && matches!(
                    decode_vote(&delivery.payload),
                    Some(VoteSubject::Finalize(_))
                );
            (!is_lost).then_some(delivery.payload)
        });
        let is_proposed = || cluster.history.has_proposed_end(1);
        cluster
            .wait_until("the last block is proposed", 10_000, is_proposed)
            .await;
        cluster.sleep_ms(100).await;
        let last_height = cluster.get_master_state().height + 1;
        cluster.kill_node(cluster.find_leader().unwrap());
        cluster.sleep_ms(5_000).await;
        assert_eq!(get_epoch_number(cluster), 1);
        cluster.clear_filter();
        cluster.wait_for_activation(5_000).await;
        assert_eq!(cluster.get_epoch(2).parent_height, last_height);
    });
}

#[test]
fn validators_commit_the_last_block_from_their_journals_if_only_its_start_arrives() {
    run_scenario(5, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        prepare_epoch(cluster, &[]).await;
        // From its first finalize vote on, the leader answers only requests for epoch starts.
        let (filter_cluster, mut leader) = (cluster.clone(), None);
        cluster.set_filter(move |delivery| {
            if filter_cluster.history.has_proposed_end(1)
                && delivery.channel == Channel::Consensus
                && matches!(
                    decode_vote(&delivery.payload),
                    Some(VoteSubject::Finalize(_))
                )
            {
                leader.get_or_insert(delivery.recipient);
            }
            let is_withheld = leader == Some(delivery.origin)
                && delivery.origin != delivery.recipient
                && delivery.channel != Channel::Epoch;
            (!is_withheld).then_some(delivery.payload)
        });
        cluster.wait_for_activation(10_000).await;
        cluster.wait_for_blocks(3, 10_000).await;
    });
}

#[test]
fn power_loss_of_every_node_at_each_step_of_the_boundary_loses_nothing() {
    run_scenario(6, create_pruning_parameters(), async |cluster| {
        start_traffic(cluster).await;
        for (epoch, delay_ms) in (1..).zip([0, 6, 12, 18, 30]) {
            prepare_epoch(cluster, &[ReplaceValidator(epoch as u16 % 4)]).await;
            while !cluster.history.has_proposed_end(epoch) {
                cluster.sleep_ms(1).await;
            }
            cluster.sleep_ms(delay_ms).await;
            cluster
                .inject_fault(&cluster.chain.list_nodes(), Fault::PowerLoss, 100)
                .await;
            cluster.wait_for_blocks(3, 10_000).await;
            cluster.wait_for_activation(10_000).await;
        }
    });
}

#[test]
fn stopped_and_wiped_validators_rejoin_several_epochs_later() {
    run_scenario(7, create_pruning_parameters(), async |cluster| {
        start_traffic(cluster).await;
        let stopped = cluster.chain.list_verifiers(SOURCE)[3];
        cluster.kill_node(stopped);
        change_epoch(cluster, &[ReplaceValidator(0), ReplaceCollator(0)]).await;
        change_epoch(cluster, &[ReplaceValidator(1)]).await;
        cluster.start_node(stopped);
        wait_until_ready(cluster, stopped, 10_000).await;
        cluster
            .inject_fault(&[NodeId::FIRST_JOINED], Fault::WipeDisk, 100)
            .await;
        wait_until_ready(cluster, NodeId::FIRST_JOINED, 10_000).await;
    });
}

/// Stops every node between two master blocks, logs the start that `edit_start` has changed, and starts them again.
pub(crate) async fn restart_in_next_epoch(
    cluster: &Cluster,
    edit_start: impl FnOnce(&mut EpochStart),
) {
    let (chain, nodes) = (&cluster.chain, cluster.chain.list_nodes());
    cluster.wait_for_blocks(1, 5_000).await;
    cluster.sleep_ms(TICK_MS / 2).await;
    nodes.iter().for_each(|node| cluster.kill_node(*node));
    let (previous, parent) = (cluster.get_epoch(1), cluster.get_master_state());
    let mut start = EpochStart {
        previous_id: previous.id,
        reason: StartReason::Migration,
        config: Arc::new(previous.config.create_successor()),
        parent_height: parent.height,
        parent_hash: parent.block_hash,
        dropped_blocks: Vec::new(),
        recovery: Default::default(),
        upgrade: None,
    };
    edit_start(&mut start);
    let validators = (0..).zip(chain.list_verifiers(SOURCE));
    let approve = |(index, node)| start.approve(index, &chain.get_signing_key(node));
    let approvals = validators.map(approve).collect();
    let starts = [ApprovedEpochStart::new(start, approvals)];
    for node in &nodes {
        let (runtime, disk) = (cluster.runtime.clone(), Arc::new(cluster.get_disk(*node)));
        let (store, _) = Store::open(runtime, disk, chain.chain_id, Default::default()).unwrap();
        append_epoch_starts(&store, &starts, 2);
        store.close().await.unwrap();
    }
    nodes.iter().for_each(|node| cluster.start_node(*node));
    cluster.wait_for_blocks(2, 10_000).await;
}

#[test]
fn collator_that_missed_the_replacement_of_every_validator_learns_them_from_another() {
    run_scenario(9, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        let stopped = cluster.get_owner(SOURCE);
        cluster.kill_node(stopped);
        for index in 0..4 {
            change_epoch(cluster, &[ReplaceValidator(index)]).await;
        }
        let have_retired = || cluster.get_event_count("node retired") == 4;
        cluster
            .wait_until("the first validators retire", 5_000, have_retired)
            .await;
        cluster.start_node(stopped);
        wait_until_ready(cluster, stopped, 10_000).await;
        assert_eq!(
            cluster.get_event_count("members refreshed by the operator"),
            0
        );
    });
}

#[test]
fn only_validator_fetches_the_last_blocks_from_the_one_that_it_replaces() {
    let parameters = ChainParameters {
        validator_count: 1,
        committee_size: 1,
        ..create_tiny_parameters()
    };
    run_scenario(10, parameters, async |cluster| {
        start_traffic(cluster).await;
        prepare_epoch(cluster, &[ReplaceValidator(0)]).await;
        while !cluster.history.has_proposed_end(1) {
            cluster.sleep_ms(1).await;
        }
        cluster
            .inject_fault(&[NodeId::FIRST_JOINED], Fault::PowerLoss, 1_000)
            .await;
        assert_eq!(get_epoch_number(cluster), 2);
        cluster.wait_for_blocks(3, 10_000).await;
    });
}

#[test]
fn archiver_that_missed_the_replacement_of_every_validator_learns_them_from_a_collator() {
    let parameters = ChainParameters {
        validator_count: 1,
        committee_size: 1,
        history_roles: vec![rubicon_types::Role::Archiver { shards: None }],
        ..create_tiny_parameters()
    };
    run_scenario(11, parameters, async |cluster| {
        let directory = rubicon_simulation::ArchiveDirectory::new();
        directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        cluster.kill_node(cluster.chain.topology.list_archivers()[0]);
        change_epoch(cluster, &[ReplaceValidator(0)]).await;
        let has_retired = || cluster.get_event_count("node retired") == 1;
        cluster
            .wait_until("the first validator retires", 5_000, has_retired)
            .await;
        let _archiver = directory.start_archiver(cluster, 0);
        directory.assert_complete(cluster).await;
        assert_eq!(
            cluster.get_event_count("members refreshed by the operator"),
            0
        );
    });
}

pub(crate) fn set_latency(cluster: &Cluster, latency_ms: u64) {
    cluster.fabric.set_conditions(LinkConditions {
        latency: Duration::from_millis(latency_ms),
        ..LinkConditions::default()
    });
}

#[test]
fn timeouts_adapt_to_a_sudden_round_trip_above_the_probe_timeout() {
    for seed in 11..=16 {
        run_scenario(seed, create_tiny_parameters(), async |cluster| {
            cluster.wait_for_blocks(4, 10_000).await;
            set_latency(cluster, 400);
            cluster.sleep_ms(6_000).await;
            let count_nullified = || cluster.get_event_count("master view nullified");
            let (expected_count, height) = (count_nullified(), cluster.get_master_state().height);
            cluster.sleep_ms(15_000).await;
            assert_eq!(count_nullified(), expected_count);
            assert!(cluster.get_master_state().height >= height + 10);
            set_latency(cluster, 1);
        });
    }
}

#[test]
fn new_epoch_keeps_the_timeouts_of_a_slow_network() {
    run_scenario(12, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        // The last round trip exceeds the timeout of a probe without slack.
        for latency_ms in [50, 210] {
            set_latency(cluster, latency_ms);
            cluster.sleep_ms(3_000).await;
        }
        prepare_epoch(cluster, &[]).await;
        cluster.wait_for_activation(20_000).await;
        assert_eq!(cluster.get_event_count("master view nullified"), 0);
        cluster.sleep_ms(5_000).await;
        assert_eq!(cluster.get_event_count("master view nullified"), 0);
        set_latency(cluster, 1);
    });
}

/// Stops the first collator of `SOURCE`, replaces every member but the second, and stops that too.
/// Returns the first.
pub(crate) async fn isolate_collator(cluster: &Cluster) -> NodeId {
    let collators = cluster.chain.list_collators(SOURCE);
    let other_index = (0..3).find(|index| !collators.contains(&NodeId(*index)));
    cluster.kill_node(collators[0]);
    change_epoch(cluster, &[ReplaceCollator(other_index.unwrap())]).await;
    for index in 0..4 {
        change_epoch(cluster, &[ReplaceValidator(index)]).await;
    }
    let have_retired = || cluster.get_event_count("node retired") == 5;
    (cluster.wait_until("the first members retire", 5_000, have_retired)).await;
    cluster.kill_node(collators[1]);
    collators[0]
}

#[test]
fn collator_that_knows_no_running_member_learns_them_from_one_that_dials_it() {
    run_scenario(13, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        cluster.start_node(isolate_collator(cluster).await);
        cluster.wait_for_blocks(2, 5_000).await;
        assert_eq!(
            cluster.get_event_count("members refreshed by the operator"),
            0
        );
    });
}

/// Starts an isolated collator while 2,000 strangers dial it from `host_count` addresses.
pub(crate) fn return_among_strangers(host_count: u16) {
    run_scenario(1, create_tiny_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let collator = isolate_collator(cluster).await;
        let (runtime, scope) = cluster.runtime.create_scope();
        for index in 100..2_100 {
            let [stranger, host] = [index, 100 + index % host_count]
                .map(|index| NodeId(NodeId::FIRST_JOINED.0 + index));
            cluster.fabric.set_host(stranger, host);
            let (network, clock) = (
                cluster.fabric.start_node(&runtime, stranger),
                runtime.clone(),
            );
            runtime.spawn("stranger", async move {
                clock
                    .sleep(Duration::from_micros(u64::from(index) * 500))
                    .await;
                loop {
                    network.send(collator, Channel::Epoch, Default::default());
                    clock.sleep(Duration::from_millis(100)).await;
                }
            });
        }
        cluster.sleep_ms(1_100).await;
        cluster.start_node(collator);
        let has_learned = || {
            cluster
                .get_node(collator)
                .is_some_and(|node| node.master.epoch().number() > 1)
        };
        assert!(
            crate::known_issues::poll_until(cluster, 5_000, has_learned).await,
            "strangers keep a returning collator from learning the members for 5 s"
        );
        scope.cancel_tasks();
    });
}

#[test]
fn strangers_of_a_few_hosts_leave_a_turn_to_an_unlisted_member() {
    return_among_strangers(3);
}

#[test]
fn collator_that_lost_its_known_epoch_trusts_no_unlisted_dialer() {
    run_scenario(13, create_tiny_parameters(), async |cluster| {
        start_traffic(cluster).await;
        change_epoch(cluster, &[]).await;
        let collator = isolate_collator(cluster).await;
        cluster.set_filter(move |delivery| {
            assert_ne!(
                (delivery.origin, delivery.recipient),
                (UNLISTED_NODE, collator)
            );
            Some(delivery.payload)
        });
        cluster
            .inject_fault(&[collator], Fault::WipeDisk, 100)
            .await;
        cluster.sleep_ms(5_000).await;
        assert_eq!(
            cluster.get_node(collator).unwrap().master.epoch().number(),
            1
        );
    });
}
