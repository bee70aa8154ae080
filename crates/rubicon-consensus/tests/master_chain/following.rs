//! Followers, sync and pruning.

use std::{sync::Arc, time::Duration};

use rubicon_consensus::read_stored_blocks;
use rubicon_network::simulated::LinkConditions;
use rubicon_runtime::simulate;
use rubicon_store::Store;
use rubicon_types::{NodeId, TICK_MS};

use crate::cluster::Cluster;

#[test]
fn follower_misses_no_tick_when_its_provider_goes_silent() {
    // One of the four is the gateway's provider.
    for provider in 0..4 {
        simulate(1, |context| async move {
            let cluster = Cluster::start(context, 4).await;
            let gateway = cluster.get_gateway();
            (cluster.fabric).set_link_blocked(NodeId(provider), NodeId(gateway as u16), true);
            for _ in 0..10 {
                let tick_ms = (cluster.runtime.now_ms() / TICK_MS + 1) * TICK_MS;
                cluster.runtime.sleep_until_ms(tick_ms - 1).await;
                assert_eq!(
                    cluster.get_chain(gateway).get_state().height,
                    cluster.get_height()
                );
                cluster.sleep_ms(1).await;
            }
        });
    }
}

#[test]
fn follower_with_an_empty_or_old_disk_syncs_and_fetches_history() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        let [wiped, stale] = [0, 1].map(|index| cluster.get_collator(index));
        cluster.wipe_node(wiped);
        cluster.crash_node(stale);
        cluster.sleep_ms(10_000).await;
        for node in [wiped, stale] {
            let height = cluster.get_height();
            cluster.start_node(node).await;
            let chain = cluster.get_chain(node);
            assert!(!chain.is_synced());
            cluster
                .wait_until("sync", 1_000, || chain.is_synced())
                .await;
            assert!(chain.get_state().height >= height);
            assert!(chain.get_block(height - 3).is_none());
            cluster.check_history(node).await;
        }
        let chain = cluster.get_chain(wiped);
        cluster.fetch_block(wiped, cluster.get_height() + 2).await;
        for height in [0, u64::MAX] {
            assert!(
                chain
                    .fetch_block(height, Duration::from_secs(1))
                    .await
                    .is_none()
            );
        }
    });
}

#[test]
fn corrupted_data_from_one_validator_is_refused() {
    for seed in 0..8 {
        simulate(seed, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let (faulty, runtime) = (seed as usize % 4, cluster.runtime.clone());
            let gateway = cluster.get_gateway();
            cluster.crash_node(gateway);
            cluster.sleep_ms(6_000).await;
            cluster.observations.lock().filter = Some(Box::new(move |delivery| {
                let mut payload = delivery.payload.to_vec();
                if delivery.origin.index() == faulty
                    && delivery.recipient != delivery.origin
                    && !payload.is_empty()
                {
                    let bit = runtime.random_u64() as usize % (payload.len() * 8);
                    payload[bit / 8] ^= 1 << (bit % 8);
                }
                Some(payload.into())
            }));
            cluster.start_node(gateway).await;
            cluster.wait_for_headers(5_000).await;
            cluster.sleep_ms(5_000).await;
            cluster.check_history(gateway).await;
        });
    }
}

#[test]
fn pruning_deletes_old_blocks_but_keeps_those_that_a_shard_needs() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::new(context, 4);
        cluster.store_config.budget_bytes = 1 << 20;
        cluster.start_all().await;
        cluster.sleep_ms(20_000).await;
        // The stopped shard pins the blocks from its `retain_from_master_height` on.
        cluster.crash_node(cluster.get_collator(1));
        cluster.sleep_ms(400_000).await;
        assert!(
            cluster
                .get_process(0)
                .store
                .as_ref()
                .unwrap()
                .first_segment()
                > 10
        );

        cluster.crash_all();
        let disk = Arc::new(cluster.disks[0].clone());
        let (store, records) =
            Store::open_read_only(disk, cluster.genesis.compute_chain_id()).unwrap();
        let blocks = read_stored_blocks(&store, &records).await;
        assert!(!blocks.contains_key(&1));
        for node in 0..4 {
            cluster.start_node(node).await;
        }
        let state = cluster.get_chain(0).get_state();
        assert!(state.height - state.retain_from_master_height() > 600);
        assert!(
            (state.retain_from_master_height()..=state.height)
                .all(|height| blocks.contains_key(&height))
        );
        cluster.start_all().await;
        cluster.wait_for_progress(5_000).await;
    });
}

#[test]
fn validators_restore_history_so_that_wiping_each_in_turn_loses_none() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        for node in 0..4 {
            cluster.wipe_node(node);
            cluster.start_node(node).await;
            cluster.sleep_ms(6_000).await;
        }
        let gateway = cluster.get_gateway();
        cluster.crash_node(gateway);
        cluster.start_node(gateway).await;
        cluster.wait_for_progress(2_000).await;
        cluster.check_history(gateway).await;
    });
}

#[test]
fn validator_catches_up_on_blocks_that_together_exceed_a_message() {
    simulate(1, |context| async move {
        let mut cluster = Cluster::start(context, 4).await;
        let [lagging, stopped] = [1, 2].map(|offset| (cluster.get_leader() + offset) % 4);
        cluster.crash_node(lagging);
        // A block has 1.8 MB, like one with 86 headers of congested shards.
        cluster.observations.lock().listed_range_count = 15_000;
        let height = cluster.get_height() + 6;
        let has_advanced = || cluster.get_height() == height;
        cluster.wait_until("6 blocks", 6_000, has_advanced).await;
        // The chain cannot advance until the lagging validator has those blocks.
        cluster.crash_node(stopped);
        cluster.start_node(lagging).await;
        cluster.wait_for_progress(10_000).await;
    });
}

#[test]
fn processes_catch_up_when_responses_take_longer_than_the_retry_delay() {
    // 3 s of blocks are fetched one by one, and 8 s as a checkpoint.
    for outage_ms in [3_000, 8_000] {
        simulate(1, |context| async move {
            let mut cluster = Cluster::start(context, 4).await;
            let (lagging, gateway) = ((cluster.get_leader() + 1) % 4, cluster.get_gateway());
            cluster.crash_node(lagging);
            cluster.get_process(gateway).simulated.set_paused(true);
            cluster.sleep_ms(outage_ms).await;
            let conditions = LinkConditions {
                latency: Duration::from_millis(220),
                ..LinkConditions::default()
            };
            for node in [lagging, gateway].map(|node| NodeId(node as u16)) {
                for peer in (0..4).map(NodeId) {
                    cluster.fabric.set_link_conditions(node, peer, conditions);
                    cluster.fabric.set_link_conditions(peer, node, conditions);
                }
            }
            cluster.start_node(lagging).await;
            cluster.get_process(gateway).simulated.set_paused(false);
            cluster.wait_for_progress(10_000).await;
        });
    }
}
