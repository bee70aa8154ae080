//! Cursors of branches that the chain has left.

use tempfile::tempdir;

use crate::{
    chain::{MockChain, create_transfers},
    create_statement_request,
    faults::{read_amounts, recover_onto},
};

/// A cursor of release 0.4.0, the first 8 bytes of a current one, names no block.
#[tokio::test]
async fn old_cursor_of_an_abandoned_branch_is_refused() {
    let (mut abandoned, mut kept) = (MockChain::start().await, MockChain::start().await);
    for (branch, amount, tick_count) in [(&mut abandoned, 10, 3), (&mut kept, 20, 4)] {
        branch.submit_payment(0, create_transfers(&[(1, amount)]));
        branch.run_ticks(tick_count);
    }
    let directories = [tempdir().unwrap(), tempdir().unwrap()];
    let config = abandoned.cluster.create_config(directories[0].path());
    let (running, client) = abandoned.cluster.connect_indexer(config).await;
    let cursor = client
        .get_statement(&create_statement_request(1))
        .await
        .unwrap()
        .next_cursor;
    running.stop().await;

    let mut dropped_hashes = Vec::from_iter(
        (abandoned
            .cluster
            .replica
            .lock()
            .unwrap()
            .master_blocks
            .iter())
        .map(|block| block.block.hash()),
    );
    dropped_hashes.sort_unstable();
    recover_onto(&kept, &kept, dropped_hashes);
    let config = kept.cluster.create_config(directories[1].path());
    let (_running, client) = kept.cluster.connect_indexer(config).await;
    crate::cluster::wait_until(async || read_amounts(&client, &cursor).await.err()?.resume_point)
        .await;
    let amounts = read_amounts(&client, &cursor[..8]).await;
    assert!(
        amounts.is_err(),
        "a 0.4.0 cursor of an abandoned branch is accepted, and gives {amounts:?}"
    );
}
