//! How many master blocks an indexer loads at the same time.

use std::{collections::BTreeSet, time::Duration};

use tempfile::tempdir;

use crate::{
    chain::{MockChain, SHARD_COUNT},
    cluster::wait_until,
};

/// Checks how many of eight master blocks, with `message_count` messages each, an indexer starts to
/// load while no shard block arrives.
async fn assert_concurrent_loads(message_count: u32, expected_count: usize) {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let config = chain.cluster.create_config(directory.path());
    let _running = chain.cluster.start_indexer(config).await;
    chain.cluster.replica.lock().unwrap().withheld_heights = Some(BTreeSet::new());
    for _ in 0..8 {
        chain.finalize_large_headers(message_count / u32::from(SHARD_COUNT));
    }
    let count_loads = || {
        let replica = chain.cluster.replica.lock().unwrap();
        replica.withheld_heights.iter().flatten().count()
    };
    let wait_for_loads = wait_until(async || (count_loads() >= expected_count).then_some(()));
    let _ = tokio::time::timeout(Duration::from_secs(20), wait_for_loads).await;
    // A further request would wait at most 1 s for the download window.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(count_loads(), expected_count);
}

/// indexer-lag-1: 450,000 payments/s are 540,000 messages per master block.
#[tokio::test]
async fn three_large_master_blocks_load_concurrently() {
    assert_concurrent_loads(540_000, 3).await;
}

#[tokio::test]
async fn smaller_master_blocks_load_up_to_the_message_limit() {
    assert_concurrent_loads(120_000, 5).await;
}
