//! Probes of the next leaders. They identify the failed ones before their terms begin, open the
//! connections to the others, and measure the delay that network and CPU load add to a round trip.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;

use super::Validator;
use crate::{chain::Chain, follower::request_update, message::PeerRequest};

const PROBED_LEADER_COUNT: usize = 6;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT_MS: u64 = 400;
/// A view takes four round trips through the relay tree, and its work is delayed by the same load.
const ROUND_TRIPS_PER_SLACK: u64 = 8;
const MAX_SLACK_MS: u64 = 3_000;

pub(super) fn start_probing(validator: &Arc<Validator>) {
    let runtime = &validator.node().runtime;
    runtime.spawn(
        "master_comparison",
        compare_heads(Arc::clone(&validator.chain)),
    );
    let validator = Arc::clone(validator);
    runtime.spawn("master_probe", async move {
        while !validator.chain.is_halted() {
            let interval = validator.node().runtime.sleep(PROBE_INTERVAL);
            probe_leaders(&validator).await;
            interval.await;
        }
    });
}

/// While the head stands still, compares it with a peer's. The others may be on a fork whose views
/// are so low that this validator ignores their messages.
async fn compare_heads(chain: Arc<Chain>) {
    while !chain.is_halted() {
        let height = chain.get_height();
        chain.node.runtime.sleep(COMPARISON_INTERVAL).await;
        if chain.get_height() == height {
            request_update(&chain, chain.node.select_peer(), false, Duration::ZERO).await;
        }
    }
}

async fn probe_leaders(validator: &Validator) {
    let (node, slack_ms) = (validator.node(), validator.get_slack_ms());
    let (start_ms, timeout) = (
        node.monotonic_ms(),
        Duration::from_millis(PROBE_TIMEOUT_MS + slack_ms),
    );
    let probes = (node
        .members
        .schedule
        .list_next_leaders(validator.chain.get_head().view + 1))
    .filter(|&leader| leader != validator.index)
    .take(PROBED_LEADER_COUNT)
    .map(|leader| async move {
        let is_voting: Option<bool> = validator
            .request_peer(leader, PeerRequest::Probe, timeout)
            .await;
        (leader, is_voting, node.monotonic_ms() - start_ms)
    });
    let (mut failed_leaders, mut round_trips_ms) = (BTreeSet::new(), Vec::new());
    for (leader, is_voting, round_trip_ms) in join_all(probes).await {
        round_trips_ms.extend(is_voting.map(|_| round_trip_ms));
        if is_voting != Some(true) {
            failed_leaders.insert(leader);
        }
    }

    // Only its own messages change the suspicion of the current leader.
    let current_leader = validator.chain.get_leader();
    failed_leaders.remove(&current_leader);
    let mut suspects = validator.suspects.lock();
    failed_leaders.extend(suspects.take(&current_leader));
    *suspects = failed_leaders;

    let slack_ms = compute_slack_ms(slack_ms, round_trips_ms);
    validator.slack_ms.store(slack_ms, Ordering::Relaxed);
    metrics::gauge!("rubicon_master_timeout_slack_seconds").set(slack_ms as f64 / 1e3);
}

/// Rises at once with the lower median, which a slow minority cannot move, and decays slowly.
fn compute_slack_ms(previous_ms: u64, mut round_trips_ms: Vec<u64>) -> u64 {
    round_trips_ms.sort_unstable();
    let median_ms = round_trips_ms.get(round_trips_ms.len().saturating_sub(1) / 2);
    let measured_ms = median_ms.map_or(0, |median_ms| median_ms * ROUND_TRIPS_PER_SLACK);
    measured_ms.max(previous_ms * 3 / 4).min(MAX_SLACK_MS)
}
