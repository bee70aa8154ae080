//! Expected failures for `docs/known-issues.md`.

mod admission;
mod byzantine;
mod clocks;
mod downloads;
mod latency;
mod recoveries;
mod restarts;
mod retention;

use rubicon_simulation::Cluster;

/// Like [`Cluster::wait_until`], but returns false after `timeout_ms`.
pub(crate) async fn poll_until(
    cluster: &Cluster,
    timeout_ms: u64,
    mut is_satisfied: impl FnMut() -> bool,
) -> bool {
    let deadline_ms = cluster.get_elapsed_ms() + timeout_ms;
    while !is_satisfied() {
        if cluster.get_elapsed_ms() >= deadline_ms {
            return false;
        }
        cluster.sleep_ms(20).await;
    }
    true
}

/// Whether `SOURCE` gets two more final blocks within `timeout_ms`.
pub(crate) async fn shard_resumes_within(cluster: &Cluster, timeout_ms: u64) -> bool {
    let height = cluster.get_height(crate::SOURCE) + 2;
    poll_until(cluster, timeout_ms, || {
        cluster.get_height(crate::SOURCE) >= height
    })
    .await
}
