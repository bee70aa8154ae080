//! Scripted fault scenarios. Each also ends with the full liveness and safety checks.

mod admission;
mod archive;
mod backlogs;
mod batches;
mod byzantine;
mod capacity;
mod clocks;
mod crashes;
mod delegation;
mod downloads;
mod drills;
mod early_master_ref;
mod epochs;
mod evidence;
mod failed_terms;
mod failover;
mod floods;
mod full_blocks;
mod golden_bytes;
mod hot_accounts;
mod indexed_batches;
mod keys;
mod known_issues;
mod large_states;
mod lateness;
mod leaders;
mod mock_collator;
mod old_blocks;
mod optimistic_proposals;
mod providers;
mod queues;
mod recent_results;
mod reconfiguration;
mod resources;
mod restores;
mod retired_keys;
mod saved_states;
mod seeds;
mod silent_providers;
mod sites;
mod slow_links;
mod slow_restarts;
mod sync;
mod votes;

use rubicon_client::proto::PaymentStatus;
use rubicon_simulation::{ChainParameters, Cluster, PaymentIndex, Traffic};
use rubicon_types::{Header, ShardId};

const SOURCE: ShardId = ShardId(0);
const DESTINATION: ShardId = ShardId(1);

/// Three shards, so that each has a collator that the previous shard does not have.
fn create_tiny_parameters() -> ChainParameters {
    ChainParameters {
        shard_count: 3,
        limits: ChainParameters::create_tiny_limits(),
        ..ChainParameters::default()
    }
}

fn create_pruning_parameters() -> ChainParameters {
    ChainParameters {
        disk_budgets_bytes: vec![ChainParameters::SMALL_DISK_BUDGET_BYTES],
        ..create_tiny_parameters()
    }
}

/// Traffic that keeps ranges open for the first `hot_count` ordinary accounts of each of `shards`.
fn create_hot_traffic(cluster: &Cluster, shards: &[ShardId], hot_count: usize) -> Traffic {
    let list_accounts = |shard: &ShardId| {
        (1..=hot_count)
            .map(|index| cluster.chain.get_address(*shard, index))
            .collect::<Vec<_>>()
    };
    Traffic {
        payments_per_s: 40,
        max_transfer_count: 3,
        hot_accounts: shards.iter().flat_map(list_accounts).collect(),
        hot_percent: 80,
        irregular_percent: 0,
    }
}

/// Starts `traffic` once every shard is producing blocks, and lets it run for a few blocks.
async fn warm_up(cluster: &Cluster, traffic: Traffic) {
    cluster.wait_for_blocks(1, 10_000).await;
    cluster.set_traffic(traffic);
    cluster.wait_for_blocks(4, 10_000).await;
}

fn get_header(cluster: &Cluster, shard: ShardId) -> Header {
    cluster.get_master_state().shards[shard.index()]
        .header
        .clone()
}

async fn wait_for_answer(
    cluster: &Cluster,
    payment: PaymentIndex,
    expected: PaymentStatus,
    timeout_ms: u64,
) {
    let description = format!("payment {payment} is {expected:?}");
    cluster
        .wait_until(&description, timeout_ms, || {
            cluster.clients.get_answer(payment) == Some(expected)
        })
        .await;
}

#[track_caller]
fn assert_event(cluster: &Cluster, name: &str) {
    assert!(
        cluster.get_event_count(name) > 0,
        "the event `{name}` did not occur"
    );
}
