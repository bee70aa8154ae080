//! One shard's collators stop serving blocks, or serve them slowly, while the chain goes on.

use std::{path::Path, time::Duration};

use futures::StreamExt;
use rubicon_client::{
    Code,
    proto::{
        ExportBlocksRequest, PaymentLocator, PaymentStatus, WatchAccountRequest,
        rubicon_server::Rubicon,
    },
};
use rubicon_indexer::Indexer;
use rubicon_types::SignedPayment;
use tempfile::tempdir;
use tonic::Request;

use crate::{
    check_export, create_statement_request,
    gaps::list_gaps,
    get_status,
    mock::{MockChain, RunningIndexer, SHARD_COUNT, create_transfers, get_address, wait_until},
    read_statement, submit_traffic,
};

/// The `position`-th funded account of `shard`.
pub fn find_account(shard: u8, position: usize) -> u64 {
    let mut accounts = (0..).filter(|&index| get_address(index).shard(SHARD_COUNT).0 == shard);
    accounts.nth(position).unwrap()
}

struct Outage {
    chain: MockChain,
    running: RunningIndexer,
    /// An account of shard 0 that receives 1 from its own shard, 2 from shard 1, and then 3 from its own.
    recipient: u64,
    last_payment: SignedPayment,
}

/// Makes shard 1 unreachable from height 2, and waits until shard 0 is indexed up to height 6.
async fn start_outage(directory: &Path) -> Outage {
    let mut chain = MockChain::start().await;
    chain.run_ticks(1);
    let running = RunningIndexer::start(&chain, directory).await;
    chain.history.lock().unwrap().unreachable_shard = Some(1);
    let recipient = find_account(0, 1);
    let [_, _, last_payment] = [(0, 1), (1, 2), (0, 3)].map(|(shard, amount)| {
        let payment = chain.submit(
            find_account(shard, 0),
            create_transfers(&[(recipient, amount)]),
        );
        chain.run_ticks(1);
        payment
    });
    chain.run_ticks(2);
    wait_for_shard(&running, &chain, 0).await;
    Outage {
        chain,
        running,
        recipient,
        last_payment,
    }
}

pub async fn wait_for_shard(running: &RunningIndexer, chain: &MockChain, shard: u32) {
    let request = ExportBlocksRequest {
        shard,
        from_height: chain.get_height(),
        follow: true,
        headers_only: true,
        ..Default::default()
    };
    let mut blocks = running
        .indexer
        .export_blocks(Request::new(request))
        .await
        .unwrap()
        .into_inner();
    let block = tokio::time::timeout(Duration::from_secs(60), blocks.next());
    block
        .await
        .expect("the shard is not indexed")
        .unwrap()
        .unwrap();
}

async fn read_amounts(running: &RunningIndexer, account: u64) -> Vec<u64> {
    let entries = read_statement(&running.client, account, 10, false).await;
    entries.iter().map(|entry| entry.amount).collect()
}

#[tokio::test]
async fn other_shards_are_indexed_and_no_entry_is_skipped() {
    let directory = tempdir().unwrap();
    let Outage {
        mut chain,
        running,
        recipient,
        last_payment,
    } = start_outage(directory.path()).await;
    let client = &running.client;
    assert_eq!(running.indexer.get_master_height(), 1);
    assert_eq!(
        get_status(client, &last_payment).await,
        PaymentStatus::Settled
    );
    let receipt = client
        .get_receipt(&PaymentLocator::from_payment(&last_payment))
        .await
        .unwrap();
    client.verifier().verify_receipt(&receipt).unwrap();
    assert_eq!(receipt.result.unwrap().settled_master_height, 6);
    assert_eq!(read_amounts(&running, find_account(0, 0)).await, [1, 3]);

    let mut request = create_statement_request(recipient);
    let page = client.get_statement(&request).await.unwrap();
    assert_eq!((page.entries.len(), page.has_more), (1, true));
    request.cursor = page.next_cursor;
    let error = running
        .indexer
        .get_statement(Request::new(request.clone()))
        .await
        .unwrap_err();
    assert_eq!(error.code(), Code::Unavailable);

    let mut pages = client.watch_account(WatchAccountRequest {
        send_heartbeats: false,
        address: request.address,
        cursor: request.cursor,
    });
    chain.history.lock().unwrap().unreachable_shard = None;
    chain.run_ticks(1);
    assert_eq!(pages.recv().await.unwrap().unwrap().entries[0].amount, 2);
    running.wait_until_synced(&chain).await;
    assert_eq!(read_amounts(&running, recipient).await, [1, 2, 3]);
    check_export(&chain, client, 1).await;
}

#[tokio::test]
async fn restart_during_an_outage_completes_the_history() {
    let directory = tempdir().unwrap();
    let Outage {
        mut chain,
        running,
        recipient,
        ..
    } = start_outage(directory.path()).await;
    drop(running);
    wait_until(|| Indexer::open(directory.path(), chain.chain_info.clone()).ok()).await;
    chain.run_ticks(1);
    let running = RunningIndexer::start_unsynced(&chain, directory.path()).await;
    wait_for_shard(&running, &chain, 0).await;
    chain.history.lock().unwrap().unreachable_shard = None;
    running.wait_until_synced(&chain).await;
    assert_eq!(read_amounts(&running, recipient).await, [1, 2, 3]);
    check_export(&chain, &running.client, 1).await;
}

#[tokio::test]
async fn blocks_pruned_during_an_outage_become_a_gap() {
    let directory = tempdir().unwrap();
    let Outage {
        chain,
        running,
        recipient,
        last_payment,
    } = start_outage(directory.path()).await;
    {
        let mut history = chain.history.lock().unwrap();
        (history.pruned_height, history.unreachable_shard) = (4, None);
    }
    running.wait_until_synced(&chain).await;
    let page = running
        .client
        .get_statement(&create_statement_request(recipient))
        .await
        .unwrap();
    assert_eq!(list_gaps(&page), [(2, 4)]);
    assert_eq!(read_amounts(&running, recipient).await, [1, 2, 3]);
    assert_eq!(
        get_status(&running.client, &last_payment).await,
        PaymentStatus::Settled
    );
}

#[tokio::test]
async fn gap_starts_although_confirming_it_exceeds_the_shard_timeout() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(3);
    {
        let mut history = chain.history.lock().unwrap();
        (history.pruned_height, history.pruned_answer_delay) = (1, Duration::from_millis(1300));
    }
    let running = RunningIndexer::start(&chain, directory.path()).await;
    check_export(&chain, &running.client, 2).await;
}

/// Twice the block interval, and below every timeout for a single block.
pub const SLOW_EXPORT_DELAY: Duration = Duration::from_millis(1200);

#[tokio::test]
async fn slow_shard_does_not_set_the_pace_of_the_others() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    submit_traffic(&mut chain);
    chain.run_ticks(100);
    chain.history.lock().unwrap().get_export_delay = Some(|shard, _| SLOW_EXPORT_DELAY * shard);
    let running = RunningIndexer::start_unsynced(&chain, directory.path()).await;
    wait_for_shard(&running, &chain, 0).await;
    assert!(running.indexer.get_master_height() < chain.get_height());
    chain.history.lock().unwrap().get_export_delay = None;
    running.wait_until_synced(&chain).await;
    chain.run_ticks(2);
    running.wait_until_synced(&chain).await;
    check_export(&chain, &running.client, 1).await;
    drop(running);
    // The row counts show that no block was committed twice.
    wait_until(|| Indexer::open(directory.path(), chain.chain_info.clone()).ok()).await;
}

#[tokio::test]
async fn slow_standby_is_left_for_the_owner() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.run_ticks(100);
    chain.history.lock().unwrap().get_export_delay =
        Some(|_, is_standby| SLOW_EXPORT_DELAY * is_standby.into());
    let running = RunningIndexer::start(&chain, directory.path()).await;
    check_export(&chain, &running.client, 1).await;
}
