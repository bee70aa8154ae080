//! An archive or indexer that holds damaged blocks, or blocks that are not on the chain.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use futures::TryStreamExt;
use rubicon_client::{
    Code,
    proto::{ExportBlocksRequest, rubicon_server::Rubicon},
};
use rubicon_indexer::{ArchiveScanner, IndexerError};
use rubicon_types::ShardSet;
use tempfile::tempdir;

use crate::{
    chain::{MockChain, OPENING_BALANCE, SHARD_COUNT, create_transfers},
    create_statement_request,
    faults::{read_amounts, recover_onto},
    list_gaps, wait_for_balances,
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

#[tokio::test]
async fn damaged_master_object_hides_only_its_own_heights() {
    let mut chain = MockChain::start().await;
    for _ in 0..3 {
        chain.submit_payment(0, create_transfers(&[(1, 10)]));
        chain.run_ticks(4);
        chain.cluster.archive_and_prune().await;
    }
    chain.run_ticks(1);
    let path = get_object_path(&chain, "epoch-1/master/000000000/000000000005");
    fs::write(path, [1, 2, 3]).unwrap();
    for retention in [None, Some(Duration::from_secs(3600))] {
        let directory = tempdir().unwrap();
        let mut config = chain.cluster.create_config(directory.path());
        config.retention = retention;
        let (running, client) = chain.cluster.connect_indexer(config).await;
        let page = client
            .get_statement(&create_statement_request(1))
            .await
            .unwrap();
        assert_eq!((page.entries.len(), list_gaps(&page)[0].0), (2, 5));
        let request = tonic::Request::new(ExportBlocksRequest::default());
        let blocks = running.indexer.export_blocks(request).await.unwrap();
        let result = blocks.into_inner().try_collect::<Vec<_>>().await;
        assert_eq!(result.unwrap_err().code(), Code::OutOfRange);
    }
}

#[tokio::test]
async fn indexer_that_missed_a_recovery_does_not_answer_a_client_that_knows_it() {
    let (abandoned, kept) = (create_branch(10, 8).await, create_branch(20, 4).await);
    recover_onto(&kept, &kept, Vec::new());
    let (mut indexers, mut servers) = (Vec::new(), Vec::new());
    for chain in [&abandoned, &kept] {
        let directory = tempdir().unwrap();
        let config = chain.cluster.create_config(directory.path());
        let mut running = chain.cluster.start_indexer(config).await;
        servers.push(running.serve_api().await);
        indexers.push((running, directory));
    }
    let client = kept.cluster.create_client(&servers);
    let starts = kept.cluster.replica.lock().unwrap().epoch_starts.clone();
    (client.verifier().finality().add_epoch_starts(&starts)).unwrap();
    assert_eq!(read_amounts(&client, &[]).await.unwrap(), [20]);
}
