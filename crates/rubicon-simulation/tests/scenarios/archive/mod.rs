//! Archivers on a simulated cluster, with an archive in a real directory.

mod copies;
mod distant_refill;
mod false_floor;
mod members;
mod needed_data;
mod objects;
mod repairs;
mod retention;

use rubicon_archive::History;
use rubicon_ledger::PaymentsApplication;
use rubicon_simulation::{
    ArchiveDirectory, ChainParameters, Cluster, assert_blocks_match, assert_states_restore,
};
use rubicon_types::{NodeId, Role};

use crate::{DESTINATION, create_hot_traffic, create_pruning_parameters, warm_up};

/// Small disk budgets, an indexer, and one archiver of every shard.
fn create_archived_parameters() -> ChainParameters {
    ChainParameters {
        history_roles: vec![
            Role::Indexer { shards: None },
            Role::Archiver { shards: None },
        ],
        ..create_pruning_parameters()
    }
}

/// The history of an indexer on another host than the archive.
fn start_remote_history(cluster: &Cluster) -> History<PaymentsApplication> {
    let chain = &cluster.chain;
    let (runtime, network) = cluster.start_process(NodeId(chain.list_nodes().len() as u16));
    History::new(
        PaymentsApplication,
        runtime,
        network,
        chain.genesis.clone(),
        chain.topology.clone(),
        None,
    )
}

async fn start_traffic(cluster: &Cluster) {
    warm_up(cluster, create_hot_traffic(cluster, &[DESTINATION], 1)).await;
}

fn get_first_segment(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.get_node(node).unwrap().store.first_segment()
}

/// Waits until every replica has pruned some more of its log.
async fn wait_for_pruning(cluster: &Cluster) {
    for node in cluster.chain.list_nodes() {
        let segment = get_first_segment(cluster, node);
        let budget_bytes = cluster.get_node(node).unwrap().store.budget_bytes();
        let timeout_ms = 60_000 * (budget_bytes / ChainParameters::SMALL_DISK_BUDGET_BYTES).max(1);
        cluster
            .wait_until("the log is pruned", timeout_ms, || {
                get_first_segment(cluster, node) > segment
            })
            .await;
    }
}
