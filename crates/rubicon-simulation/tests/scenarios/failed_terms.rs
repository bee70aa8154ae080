//! Ownership terms that end without a block.

use rubicon_network::Channel;
use rubicon_simulation::{ChainParameters, Traffic, run_scenario};

use crate::{SOURCE, get_header, warm_up};

#[test]
fn first_block_after_failed_terms_has_a_smaller_inbound_budget() {
    run_scenario(1, ChainParameters::default(), async |cluster| {
        warm_up(cluster, Traffic::default()).await;
        let get_term = || cluster.get_master_state().shards[SOURCE.index()].term;
        let mut budgets = Vec::new();
        // With two collators, each owner's second term follows a failed one of its own.
        for term_count in [1, 5] {
            let end_term = get_term() + term_count;
            cluster.set_filter(|delivery| {
                let is_block = matches!(
                    delivery.channel,
                    Channel::Proposal | Channel::Batch | Channel::ShardData
                );
                (!is_block).then_some(delivery.payload)
            });
            (cluster.wait_until("the terms end", 120_000, || get_term() >= end_term)).await;
            let stalled_height = cluster.get_height(SOURCE);
            cluster.clear_filter();
            let has_resumed = || cluster.get_height(SOURCE) > stalled_height;
            (cluster.wait_until("the shard resumes", 10_000, has_resumed)).await;
            budgets.push(get_header(cluster, SOURCE).inbound_work_budget);
            cluster.wait_for_blocks(10, 20_000).await;
        }
        assert!(budgets[1] <= budgets[0] / 4, "inbound budgets: {budgets:?}");
    });
}
