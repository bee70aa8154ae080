//! Catching up through a link with a low rate or a long round trip.

use rubicon_simulation::{ChainParameters, Cluster, MemberChange, Traffic, run_scenario};
use rubicon_types::{Address, Hash, NodeId};

use crate::indexed_batches::refuse_indexed_batches;
use crate::{
    DESTINATION, SOURCE,
    slow_restarts::{measure_resumption, set_round_trip},
    sync::execute_largest_payments,
    warm_up,
};

/// Starts `id` behind a link of `bytes_per_s`, and waits until it has caught up with [`DESTINATION`].
async fn catch_up_within(cluster: &Cluster, id: NodeId, bytes_per_s: u64, timeout_ms: u64) {
    cluster.fabric.set_downlink_rate(id, Some(bytes_per_s));
    cluster.start_node(id);
    let is_synced = || {
        (cluster.get_replica(id, DESTINATION))
            .is_some_and(|replica| replica.watch_status().borrow().is_synced)
    };
    (cluster.wait_until("the shard is synced", timeout_ms, is_synced)).await;
    cluster.fabric.set_downlink_rate(id, None);
}

/// About 300 kB/s.
pub(crate) fn create_heavy_traffic() -> Traffic {
    let create_address =
        |index: u64| rubicon_ledger::find_public_key(Address(Hash::of(&index.to_le_bytes()).0));
    Traffic {
        payments_per_s: 50,
        max_transfer_count: 100,
        hot_accounts: (0..20_000).map(create_address).collect(),
        hot_percent: 100,
        ..Traffic::default()
    }
}

#[test]
fn catch_up_takes_about_as_long_as_the_link_needs_for_the_missed_blocks() {
    const DOWN_S: u64 = 30;
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, create_heavy_traffic()).await;
        let id = cluster.chain.list_verifiers(DESTINATION)[0];
        let first_bytes = cluster.fabric.get_received_bytes(id);
        cluster.sleep_ms(3_000).await;
        let steady_bytes_per_s = (cluster.fabric.get_received_bytes(id) - first_bytes) / 3;
        cluster.kill_node(id);
        cluster.sleep_ms(DOWN_S * 1_000).await;

        // Beside the steady traffic, the link carries the missed blocks in a quarter of the time.
        let transfer_ms = DOWN_S * 1_000 / 4;
        catch_up_within(cluster, id, 5 * steady_bytes_per_s, 2 * transfer_ms + 5_000).await;
    });
}

#[test]
fn slow_link_carries_the_missed_blocks_less_than_twice() {
    for bytes_per_s in [250_000, 500_000] {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            cluster.wait_for_blocks(1, 10_000).await;
            refuse_indexed_batches(cluster);
            warm_up(cluster, create_heavy_traffic()).await;
            let verifiers = cluster.chain.list_verifiers(DESTINATION);
            let get_bytes = |index: usize| cluster.fabric.get_received_bytes(verifiers[index]);
            let first_bytes = [0, 1].map(get_bytes);
            cluster.kill_node(verifiers[0]);
            cluster.sleep_ms(15_000).await;
            // The newest header then says nothing about the size of the missed blocks.
            cluster.stop_traffic();
            cluster.wait_for_blocks(4, 10_000).await;
            let missed_bytes = get_bytes(1) - first_bytes[1];
            catch_up_within(cluster, verifiers[0], bytes_per_s, 90_000).await;
            let received_bytes = get_bytes(0) - first_bytes[0];
            assert!(
                received_bytes < 2 * missed_bytes,
                "at {bytes_per_s} B/s, {received_bytes} bytes arrived for {missed_bytes} missed ones"
            );
        });
    }
}

#[test]
fn snapshot_is_downloaded_although_a_chunk_takes_over_five_seconds() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(1, 10_000).await;
        let id = cluster.chain.list_verifiers(DESTINATION)[0];
        cluster.kill_node(id);
        execute_largest_payments(cluster, 400).await;
        cluster.wait_for_blocks(80, 60_000).await;

        catch_up_within(cluster, id, 330_000, 90_000).await;
        assert!(cluster.get_event_count("installed a snapshot") > 0);
    });
}

#[test]
fn needed_verifier_of_many_shards_catches_up_within_five_seconds() {
    let measure_delay_ms = |shard_count| {
        let parameters = ChainParameters {
            shard_count,
            accounts_per_shard: 2,
            ..ChainParameters::default()
        };
        let mut delay_ms = 0;
        run_scenario(1, parameters, async |cluster| {
            warm_up(cluster, Traffic::default()).await;
            let verifiers = cluster.chain.list_verifiers(SOURCE);
            cluster.kill_node(verifiers[0]);
            cluster.wait_for_blocks(55, 60_000).await;
            set_round_trip(cluster, 160);
            cluster.kill_node(verifiers[1]);
            cluster.sleep_ms(1_000).await;
            cluster.start_node(verifiers[0]);
            delay_ms = measure_resumption(cluster).await;
            set_round_trip(cluster, 2);
        });
        delay_ms
    };
    assert!(measure_delay_ms(2) <= 5_000);
    let delay_ms = measure_delay_ms(64);
    assert!(
        delay_ms <= 5_000,
        "a verifier of 64 shards that is 55 blocks behind stalls them for {delay_ms} ms"
    );
}

/// Restarts a verifier that is 55 blocks behind at a round trip of 450 ms. Its shards must be synced
/// within `round_trip_count` of its master chain.
async fn catch_up_at_a_distance(cluster: &Cluster, traffic: Traffic, round_trip_count: u64) {
    warm_up(cluster, traffic).await;
    let id = cluster.chain.list_verifiers(SOURCE)[0];
    cluster.kill_node(id);
    cluster.wait_for_blocks(55, 60_000).await;
    cluster.stop_traffic();
    set_round_trip(cluster, 450);
    cluster.start_node(id);
    let node = || cluster.get_node(id);
    let is_master_synced = || node().is_some_and(|node| node.master.is_synced());
    (cluster.wait_until("the master chain is synced", 10_000, is_master_synced)).await;
    let are_synced = || {
        (node().unwrap().replicas.handles().iter())
            .all(|replica| replica.watch_status().borrow().is_synced)
    };
    (cluster.wait_until("the shards are synced", round_trip_count * 450, are_synced)).await;
    assert_eq!(cluster.get_event_count("installed a snapshot"), 0);
    set_round_trip(cluster, 2);
}

#[test]
fn distant_verifier_downloads_55_busy_blocks_within_six_round_trips() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        catch_up_at_a_distance(cluster, create_heavy_traffic(), 6).await;
    });
}

#[test]
fn distant_verifier_that_gains_a_shard_keeps_up_with_its_payments() {
    let parameters = ChainParameters {
        validator_count: 5,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        set_round_trip(cluster, 480);
        cluster.wait_for_blocks(5, 30_000).await;
        crate::epochs::prepare_epoch(cluster, &[MemberChange::RotateCommittees]).await;
        cluster.wait_for_activation(15_000).await;
        set_round_trip(cluster, 2);
    });
}

pub(crate) fn set_owner_link_rate(cluster: &Cluster, bytes_per_s: Option<u64>) {
    for id in cluster.chain.list_collators(SOURCE) {
        cluster.fabric.set_uplink_rate(id, bytes_per_s);
    }
}

/// The payments in the final blocks of [`SOURCE`].
pub(crate) fn count_payments(cluster: &Cluster) -> u32 {
    let blocks = cluster.history.list_blocks(SOURCE);
    (blocks.iter().map(|entry| entry.block.header.external_count)).sum()
}

/// The smallest window then has 27 payments.
pub(crate) fn create_small_window_parameters() -> ChainParameters {
    let mut parameters = ChainParameters::default();
    parameters.limits.max_block_work = 1_000_000;
    parameters.limits.max_external_work = 500_000;
    parameters
}

/// Offers far more than the collators' links carry. After `delay_ms`, the rate of payments over
/// `duration_ms` must be at least half of the normal one.
fn overload_links(seed: u64, parameters: ChainParameters, delay_ms: u64, duration_ms: u64) {
    run_scenario(seed, parameters, async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        let measure_payments = async |payments_per_s, delay_ms, duration_ms| {
            cluster.set_traffic(Traffic {
                payments_per_s,
                ..Traffic::default()
            });
            cluster.sleep_ms(delay_ms).await;
            let first_count = count_payments(cluster);
            cluster.sleep_ms(duration_ms).await;
            u64::from(count_payments(cluster) - first_count) * 15_000 / duration_ms
        };
        set_owner_link_rate(cluster, Some(100_000));
        let normal_count = measure_payments(60, 10_000, 15_000).await;
        assert!(normal_count > 350, "{normal_count}");
        let count = measure_payments(1_500, delay_ms, duration_ms).await;
        assert!(
            2 * count >= normal_count,
            "an overload of the owners' links lowers the throughput from {normal_count} to {count}"
        );
        set_owner_link_rate(cluster, None);
        cluster.stop_traffic();
    });
}

#[test]
fn throughput_returns_under_a_load_above_the_rate_of_the_owners_links() {
    (1..=2).for_each(|seed| overload_links(seed, create_small_window_parameters(), 40_000, 30_000));
}

#[test]
fn load_above_the_rate_of_the_owners_links_keeps_the_throughput() {
    (1..=5).for_each(|seed| overload_links(seed, ChainParameters::default(), 10_000, 15_000));
}

#[test]
fn overloaded_links_of_the_owners_carry_payments_again_within_ten_seconds() {
    (1..=5).for_each(|seed| overload_links(seed, create_small_window_parameters(), 10_000, 15_000));
}

#[test]
fn long_load_above_the_rate_of_the_owners_links_never_stops_the_payments() {
    std::thread::scope(|scope| {
        for seed in 1..=5 {
            scope.spawn(move || overload_links_for_150_seconds(seed));
        }
    });
}

fn overload_links_for_150_seconds(seed: u64) {
    run_scenario(seed, create_small_window_parameters(), async |cluster| {
        cluster.wait_for_blocks(2, 10_000).await;
        set_owner_link_rate(cluster, Some(100_000));
        for (payments_per_s, duration_ms) in [(60, 25_000), (1_500, 30_000)] {
            cluster.set_traffic(Traffic {
                payments_per_s,
                ..Traffic::default()
            });
            cluster.sleep_ms(duration_ms).await;
        }
        // The link carries about 750 payments in 5 s.
        for elapsed_s in (35..=150).step_by(5) {
            let first_count = count_payments(cluster);
            cluster.sleep_ms(5_000).await;
            let count = count_payments(cluster) - first_count;
            assert!(
                count >= 25,
                "a long overload of the owners' links stops the payments again: {count} in the 5 s until {elapsed_s} s"
            );
        }
        set_owner_link_rate(cluster, None);
        cluster.stop_traffic();
    });
}

#[test]
fn window_of_distant_verifiers_recovers_soon_after_a_few_late_blocks() {
    (1..=4).for_each(limit_links_of_distant_verifiers);
}

fn limit_links_of_distant_verifiers(seed: u64) {
    const PAYMENTS_PER_S: u64 = 200;
    let mut parameters = crate::early_master_ref::create_parameters();
    parameters.limits.max_block_work = 100_000;
    parameters.limits.max_external_work = 50_000;
    parameters.limits.reserved_range_work = 25_000;
    run_scenario(seed, parameters, async |cluster| {
        let traffic = Traffic {
            payments_per_s: PAYMENTS_PER_S,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
        cluster.wait_for_blocks(20, 20_000).await;
        let (start_ms, first_count) = (cluster.get_elapsed_ms(), count_payments(cluster));
        let set_link_rates = |bytes_per_s| {
            for id in cluster.chain.list_verifiers(SOURCE) {
                cluster.fabric.set_downlink_rate(id, bytes_per_s);
            }
        };
        set_link_rates(Some(30_000));
        cluster.sleep_ms(5_000).await;
        set_link_rates(None);
        // One shard gets half of the payments. Those of the last tick may be missing.
        let has_caught_up = || {
            let offered_count = (cluster.get_elapsed_ms() - start_ms) * PAYMENTS_PER_S / 2_000;
            u64::from(count_payments(cluster) - first_count) + PAYMENTS_PER_S / 4 >= offered_count
        };
        (cluster.wait_until("the backlog is executed", 8_000, has_caught_up)).await;
    });
}

#[test]
fn needed_verifier_catches_up_over_a_slow_link() {
    std::thread::scope(|scope| {
        for seed in 1..=4 {
            scope.spawn(move || restart_needed_verifier_behind_a_slow_link(seed));
        }
    });
}

fn restart_needed_verifier_behind_a_slow_link(seed: u64) {
    const DOWN_MS: u64 = 27_000;
    run_scenario(seed, ChainParameters::default(), async |cluster| {
        cluster.wait_for_blocks(1, 10_000).await;
        crate::indexed_batches::refuse_indexed_batches(cluster);
        warm_up(cluster, create_heavy_traffic()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        let first_bytes = cluster.fabric.get_received_bytes(verifiers[0]);
        cluster.sleep_ms(3_000).await;
        // Three times the steady traffic, so the missed blocks need half of `DOWN_MS` beside it.
        let bytes_per_s = cluster.fabric.get_received_bytes(verifiers[0]) - first_bytes;
        cluster.kill_node(verifiers[0]);
        cluster.sleep_ms(DOWN_MS).await;
        cluster.kill_node(verifiers[1]);
        (cluster.fabric).set_downlink_rate(verifiers[0], Some(bytes_per_s));
        cluster.start_node(verifiers[0]);
        let timeout_ms = DOWN_MS + 5_000;
        assert!(
            crate::known_issues::shard_resumes_within(cluster, timeout_ms).await,
            "behind a slow link, a needed verifier stalls its shard for over {timeout_ms} ms"
        );
        // The shard is offered 1,000 payments in this time.
        let first_count = count_payments(cluster);
        cluster.sleep_ms(40_000).await;
        let count = count_payments(cluster) - first_count;
        assert!(
            count >= 250,
            "the backlog stalls the shard again: {count} payments in 40 s"
        );
        cluster.fabric.set_downlink_rate(verifiers[0], None);
    });
}
