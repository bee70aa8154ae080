//! The liveness checks, which run once the last fault has ended.

use rubicon_client::proto::PaymentStatus;
use rubicon_ledger::{CREDIT_WORK, MAX_FORWARD_HOPS};
use rubicon_replica::ShardStatus;
use rubicon_types::{MAX_UNFINALIZED_BLOCKS, NodeId, TICK_MS};

use crate::Cluster;

/// The bound of P4.
const RESUME_TIMEOUT_MS: u64 = 5_000;
/// The documented bound for a validator that lost its disk.
const CATCH_UP_TIMEOUT_MS: u64 = 60_000;
/// Covers the longest payment lifetime and a backlog under tiny limits.
const DRAIN_TIMEOUT_MS: u64 = 180_000;
/// The longest time without an executed message while a queue is not empty (P4).
const EXECUTION_TIMEOUT_MS: u64 = 5_000;
/// The failback delay of an owner that keeps failing doubles up to this.
const MAX_FAILBACK_DELAY_MS: u64 = 512 * TICK_MS;
/// The time from the end of a failback delay until the failback is final.
const FAILBACK_TIMEOUT_MS: u64 = 8 * TICK_MS;
const SETTLE_TIMEOUT_MS: u64 = 10_000;

impl Cluster {
    /// Waits until every shard has a final block that was not even certified at the call.
    ///
    /// # Panics
    ///
    /// Panics unless blocks resume within the 5 s of P4, and then keep their cadence.
    pub async fn wait_for_resumption(&self) {
        let later_count = MAX_UNFINALIZED_BLOCKS as u64;
        futures::join!(
            self.wait_for_blocks(1, RESUME_TIMEOUT_MS),
            self.wait_for_blocks(1 + later_count, RESUME_TIMEOUT_MS + later_count * TICK_MS)
        );
    }
}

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

    cluster.wait_for_resumption().await;
    cluster.wait_for_activation(CATCH_UP_TIMEOUT_MS).await;
    wait_for_catch_up(cluster).await;

    cluster.stop_traffic();
    cluster
        .wait_until("every payment has an answer", DRAIN_TIMEOUT_MS, || {
            cluster.clients.is_idle()
        })
        .await;
    wait_for_empty_queues(cluster).await;
    wait_for_failback(cluster).await;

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

/// Waits until every node is ready and has a new final block of each of its shards, and then
/// until every verifier has voted for a new block of each.
async fn wait_for_catch_up(cluster: &Cluster) {
    let deadline_ms = cluster.get_elapsed_ms() + CATCH_UP_TIMEOUT_MS;
    let master = cluster.get_master_state();
    let has_new_blocks = |id: NodeId, get_height: fn(&ShardStatus) -> u64| {
        cluster.get_node(id).is_some_and(|node| {
            let mut replicas = node.replicas.handles().into_iter();
            node.is_ready()
                && replicas.all(|replica| {
                    let header = &master.shards[replica.shard().index()].header;
                    get_height(&replica.watch_status().borrow()) > header.height
                })
        })
    };
    let mut nodes = cluster.chain.list_nodes();
    let have_caught_up = || {
        nodes
            .iter()
            .all(|id| has_new_blocks(*id, |status| status.final_height))
    };
    cluster
        .wait_until("every node catches up", CATCH_UP_TIMEOUT_MS, have_caught_up)
        .await;

    // A verifier waits for the tick on its own clock. If that is behind, blocks are final before
    // it votes, so the clock skew is suspended for this check alone.
    let runtimes = nodes.iter().filter_map(|id| cluster.get_runtime(*id));
    let offsets: Vec<_> = runtimes
        .map(|runtime| {
            (
                runtime.now_us() as i64 - cluster.runtime.now_us() as i64,
                runtime,
            )
        })
        .collect();
    for (offset_us, runtime) in &offsets {
        runtime.adjust_clock(-offset_us);
    }
    nodes.retain(|id| cluster.chain.get_validator(*id).is_some());
    let have_voted = || {
        nodes
            .iter()
            .all(|id| has_new_blocks(*id, |status| status.voted_height))
    };
    let timeout_ms = deadline_ms.saturating_sub(cluster.get_elapsed_ms());
    cluster
        .wait_until("every verifier votes", timeout_ms, have_voted)
        .await;
    for (offset_us, runtime) in offsets {
        runtime.adjust_clock(offset_us);
    }
}

/// Waits until each shard is with its preferred owner, which is due when its own failback delay ends.
async fn wait_for_failback(cluster: &Cluster) {
    let (master, start_ms) = (cluster.get_master_state(), cluster.get_elapsed_ms());
    let mut entries: Vec<_> = master.shards.iter().collect();
    entries.sort_by_key(|entry| entry.failover.compute_failback_time_ms());
    for entry in entries {
        let shard = entry.header.shard;
        let due_ms = entry.failover.compute_failback_time_ms();
        let failback_delay_ms = due_ms
            .saturating_sub(master.clock.now_ms())
            .min(MAX_FAILBACK_DELAY_MS);
        let deadline_ms = start_ms + failback_delay_ms + FAILBACK_TIMEOUT_MS;
        let timeout_ms = deadline_ms.saturating_sub(cluster.get_elapsed_ms());
        let description = format!("shard {shard} returns to its preferred owner");
        let is_handed_back = || cluster.get_owner(shard) == cluster.chain.list_collators(shard)[0];
        cluster
            .wait_until(&description, timeout_ms, is_handed_back)
            .await;
    }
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
    let deadline_ms = cluster.get_elapsed_ms() + timeout_ms;
    while !are_drained() {
        assert!(
            cluster.get_elapsed_ms() < deadline_ms,
            "the queues did not drain within {timeout_ms} ms"
        );
        let executed_count = count_internal_messages(cluster);
        cluster
            .wait_until(
                "a message executes, or the queues are empty and every throttle lifts",
                EXECUTION_TIMEOUT_MS,
                || are_drained() || count_internal_messages(cluster) > executed_count,
            )
            .await;
    }
}

/// Counts the internal messages in all final blocks.
fn count_internal_messages(cluster: &Cluster) -> u64 {
    let shards = cluster.chain.list_shards().into_iter();
    shards
        .flat_map(|shard| cluster.history.list_blocks(shard))
        .map(|block| u64::from(block.block.header.internal_count))
        .sum()
}

/// The time that the current backlog needs if one account forwards all of it to itself.
fn compute_forwarding_time_ms(cluster: &Cluster) -> u64 {
    let master = cluster.get_master_state();
    let backlog_count: u64 = master
        .shards
        .iter()
        .map(|entry| entry.header.progress.backlog_count)
        .sum();
    let work = backlog_count * u64::from(MAX_FORWARD_HOPS) * CREDIT_WORK;
    let config = master
        .revisions
        .revise_config(&master.config, master.height);
    work / config.limits.max_account_work.max(CREDIT_WORK) * TICK_MS
}
