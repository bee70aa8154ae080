//! The liveness checks, which run once the last fault has ended.

use rubicon_client::proto::PaymentStatus;
use rubicon_types::{MAX_FORWARD_HOPS, NodeId, TICK_MS};

use crate::Cluster;

/// The documented bound after a restart of every process, which is the slowest case.
const RESUME_TIMEOUT_MS: u64 = 10_000;
/// The documented bound for a validator that lost its disk.
const CATCH_UP_TIMEOUT_MS: u64 = 60_000;
/// Covers the longest payment lifetime and a backlog under tiny limits.
const DRAIN_TIMEOUT_MS: u64 = 180_000;
/// The hold-off of an owner that keeps failing doubles up to 512 ticks.
const HAND_BACK_TIMEOUT_MS: u64 = 520 * TICK_MS;
const SETTLE_TIMEOUT_MS: u64 = 10_000;

pub(crate) async fn check_recovery(cluster: &Cluster) {
    let nodes = cluster.chain.list_nodes();
    let has_no_fault = || nodes.iter().all(|id| !cluster.lock_machine(*id).has_fault);
    cluster
        .wait_until("the faults end", DRAIN_TIMEOUT_MS, has_no_fault)
        .await;
    cluster.clear_filter();
    cluster.fabric.heal();
    for id in &nodes {
        if cluster.lock_machine(*id).process.is_none() {
            cluster.start_node(*id);
        }
    }
    tracing::info!("all faults have ended");

    cluster.wait_for_blocks(2, RESUME_TIMEOUT_MS).await;
    // A verifier waits for the tick on its own clock. If that is behind, blocks are final first.
    for id in &nodes {
        let clock_offset_ms = cluster.lock_machine(*id).clock_offset_ms;
        cluster.step_clock(*id, -clock_offset_ms);
    }
    let heights: Vec<_> = cluster
        .get_master_state()
        .shards
        .iter()
        .map(|entry| entry.header.height)
        .collect();
    let is_recovered = || nodes.iter().all(|id| has_recovered(cluster, *id, &heights));
    cluster
        .wait_until(
            "every node catches up and votes",
            CATCH_UP_TIMEOUT_MS,
            is_recovered,
        )
        .await;

    cluster.stop_traffic();
    cluster
        .wait_until("every payment has an answer", DRAIN_TIMEOUT_MS, || {
            cluster.clients.is_idle()
        })
        .await;
    wait_for_empty_queues(cluster).await;
    let shards = cluster.chain.list_shards();
    let is_handed_back = || {
        shards
            .iter()
            .all(|shard| cluster.get_owner(*shard) == cluster.chain.list_collators(*shard)[0])
    };
    cluster
        .wait_until(
            "every shard returns to its preferred owner",
            HAND_BACK_TIMEOUT_MS,
            is_handed_back,
        )
        .await;

    let probes = cluster.submit_probes();
    let is_settled = || {
        probes
            .iter()
            .all(|probe| cluster.clients.get_answer(*probe) == Some(PaymentStatus::Settled))
    };
    cluster
        .wait_until(
            "a new payment between each pair of shards settles",
            SETTLE_TIMEOUT_MS,
            is_settled,
        )
        .await;
    wait_for_empty_queues(cluster).await;
}

/// Whether node `id` is ready and, if it is a verifier, has voted above `heights` in each shard.
fn has_recovered(cluster: &Cluster, id: NodeId, heights: &[u64]) -> bool {
    let is_verifier = cluster.chain.get_validator(id).is_some();
    cluster.get_node(id).is_some_and(|node| {
        let mut replicas = node.replicas.handles().iter();
        node.is_ready()
            && replicas.all(|replica| {
                let status = replica.watch_status().borrow().clone();
                let height = if is_verifier {
                    status.voted_height
                } else {
                    status.final_height
                };
                height > heights[replica.shard().index()]
            })
    })
}

/// Waits until the last blocks of every shard are empty, and no throttle is published.
async fn wait_for_empty_queues(cluster: &Cluster) {
    const EMPTY_BLOCK_COUNT: usize = 3;
    let is_drained = |shard| {
        let blocks = cluster.history.list_blocks(shard);
        blocks
            .iter()
            .rev()
            .take(EMPTY_BLOCK_COUNT)
            .map(|block| &block.block.header)
            .all(|header| {
                let progress = &header.progress;
                header.external_count + header.internal_count == 0
                    && progress.open_range_count == 0
                    && !progress.is_shard_congested
                    && progress.congested_accounts.is_empty()
            })
    };
    let are_drained = || cluster.chain.list_shards().into_iter().all(is_drained);
    let timeout_ms = DRAIN_TIMEOUT_MS + compute_forwarding_time_ms(cluster);
    cluster
        .wait_until(
            "the queues drain and every throttle lifts",
            timeout_ms,
            are_drained,
        )
        .await;
}

/// The time that the current backlog needs if one account forwards all of it to itself.
fn compute_forwarding_time_ms(cluster: &Cluster) -> u64 {
    const CREDIT_WORK: u64 = 4;
    let master = cluster.get_master_state();
    let backlog_count: u64 = master
        .shards
        .iter()
        .map(|entry| entry.header.progress.backlog_count)
        .sum();
    let work = backlog_count * u64::from(MAX_FORWARD_HOPS) * CREDIT_WORK;
    work / cluster
        .chain
        .genesis
        .limits
        .max_account_work
        .max(CREDIT_WORK)
        * TICK_MS
}
