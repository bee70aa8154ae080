//! A change of epochs while blocks are full and ranges are open.

use rubicon_ledger::{CREDIT_WORK, DEBIT_WORK};
use rubicon_simulation::{
    ChainParameters, Cluster, Fault, MemberChange::KeepMembers, Traffic, run_scenario,
};

use crate::{DESTINATION, SOURCE, create_tiny_parameters, epochs::change_epoch, get_header};

/// Opens a range, offers twice what `max_external_work` admits, and returns once a block is full.
async fn fill_blocks(cluster: &Cluster) {
    cluster.wait_for_blocks(1, 10_000).await;
    let recipients = [cluster.chain.get_address(SOURCE, 0); 15];
    for shard in cluster.chain.list_shards().repeat(3) {
        cluster.submit_payment(shard, &recipients, 1);
    }
    let has_range = || get_header(cluster, SOURCE).progress.open_range_count > 0;
    (cluster.wait_until("a range is open", 5_000, has_range)).await;
    cluster.set_traffic(Traffic {
        payments_per_s: 750,
        max_transfer_count: 1,
        ..Traffic::default()
    });
    let max_work = cluster.chain.parameters.limits.max_external_work;
    let is_full = || {
        let next_count = u64::from(get_header(cluster, DESTINATION).external_count + 1);
        next_count * (DEBIT_WORK + CREDIT_WORK) > max_work
    };
    (cluster.wait_until("a block is full", 10_000, is_full)).await;
    assert!(has_range());
}

/// Every replica replans its last block at the restart. The owner then replans each earlier one.
async fn assert_blocks_replan(cluster: &Cluster) {
    cluster.stop_traffic();
    (cluster.inject_fault(&cluster.chain.list_nodes(), Fault::PowerLoss, 100)).await;
    cluster.wait_for_resumption().await;
    let replica = (cluster.get_replica(cluster.get_owner(SOURCE), SOURCE)).unwrap();
    for height in 1..cluster.get_height(SOURCE) {
        replica.trace_block(height).await.unwrap();
    }
}

#[test]
fn epoch_starts_between_full_blocks() {
    let parameters = ChainParameters {
        accounts_per_shard: 64,
        ..create_tiny_parameters()
    };
    run_scenario(1, parameters, async |cluster| {
        fill_blocks(cluster).await;
        change_epoch(cluster, &[KeepMembers]).await;
        assert_blocks_replan(cluster).await;
    });
}
