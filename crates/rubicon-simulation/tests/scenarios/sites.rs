//! Chains whose processes are in several sites.

use std::sync::Arc;

use parking_lot::Mutex;
use rubicon_consensus::list_first_leaders;
use rubicon_master::Finality;
use rubicon_network::Channel;
use rubicon_network::simulated::DeliveryKind;
use rubicon_runtime::SimulatedCpu;
use rubicon_simulation::{ChainParameters, Cluster, Fault, FinalityTimes, Traffic, run_scenario};
use rubicon_types::NodeId;

use crate::{SOURCE, assert_event, create_hot_traffic, create_tiny_parameters, warm_up};

fn create_world_parameters(validator_count: u16) -> ChainParameters {
    ChainParameters {
        validator_count,
        committee_size: validator_count,
        site_round_trips_ms: ChainParameters::create_world_sites(),
        ..create_tiny_parameters()
    }
}

/// Each site owns a shard, and a block is final about a tick after its own, as on loaded machines.
pub(crate) fn create_loaded_world_parameters(validator_count: u16) -> ChainParameters {
    ChainParameters {
        shard_count: 5,
        limits: Default::default(),
        cpu: SimulatedCpu {
            core_count: 1,
            work_per_ms: 15,
            nominal_work_per_ms: 15,
        },
        ..create_world_parameters(validator_count)
    }
}

/// The first view of the longest sequence of leaders in `site`. The exclusions are in force by then.
fn find_longest_leader_run(cluster: &Cluster, site: usize) -> u64 {
    let (chain, min_view) = (&cluster.chain, 16);
    let leaders = list_first_leaders(chain.chain_id, chain.parameters.validator_count.into());
    let is_in_site = |view: &usize| {
        let node = (chain.topology).find_consensus_node(leaders[(view - 1) % leaders.len()]);
        chain.get_site(node.unwrap()) == site
    };
    let views = (min_view..min_view + leaders.len()).rev();
    let first_view = views.max_by_key(|&view| (view..).take_while(is_in_site).count());
    first_view.unwrap() as u64
}

/// Pauses Oregon one view before its longest sequence of leaders, so that the failover of its shard
/// needs those views. No shard may then go 3 s without a final block.
pub(crate) fn assert_failover_within_three_seconds(seed: u64, parameters: ChainParameters) {
    run_scenario(seed, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let (site, mut times) = (1, FinalityTimes::default());
        let lost_nodes = cluster.chain.list_site_nodes(site);
        let first_view = find_longest_leader_run(cluster, site);
        let master = (cluster
            .get_node(cluster.chain.list_site_nodes(0)[0])
            .unwrap())
        .master;
        let wait_for_final_view = async |view| {
            let is_final = || {
                let head = master.get_block(master.get_state().height).unwrap();
                let finalization = Finality::decode(&head.proof).unwrap().finalization;
                finalization.subject.view() >= view
            };
            (cluster.wait_until("the view is final", 60_000, is_final)).await;
        };
        wait_for_final_view(first_view - 5).await;
        let pause_site = async {
            wait_for_final_view(first_view - 2).await;
            cluster.sleep_ms(100).await;
            (cluster.inject_fault(&lost_nodes, Fault::Pause, 7_000)).await;
        };
        futures::join!(
            pause_site,
            cluster.record_finality(&mut times, &lost_nodes, 8_000)
        );
        assert_event(cluster, "master view nullified");
        // A gap is recorded only once it has ended.
        let lost_entry = cluster.get_master_state().shards[site].clone();
        assert!(
            lost_entry.term > 0
                && lost_entry.header.chain_time_ms + 3_000 > cluster.runtime.now_ms()
        );
        let gap_ms = times.list_gaps(&(0..u64::MAX)).get_percentile_ms(100);
        assert!(
            gap_ms <= 3_000,
            "after the loss of a site, a shard has a finality gap of {gap_ms} ms (seed {seed})"
        );
    });
}

/// sites-1: a shuffled order gave Oregon five consecutive views of this genesis.
#[test]
fn failover_does_not_wait_for_consecutive_leaders_of_the_lost_site() {
    let mut parameters = create_loaded_world_parameters(30);
    // The value only selects the chain id.
    parameters.limits.max_scanned_messages = 752_126;
    for seed in 1..=2 {
        assert_failover_within_three_seconds(seed, parameters.clone());
    }
}

#[test]
fn every_shard_makes_blocks_while_a_site_is_cut_off() {
    run_scenario(1, create_world_parameters(10), async |cluster| {
        cluster.wait_for_blocks(2, 20_000).await;
        let check_progress = async {
            cluster.sleep_ms(2_000).await;
            let lost_node = cluster.get_node(cluster.chain.list_site_nodes(0)[0]);
            let get_lost_height = || lost_node.as_ref().unwrap().master.get_state().height;
            let lost_height = get_lost_height();
            cluster.wait_for_blocks(6, 20_000).await;
            assert_eq!(get_lost_height(), lost_height);
        };
        futures::join!(cluster.cut_off_site(0, 23_000), check_progress);
    });
}

#[test]
fn restarted_verifier_and_collators_fetch_from_their_own_site() {
    run_scenario(1, create_world_parameters(15), async |cluster| {
        warm_up(cluster, create_hot_traffic(cluster, &[SOURCE], 1)).await;
        let responses = Arc::new(Mutex::new(Vec::<(NodeId, NodeId, usize)>::new()));
        let recorded = responses.clone();
        cluster.set_filter(move |delivery| {
            if (delivery.kind, delivery.channel) == (DeliveryKind::Response, Channel::ShardData) {
                (recorded.lock()).push((
                    delivery.origin,
                    delivery.recipient,
                    delivery.payload.len(),
                ));
            }
            Some(delivery.payload)
        });
        let verifier = cluster.chain.list_verifiers(SOURCE)[3];
        cluster.inject_fault(&[verifier], Fault::Kill, 10_000).await;
        let is_ready = || {
            cluster
                .get_node(verifier)
                .is_some_and(|node| node.is_ready())
        };
        cluster
            .wait_until("the verifier is ready", 20_000, is_ready)
            .await;
        for node in [verifier, cluster.get_owner(SOURCE)] {
            let mut byte_counts = [0, 0];
            for (origin, _, byte_count) in responses
                .lock()
                .iter()
                .filter(|response| response.1 == node)
            {
                let is_remote = cluster.chain.get_site(*origin) != cluster.chain.get_site(node);
                byte_counts[usize::from(is_remote)] += byte_count;
            }
            let [local_count, remote_count] = byte_counts;
            assert!(
                local_count > 9 * remote_count,
                "node {node}: {byte_counts:?}"
            );
        }
    });
}

#[test]
fn verifiers_of_a_returning_site_do_not_wait_for_each_other() {
    let parameters = ChainParameters {
        shard_count: 1,
        ..create_world_parameters(30)
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, create_hot_traffic(cluster, &[SOURCE], 1)).await;
        cluster.cut_off_site(3, 10_000).await;
        let height = cluster.get_height(SOURCE);
        let is_caught_up = || {
            cluster.chain.list_site_nodes(3).into_iter().all(|node| {
                let status = cluster.get_replica(node, SOURCE).unwrap().watch_status();
                status.borrow().final_height >= height
            })
        };
        // Each of the five other verifiers of the site could hold a request for 400 ms.
        (cluster.wait_until("the site has caught up", 2_000, is_caught_up)).await;
    });
}

#[test]
fn site_whose_verifiers_all_lack_the_blocks_of_a_shard_fetches_them_from_another() {
    let parameters = ChainParameters {
        shard_count: 5,
        ..create_world_parameters(30)
    };
    run_scenario(1, parameters, async |cluster| {
        // The collator of this shard holds no copy of the source.
        let destination = cluster.chain.list_shards()[3];
        warm_up(
            cluster,
            create_hot_traffic(cluster, &[SOURCE, destination], 1),
        )
        .await;
        let collator = cluster.get_owner(destination);
        let (owner, site) = (cluster.get_owner(SOURCE), cluster.chain.get_site(collator));
        let nodes = cluster.chain.list_site_nodes(site);
        let verifiers = Vec::from_iter(
            nodes
                .iter()
                .copied()
                .filter(|node| cluster.chain.get_validator(*node).is_some()),
        );
        cluster.set_filter(move |delivery| {
            let is_lost = delivery.origin == owner && nodes.contains(&delivery.recipient);
            let is_block = matches!(delivery.channel, Channel::Batch | Channel::Proposal);
            (!(is_lost && is_block)).then_some(delivery.payload)
        });
        let (mut max_lag, end_ms) = (0, cluster.get_elapsed_ms() + 10_000);
        while cluster.get_elapsed_ms() < end_ms {
            cluster.sleep_ms(50).await;
            for node in &verifiers {
                let status = cluster.get_replica(*node, SOURCE).unwrap().watch_status();
                max_lag = max_lag.max(cluster.get_height(SOURCE) - status.borrow().final_height);
            }
        }
        assert!(max_lag <= 2, "a verifier lacked {max_lag} final blocks");
        assert_eq!(cluster.get_event_count("attempt aborted missing_slice"), 0);
    });
}
