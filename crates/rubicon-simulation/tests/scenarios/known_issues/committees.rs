//! Faults that stop a shard's committee, but not the master chain.

use std::time::Duration;

use rubicon_simulation::{ChainParameters, Traffic, run_scenario};

use super::shard_resumes_within;
use crate::{SOURCE, warm_up};

/// storage-5: an attempt's timeout follows only the pace of the master chain.
#[test]
#[should_panic(expected = "with syncs of 2000 ms in its committee, the shard has stopped")]
fn shard_advances_with_slow_syncs_in_its_committee() {
    let parameters = ChainParameters {
        validator_count: 7,
        ..ChainParameters::default()
    };
    run_scenario(1, parameters, async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let verifiers = cluster.chain.list_verifiers(SOURCE);
        cluster.kill_node(verifiers[0]);
        for delay_ms in [200, 2_000, 1] {
            let delay = Duration::from_millis(delay_ms);
            cluster.get_disk(verifiers[1]).set_sync_delay(delay..=delay);
            cluster.sleep_ms(10_000).await;
            assert!(
                shard_resumes_within(cluster, 20_000).await,
                "with syncs of {delay_ms} ms in its committee, the shard has stopped"
            );
        }
    });
}
