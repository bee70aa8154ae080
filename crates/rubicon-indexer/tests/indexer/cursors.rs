//! Cursors of branches that the chain has left.

use tempfile::tempdir;

use crate::{
    chain::{MockChain, SHARD_COUNT, create_transfers, get_address},
    cluster::wait_until,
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
    wait_until(async || read_amounts(&client, &cursor).await.err()?.resume_point).await;
    let amounts = read_amounts(&client, &cursor[..8]).await;
    assert!(
        amounts.is_err(),
        "a 0.4.0 cursor of an abandoned branch is accepted, and gives {amounts:?}"
    );
}

#[tokio::test]
async fn old_cursor_of_an_unlisted_branch_is_refused() {
    let mut cursors = Vec::new();
    for (amount, is_kept) in [(10, false), (20, true)] {
        let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
        chain.submit_payment(0, create_transfers(&[(1, amount)]));
        chain.run_ticks(4);
        if is_kept {
            recover_onto(&chain, &chain, Vec::new());
        }
        let config = chain.cluster.create_config(directory.path());
        let (_running, client) = chain.cluster.connect_indexer(config).await;
        let request = create_statement_request(1);
        cursors.push(
            wait_until(async || client.get_statement(&request).await.ok())
                .await
                .next_cursor,
        );
        if is_kept {
            wait_until(async || read_amounts(&client, &cursors[0]).await.err()?.resume_point).await;
            let amounts = read_amounts(&client, &cursors[0][..8]).await;
            assert!(
                amounts.is_err(),
                "a 0.4.0 cursor of an unlisted branch is accepted"
            );
        }
    }
}

#[tokio::test]
async fn cursor_above_a_current_tip_is_dropped() {
    // Both chains are ahead of the indexers' clocks, so a tip is later than any request.
    let (mut dropped, mut kept) = (MockChain::start().await, MockChain::start().await);
    dropped.run_ticks(5);
    let (mut indexers, directories) = (Vec::new(), [tempdir().unwrap(), tempdir().unwrap()]);
    for (chain, directory) in [&mut dropped, &mut kept].into_iter().zip(&directories) {
        chain.submit_payment(0, create_transfers(&[(1, 10)]));
        chain.run_ticks(2);
        let config = chain.cluster.create_config(directory.path());
        indexers.push(chain.cluster.connect_indexer(config).await);
    }
    let page = indexers[0]
        .1
        .get_statement(&create_statement_request(1))
        .await;
    let mut cursor = page.unwrap().next_cursor.to_vec();
    for epoch in [1_u32, 3] {
        cursor[8..12].copy_from_slice(&epoch.to_be_bytes());
        let error = read_amounts(&indexers[1].1, &cursor).await.unwrap_err();
        assert_eq!(error.resume_point.unwrap().height, 0);
    }
}

#[tokio::test]
async fn resume_point_keeps_the_entries_before_the_retention_window() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    for _ in 0..2 {
        chain.time_ms += 7_200_000;
        chain.submit_payment(0, create_transfers(&[(1, 10)]));
        chain.run_ticks(4);
    }
    chain.cluster.archive_and_prune().await;
    let mut config = chain.cluster.create_config(directory.path());
    config.retention = Some(std::time::Duration::from_secs(3600));
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let page = client.get_statement(&create_statement_request(1)).await;
    let mut cursor = page.unwrap().next_cursor.to_vec();
    // The cursor ends with the hash of its block.
    *cursor.last_mut().unwrap() ^= 1;
    let error = read_amounts(&client, &cursor).await.unwrap_err();
    assert_eq!(error.resume_point.unwrap().height, 4);
}

#[tokio::test]
async fn resume_point_skips_the_stored_blocks_that_the_reader_keeps() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    // The first master block has the debit of account 1, and a lost block of the same shard.
    chain.submit_payment(1, create_transfers(&[(0, 10)]));
    chain.build_blocks();
    chain.submit_payment(1, create_transfers(&[(0, 5)]));
    chain.run_ticks(1);
    {
        let mut replica = chain.cluster.replica.lock().unwrap();
        let shard = get_address(1).shard(SHARD_COUNT);
        let mut headers = replica.master_blocks[0].block.headers.iter();
        let lost = headers.rfind(|certified| certified.header.shard == shard);
        let lost_hash = lost.unwrap().header.hash();
        replica.blocks.remove(&lost_hash).unwrap();
    }
    chain.run_ticks(3);
    chain.submit_payment(0, create_transfers(&[(1, 20)]));
    chain.run_ticks(2);
    let config = chain.cluster.create_config(directory.path());
    let (_running, client) = chain.cluster.connect_indexer(config).await;
    let page = client.get_statement(&create_statement_request(1)).await;
    let page = page.unwrap();
    assert_eq!(read_amounts(&client, &[]).await.unwrap(), [10, 20]);
    let mut cursor = page.next_cursor.to_vec();
    *cursor.last_mut().unwrap() ^= 1;
    let error = read_amounts(&client, &cursor).await.unwrap_err();
    let point = error.resume_point.unwrap();
    assert_eq!(point.height, 2);
    assert_eq!(read_amounts(&client, &point.cursor).await.unwrap(), [20]);
}
