//! Snapshot downloads while some providers do not answer.

use rubicon_simulation::{ChainParameters, Fault, run_scenario};

use crate::{SOURCE, slow_restarts::measure_resumption};

#[test]
fn wiped_standby_replaces_a_silent_owner_within_five_seconds() {
    for index in 0..4 {
        run_scenario(1, ChainParameters::default(), async |cluster| {
            // An empty disk then needs a snapshot.
            cluster.wait_for_blocks(70, 60_000).await;
            let collators = cluster.chain.list_collators(SOURCE);
            let silent = [collators[0], cluster.chain.list_verifiers(SOURCE)[index]];
            cluster.start_fault(&silent, Fault::Pause, 30_000);
            cluster
                .inject_fault(&collators[1..], Fault::WipeDisk, 1)
                .await;
            let delay_ms = measure_resumption(cluster).await;
            assert!(
                delay_ms <= 5_000,
                "a standby with an empty disk resumes the shard after {delay_ms} ms"
            );
        });
    }
}
