//! Logs and Prometheus metrics.

use std::{
    io::IsTerminal,
    sync::{Arc, OnceLock},
};

use anyhow::Result;
use metrics::{counter, gauge};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use rubicon_engine::Application;
use rubicon_types::Progress;
use sysinfo::System;
use tracing_subscriber::EnvFilter;

use crate::{
    LogFormat, Node, NodeStatus, OutputQueue, admin::Admin, disk_monitor::DiskSpace,
    memory::measure_memory_usage, read_resident_bytes,
};

const DURATION_BUCKETS_S: &[f64] = &[
    0.001, 0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.45, 0.6, 1.2, 2.4,
    5.0,
];

static LOG_QUEUE: OnceLock<Arc<OutputQueue>> = OnceLock::new();

/// Waits up to 1 s for the queued log lines. Returns `false` if standard error is blocked.
pub(crate) fn flush_logs() -> bool {
    (LOG_QUEUE.get()).is_none_or(|queue| queue.wait_until_written())
}

/// Sends logs to standard error, filtered by `RUST_LOG`, and starts to record metrics.
pub(crate) fn install_telemetry(format: LogFormat) -> Result<PrometheusHandle> {
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("warn,rubicon=info"));
    let queue = OutputQueue::start(std::io::stderr(), |line_count| {
        tracing::warn!(
            line_count,
            "log lines were dropped, because standard error was blocked or failed"
        );
    })?;
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        // The subscriber would report a write to a full disk on standard error, and panic there.
        .log_internal_errors(false)
        .with_writer(LOG_QUEUE.get_or_init(|| queue).clone())
        .with_ansi(std::io::stderr().is_terminal());
    match format {
        LogFormat::Text => subscriber.init(),
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
    let recorder = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), DURATION_BUCKETS_S)?
        .build_recorder();
    let handle = recorder.handle();
    metrics::set_global_recorder(crate::profile::ProfileRecorder(recorder))?;
    Ok(handle)
}

/// Sets the gauges of a process. They are read at each scrape, off the block path.
pub(crate) fn update_process_gauges(
    admin: &Admin,
    status: &NodeStatus,
    disk_space: Option<DiskSpace>,
) {
    gauge!("rubicon_ready").set(u8::from(status.is_ready));
    if let Some(queue) = LOG_QUEUE.get() {
        counter!("rubicon_log_dropped_lines_total").absolute(queue.count_dropped_lines());
    }
    gauge!("rubicon_disk_bytes").set(status.disk_bytes as f64);
    gauge!("rubicon_disk_oldest_call_seconds").set(admin.disk.get_oldest_call_age());
    if let Some(space) = disk_space {
        gauge!("rubicon_disk_free_bytes").set(space.free_bytes as f64);
        gauge!("rubicon_disk_size_bytes").set(space.total_bytes as f64);
    }
    let resident_bytes = read_resident_bytes(std::process::id()).unwrap_or(0);
    gauge!("rubicon_memory_resident_bytes").set(resident_bytes as f64);
    gauge!("rubicon_memory_usage_ratio").set(measure_memory_usage(&mut System::new()));
    if let Some(certificate) = admin.api.as_ref().and_then(|api| api.certificate()) {
        gauge!("rubicon_certificate_expiry_timestamp_seconds")
            .set(certificate.expires_at_s() as f64);
    }
}

/// Sets the gauges of a collator's or verifier's shards.
pub(crate) fn update_shard_gauges(node: &Node<impl Application>, now_ms: u64) {
    let state = node.master.get_state();
    gauge!("rubicon_master_height").set(state.height as f64);
    gauge!("rubicon_master_revision").set(state.revisions.count());
    gauge!("rubicon_master_age_seconds").set(compute_age_s(state.time_ms, now_ms));
    for shard in node.replicas.handles() {
        let (status, slice) = (
            shard.watch_status().borrow().clone(),
            shard.get_missing_slice(),
        );
        let missing = slice.and_then(|slice| slice.source_block);
        let header = &state.shards[shard.shard().index()].header;
        let progress = &header.progress;
        let get_block_time_ms = |height| Some(node.master.get_block(height)?.block.time_ms);
        let backlog_start_ms = find_backlog_start_ms(progress, state.height, get_block_time_ms);
        let gauges = [
            ("rubicon_shard_height", status.final_height as f64),
            (
                "rubicon_shard_lag_blocks",
                header.height.saturating_sub(status.final_height) as f64,
            ),
            (
                "rubicon_shard_block_age_seconds",
                compute_age_s(header.chain_time_ms, now_ms),
            ),
            (
                "rubicon_shard_is_owner",
                f64::from(u8::from(status.owner_term.is_some())),
            ),
            ("rubicon_shard_voted_height", status.voted_height as f64),
            ("rubicon_queue_depth", progress.backlog_count as f64),
            (
                "rubicon_queue_age_seconds",
                backlog_start_ms.map_or(0.0, |start_ms| compute_age_s(start_ms, now_ms)),
            ),
            ("rubicon_open_ranges", f64::from(progress.open_range_count)),
            (
                "rubicon_congested_accounts",
                progress.count_congested_accounts() as f64,
            ),
            (
                "rubicon_missing_slice_source_shard",
                missing.map_or(-1.0, |(shard, _)| f64::from(shard.0)),
            ),
            (
                "rubicon_missing_master_height",
                (slice.filter(|_| missing.is_none()))
                    .map_or(0.0, |slice| slice.master_height as f64),
            ),
            (
                "rubicon_missing_slice_source_height",
                missing.map_or(0.0, |(_, height)| height as f64),
            ),
        ];
        for (name, value) in gauges {
            gauge!(name, "shard" => shard.shard().to_string()).set(value);
        }
    }
}

/// The time of the master block that released the oldest unexecuted message, if there is one. A
/// backlog that is older than the cached master blocks gets the time of the oldest of them.
fn find_backlog_start_ms(
    progress: &Progress,
    master_height: u64,
    get_block_time_ms: impl Fn(u64) -> Option<u64>,
) -> Option<u64> {
    let range_starts = progress.oldest_ranges.iter().map(|range| range.from);
    let oldest = range_starts.fold(progress.executed_to, Ord::min);
    (oldest.master_height..=master_height)
        .rev()
        .map_while(get_block_time_ms)
        .last()
        .filter(|_| progress.backlog_count > 0)
}

/// Renders the accounts with the longest backlogs. They bypass the recorder, which would keep a
/// series forever for every account that was ever hot.
pub(crate) fn render_hottest_accounts(node: &Node<impl Application>) -> String {
    const LISTED_PER_SHARD: usize = 3;
    let state = node.master.get_state();
    let mut text = String::from("# TYPE rubicon_hot_account_backlog gauge\n");
    for shard in node.replicas.handles().iter().map(|handle| handle.shard()) {
        let mut ranges = state.shards[shard.index()]
            .header
            .progress
            .oldest_ranges
            .clone();
        ranges.sort_by_key(|range| std::cmp::Reverse(range.pending_count));
        for range in ranges.iter().take(LISTED_PER_SHARD) {
            text += &format!(
                "rubicon_hot_account_backlog{{shard=\"{shard}\",account=\"{}\"}} {}\n",
                range.account, range.pending_count
            );
        }
    }
    text
}

fn compute_age_s(time_ms: u64, now_ms: u64) -> f64 {
    now_ms.saturating_sub(time_ms) as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use rubicon_types::{Address, OpenRange, QueueKey};

    use super::*;

    #[test]
    fn backlog_starts_at_its_oldest_message_or_the_oldest_cached_block() {
        let get_block_time_ms = |height| (50..=100).contains(&height).then_some(1_000 * height);
        let cases = [
            // The master heights of `executed_to` and of an open range, `backlog_count`, the start.
            (90, None, 0, None),
            (90, None, 1, Some(90_000)),
            (90, Some(70), 1, Some(70_000)),
            (101, Some(10), 1, Some(50_000)),
            (10, None, 1, Some(50_000)),
        ];
        for (executed_height, range_height, backlog_count, expected) in cases {
            let create_range = |height| OpenRange {
                account: Address::default(),
                from: QueueKey::start_of(height),
                pending_count: 1,
            };
            let progress = Progress {
                executed_to: QueueKey::start_of(executed_height),
                oldest_ranges: range_height.into_iter().map(create_range).collect(),
                backlog_count,
                ..Progress::default()
            };
            let start_ms = find_backlog_start_ms(&progress, 100, get_block_time_ms);
            assert_eq!(start_ms, expected, "{progress:?}");
        }
    }
}
