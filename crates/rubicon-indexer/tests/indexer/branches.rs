//! An archive that holds, or may hold, blocks that are not on the chain.

use std::{fs, path::PathBuf, sync::Arc};

use rubicon_indexer::{ArchiveScanner, IndexerError};
use rubicon_types::ShardSet;
use tempfile::tempdir;

use crate::{
    chain::{MockChain, OPENING_BALANCE, SHARD_COUNT, create_transfers},
    faults::recover_onto,
    wait_for_balances,
};

async fn create_branch(amount: u64, tick_count: usize) -> MockChain {
    let mut chain = MockChain::start().await;
    chain.submit_payment(0, create_transfers(&[(1, amount)]));
    chain.run_ticks(tick_count);
    chain
}

fn get_object_path(chain: &MockChain, name: &str) -> PathBuf {
    let chain_id = chain.cluster.genesis.compute_chain_id();
    (chain.cluster.archive_directory.path()).join(format!("{chain_id}/{name}"))
}

async fn scan_archive(chain: &MockChain) -> Result<(), IndexerError> {
    let reader = chain.cluster.create_history().reader().clone();
    let mut scanner =
        ArchiveScanner::open(reader, ShardSet::all(SHARD_COUNT), 1..=u64::MAX).await?;
    while scanner.read_blocks().await?.is_some() {}
    Ok(())
}

#[tokio::test]
async fn scan_fails_if_an_epoch_start_is_damaged_or_missing() {
    let chain = create_branch(10, 3).await;
    chain.cluster.archive_and_prune().await;
    scan_archive(&chain).await.unwrap();
    fs::create_dir(get_object_path(&chain, "epoch-2")).unwrap();
    for name in ["epoch-2/other", "epoch-2/start"] {
        fs::write(get_object_path(&chain, name), [1, 2, 3]).unwrap();
        let error = scan_archive(&chain).await.unwrap_err().to_string();
        assert!(error.contains("epoch-2/start is invalid"), "{error}");
    }
}

#[tokio::test]
async fn scan_fails_if_the_archive_has_two_branches() {
    let (first, mut second) = (create_branch(10, 3).await, create_branch(20, 3).await);
    first.cluster.archive_and_prune().await;
    second.cluster.archive_and_prune().await;
    second.submit_payment(0, create_transfers(&[(1, 5)]));
    second.run_ticks(3);
    second.cluster.archive_and_prune().await;
    scan_archive(&second).await.unwrap();
    let name = "epoch-1/master/000000000/000000000001";
    fs::copy(
        get_object_path(&first, name),
        get_object_path(&second, name),
    )
    .unwrap();
    let error = scan_archive(&second).await.unwrap_err().to_string();
    assert!(
        error.contains("3 and 4 are on different branches"),
        "{error}"
    );
}

#[tokio::test]
async fn balances_do_not_come_from_an_archived_branch_that_a_recovery_abandoned() {
    let (abandoned, kept) = (create_branch(10, 5).await, create_branch(20, 8).await);
    abandoned.cluster.archive_and_prune().await;
    recover_onto(&abandoned, &kept, Vec::new());
    let directory = tempdir().unwrap();
    let mut config = abandoned.cluster.create_config(directory.path());
    config.load_opening_state = Arc::new(|_| None);
    let (_running, client) = abandoned.cluster.connect_indexer(config).await;
    let page = wait_for_balances(&client, 1).await;
    assert_eq!(
        (page.opening_balance, page.closing_balance),
        (Some(OPENING_BALANCE), Some(OPENING_BALANCE + 20))
    );
}
