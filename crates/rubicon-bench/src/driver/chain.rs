//! Watches the master chain: when each master block became final, and when the chain is live or idle.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rubicon_client::proto::MasterSummary;
use rubicon_client::{Client, get_unix_time_ms};
use rubicon_types::TICK_MS;

/// How long no shard may execute a message before the chain counts as drained.
const IDLE_PERIOD_MS: u64 = 4 * TICK_MS;

/// Master heights, ascending, each with the Unix time at which this process first saw it.
#[derive(Clone, Default)]
pub(super) struct FinalityTimes(Arc<Mutex<Vec<(u64, u64)>>>);

impl FinalityTimes {
    /// Records master blocks until it is cancelled.
    pub async fn record(self, client: Client) {
        let mut routing = client.watch_routing();
        while routing.changed().await.is_ok() {
            if let Some(summary) = routing.borrow_and_update().as_ref() {
                self.0
                    .lock()
                    .push((summary.master_height, get_unix_time_ms()));
            }
        }
    }

    /// Returns when `master_height` was first known to be final, unless that was before recording began.
    pub fn find_time_ms(&self, master_height: u64) -> Option<u64> {
        let times = self.0.lock();
        let index = times.partition_point(|(height, _)| *height < master_height);
        times
            .get(index)
            .filter(|_| index > 0)
            .map(|(_, time_ms)| *time_ms)
    }
}

/// Waits for a master summary that satisfies `condition`, which sees them in height order.
pub(super) async fn wait_for_summary(
    client: &Client,
    timeout: Duration,
    mut condition: impl FnMut(&MasterSummary) -> bool,
) -> Result<Arc<MasterSummary>> {
    let mut routing = client.watch_routing();
    let matching = routing.wait_for(|summary| summary.as_deref().is_some_and(&mut condition));
    let summary = (tokio::time::timeout(timeout, matching).await)
        .with_context(|| format!("timed out after {timeout:?}"))??;
    summary.clone().context("the master summary is missing")
}

/// Lists the shards whose newest final block is older than `time_ms`.
pub(super) fn list_stale_shards(summary: &MasterSummary, time_ms: u64) -> Vec<u32> {
    let stale_shards = summary
        .shards
        .iter()
        .filter(|shard| shard.chain_time_ms < time_ms);
    stale_shards.map(|shard| shard.shard).collect()
}

/// Waits until every shard has finalized a block of a tick after this call.
pub(super) async fn wait_until_live(
    client: &Client,
    timeout: Duration,
) -> Result<Arc<MasterSummary>> {
    let (start_ms, mut stale_shards) = (get_unix_time_ms(), None);
    let outcome = wait_for_summary(client, timeout, |summary| {
        stale_shards
            .insert(list_stale_shards(summary, start_ms))
            .is_empty()
    });
    outcome.await.with_context(|| match stale_shards {
        Some(shards) => format!("shards {shards:?} finalize no new blocks"),
        None => "no collator reports a final master block".into(),
    })
}

/// Waits until no shard has had a message to execute for [`IDLE_PERIOD_MS`] of chain time. Every
/// later master height then gives the same audit, so generator machines need not agree on one.
pub(super) async fn wait_until_idle(
    client: &Client,
    timeout: Duration,
) -> Result<Arc<MasterSummary>> {
    let mut busy_until_ms = get_unix_time_ms();
    let outcome = wait_for_summary(client, timeout, |summary| {
        for shard in &summary.shards {
            if shard.external_count > 0 || shard.internal_count > 0 || shard.backlog_count > 0 {
                busy_until_ms = busy_until_ms.max(shard.chain_time_ms);
            }
        }
        list_stale_shards(summary, busy_until_ms + IDLE_PERIOD_MS).is_empty()
    });
    outcome
        .await
        .context("the chain did not become idle after the load")
}
