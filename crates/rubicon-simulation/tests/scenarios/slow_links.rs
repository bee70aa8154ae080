//! Catching up through a link that limits what the returning replica receives.

use rubicon_simulation::{ChainParameters, Cluster, Traffic, run_scenario};
use rubicon_types::{Address, Hash, NodeId};

use crate::{DESTINATION, sync::execute_largest_payments, warm_up};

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

#[test]
fn catch_up_takes_about_as_long_as_the_link_needs_for_the_missed_blocks() {
    const DOWN_S: u64 = 30;
    run_scenario(1, ChainParameters::default(), async |cluster| {
        let create_address =
            |index: u64| rubicon_ledger::find_public_key(Address(Hash::of(&index.to_le_bytes()).0));
        let traffic = Traffic {
            payments_per_s: 50,
            max_transfer_count: 100,
            hot_accounts: (0..20_000).map(create_address).collect(),
            hot_percent: 100,
            ..Traffic::default()
        };
        warm_up(cluster, traffic).await;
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
