//! Tasks inside each simulated process that report what it has made final.

use std::fmt::Write;

use rubicon_ledger::PaymentsApplication;
use rubicon_node::Node;
use rubicon_replica::{ReadError, ShardHandle};
use rubicon_runtime::Runtime;

use crate::Cluster;

pub(crate) fn start_monitors(
    cluster: &Cluster,
    runtime: &Runtime,
    node: &Node<PaymentsApplication>,
) {
    runtime.spawn(
        "master_monitor",
        monitor_master(cluster.clone(), node.clone()),
    );
    runtime.spawn(
        "replica_monitor",
        monitor_replicas(cluster.clone(), runtime.clone(), node.clone()),
    );
}

async fn monitor_master(cluster: Cluster, node: Node<PaymentsApplication>) {
    let (mut states, mut epoch) = (node.master.watch_state(), 0);
    loop {
        if std::mem::replace(&mut epoch, node.master.epoch().number()) != epoch {
            (cluster
                .clients
                .verifier
                .finality()
                .add_epoch_starts(&node.master.finality().list_epoch_starts()))
            .expect("all nodes have the same epochs");
        }
        let state = states.borrow_and_update().clone();
        cluster.chain.update_membership(&state.get_membership());
        // The state after an epoch's last block has the next validators.
        if let Some(head) = node.master.get_block(state.height)
            && head.block.epoch == state.config.epoch
        {
            (cluster.stored_blocks).check_final_block(&head.block, state.config.validators.len());
        }
        cluster.history.record_master_state(state);
        if states.changed().await.is_err() {
            return;
        }
    }
}

/// Monitors the replicas that the node has, and starts again whenever it gains or loses one.
async fn monitor_replicas(cluster: Cluster, runtime: Runtime, node: Node<PaymentsApplication>) {
    let mut replicas = node.replicas.watch_handles();
    let is_collator = cluster
        .chain
        .get_validator(node.network.local_id())
        .is_none();
    loop {
        let (runtime, scope) = runtime.create_scope();
        for replica in replicas.borrow_and_update().iter() {
            runtime.spawn(
                "block_monitor",
                monitor_blocks(cluster.clone(), replica.clone()),
            );
            if is_collator {
                runtime.spawn(
                    "export_monitor",
                    monitor_export(cluster.clone(), replica.clone()),
                );
            }
        }
        if replicas.changed().await.is_err() {
            return;
        }
        scope.cancel_tasks();
    }
}

/// Records the replica's newest block, and any earlier one that no replica has reported.
async fn monitor_blocks(cluster: Cluster, replica: ShardHandle<PaymentsApplication>) {
    let (mut status, mut height) = (replica.watch_status(), 0);
    while let Some(final_height) = status
        .wait_for(|status| status.final_height > height)
        .await
        .ok()
        .map(|status| status.final_height)
    {
        height = final_height;
        for height in cluster
            .history
            .list_missing_heights(replica.shard(), height - 1)
            .into_iter()
            .chain([height])
        {
            if let Ok(block) = replica.read_final_block(height).await {
                cluster.history.record_block(block);
            }
        }
    }
}

/// Records the traces that a collator exports.
async fn monitor_export(cluster: Cluster, replica: ShardHandle<PaymentsApplication>) {
    let mut status = replica.watch_status();
    while let Some(height) = status
        .wait_for(|status| status.is_synced)
        .await
        .ok()
        .map(|status| status.final_height + 1)
    {
        match replica.trace_block(height).await {
            Ok((block, trace)) => cluster.history.record_trace(&block, &trace),
            Err(error @ ReadError::Inconsistent(_)) => panic!(
                "export of shard {} at height {height}: {error}",
                replica.shard()
            ),
            Err(error) => cluster
                .events
                .count_event(format!("export failed: {error}")),
        }
    }
}

/// Formats the master state and every node's status, for a failure message.
pub(crate) fn describe_cluster(cluster: &Cluster) -> String {
    let state = cluster.get_master_state();
    let mut text = format!(
        "master height {}, time {}, epoch {}\n",
        state.height, state.time_ms, state.config.epoch
    );
    for entry in &state.shards {
        let header = &entry.header;
        let (shard, height, master_ref) = (header.shard, header.height, header.master_ref);
        let _ = writeln!(
            text,
            "shard {shard}: height {height}, master_ref {master_ref}, owner {}, term {}, {:?}",
            entry.owner, entry.term, header.progress
        );
    }
    for (id, entry, _) in cluster.chain.get_current_topology().iter_all() {
        let Some(node) = cluster.get_node(id) else {
            let _ = writeln!(text, "{id} {}: not running", entry.name);
            continue;
        };
        let (height, is_synced, leader) = (
            node.master.get_state().height,
            node.master.is_synced(),
            node.master.get_leader(),
        );
        let _ = writeln!(
            text,
            "{id} {}: master height {height}, is_synced {is_synced}, leader {leader:?}, epoch {}, {:?}",
            entry.name,
            node.master.epoch().number(),
            node.check_readiness()
        );
        for replica in node.replicas.handles() {
            let status = replica.watch_status().borrow().clone();
            let _ = writeln!(
                text,
                "    shard {}: {status:?} {:?}",
                replica.shard(),
                replica.get_missing_slice()
            );
        }
    }
    text + &cluster.clients.describe_unanswered()
}
