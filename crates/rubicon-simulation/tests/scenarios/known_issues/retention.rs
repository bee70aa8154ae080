//! Logs that keep too much or too little.

use rubicon_simulation::{ChainParameters, run_scenario};

use crate::{DESTINATION, SOURCE, create_pruning_parameters};

/// known-24: every log keeps the master blocks that a stopped shard has not read.
#[test]
#[should_panic(expected = "the log exceeds twice its budget")]
fn log_stays_within_its_budget_while_a_shard_is_stopped() {
    run_scenario(1, create_pruning_parameters(), async |cluster| {
        let validator = cluster.chain.list_verifiers(SOURCE)[0];
        let get_log_bytes = || cluster.get_node(validator).unwrap().store.get_log_bytes();
        let is_within_budget = || get_log_bytes() <= 2 * ChainParameters::SMALL_DISK_BUDGET_BYTES;
        cluster.wait_for_blocks(100, 100_000).await;
        cluster
            .wait_until("the log is pruned", 10_000, is_within_budget)
            .await;
        cluster
            .chain
            .list_collators(DESTINATION)
            .into_iter()
            .for_each(|id| cluster.kill_node(id));
        cluster.sleep_ms(200_000).await;
        assert!(
            super::poll_until(cluster, 10_000, is_within_budget).await,
            "the log exceeds twice its budget, with {} bytes",
            get_log_bytes()
        );
        cluster
            .chain
            .list_collators(DESTINATION)
            .into_iter()
            .for_each(|id| cluster.start_node(id));
    });
}
