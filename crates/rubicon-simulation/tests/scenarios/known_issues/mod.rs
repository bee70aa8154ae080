//! Expected failures for the README's known issues.

mod byzantine;
mod congestion;
mod overload;
mod restarts;
mod retention;

use rubicon_simulation::Cluster;

/// Like [`Cluster::wait_until`], but returns false after `timeout_ms`.
async fn poll_until(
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
