//! An archiver that is far from the replicas refills a lost archive.

use std::time::Duration;

use rubicon_network::simulated::LinkConditions;
use rubicon_simulation::{ArchiveDirectory, run_scenario};

use super::{create_archived_parameters, start_traffic, wait_for_pruning};
use crate::known_issues::poll_until;

/// Loses an archive of about 160 master blocks. Returns whether an archiver at `round_trip_ms` from
/// the replicas is ready between 20 s and 60 s after its start.
fn is_refilled_within_a_minute(round_trip_ms: u64) -> bool {
    let [lost_directory, directory] = [(); 2].map(|()| ArchiveDirectory::new());
    let mut is_ready = false;
    run_scenario(1, create_archived_parameters(), async |cluster| {
        lost_directory.start_archiver(cluster, 0);
        start_traffic(cluster).await;
        wait_for_pruning(cluster).await;
        cluster.stop_traffic();
        cluster.sleep_ms(70_000).await;
        let archiver_id = cluster.chain.topology.list_archivers()[0];
        let conditions = LinkConditions {
            latency: Duration::from_micros(round_trip_ms * 500),
            ..LinkConditions::default()
        };
        for node in cluster.chain.list_nodes() {
            (cluster.fabric).set_link_conditions(archiver_id, node, conditions);
        }
        let archiver = directory.start_archiver(cluster, 0);
        // By then it has found the loss, and checked the archive once.
        cluster.sleep_ms(20_000).await;
        is_ready = poll_until(cluster, 40_000, || archiver.check_readiness().is_ok()).await;
    });
    is_ready
}

#[test]
fn distant_archiver_refills_a_lost_archive_within_a_minute() {
    assert!(is_refilled_within_a_minute(2));
    assert!(
        is_refilled_within_a_minute(480),
        "a distant archiver needs over a minute to refill a lost archive"
    );
}
