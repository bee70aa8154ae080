//! Runs an indexer against mock collators, and queries it through the SDK.

mod damage;
mod gaps;
mod mock;
mod unreachable;

use rubicon_client::{
    Client, Code,
    proto::{
        ChainInfo, EntryKind, ExportBlocksRequest, GetStatementRequest, GetTraceRequest,
        LedgerEntry, PaymentLocator, PaymentStatus, PaymentTrace, WatchAccountRequest,
        rubicon_server::Rubicon,
    },
};
use rubicon_indexer::Indexer;
use rubicon_types::{Action, Genesis, Hash, SignedPayment};
use tempfile::tempdir;
use tonic::{Request, Response};

use crate::mock::{
    MockChain, RunningIndexer, SHARD_COUNT, create_transfers, get_address, wait_until,
};

/// Account 1 forwards half to account 2, which is closed. Account 3 gets a backlog of three blocks.
/// Returns a payment to accounts 1, 3 and a new one, which queues behind that backlog.
fn submit_traffic(chain: &mut MockChain) -> SignedPayment {
    chain.submit(
        1,
        Action::SetForwarding {
            target: get_address(2),
            share_basis_points: 5000,
        },
    );
    chain.submit(2, Action::Close);
    (0..5).for_each(|_| drop(chain.submit(4, create_transfers(&[(3, 1); 255]))));
    chain.run_ticks(1);
    chain.submit(0, create_transfers(&[(1, 100), (3, 7), (50, 9)]))
}

async fn get_status(client: &Client, payment: &SignedPayment) -> PaymentStatus {
    client
        .get_status(&PaymentLocator::from_payment(payment))
        .await
        .unwrap()
        .status()
}

async fn get_trace(client: &Client, payment: &SignedPayment) -> PaymentTrace {
    client
        .get_trace(&GetTraceRequest {
            id: payment.id().0.to_vec().into(),
            ..Default::default()
        })
        .await
        .unwrap()
}

fn create_statement_request(account: u64) -> GetStatementRequest {
    GetStatementRequest {
        address: get_address(account).0.to_vec().into(),
        ..Default::default()
    }
}

async fn read_statement(
    client: &Client,
    account: u64,
    limit: u32,
    newest_first: bool,
) -> Vec<LedgerEntry> {
    let mut request = GetStatementRequest {
        limit,
        newest_first,
        ..create_statement_request(account)
    };
    let mut entries = Vec::new();
    loop {
        let page = client.get_statement(&request).await.unwrap();
        assert!(page.entries.len() <= limit as usize);
        entries.extend(page.entries);
        request.cursor = page.next_cursor;
        if !page.has_more {
            return entries;
        }
    }
}

/// Prunes the collators, and requires the indexer to export the same bytes from `from_height` on.
async fn check_export(chain: &MockChain, client: &Client, from_height: u64) {
    chain.history.lock().unwrap().pruned_height = chain.get_height();
    for shard in 0..SHARD_COUNT.into() {
        let to_height = Some(chain.get_height());
        let mut blocks = client.export_blocks(ExportBlocksRequest {
            shard,
            from_height,
            to_height,
            follow: true,
            headers_only: false,
        });
        for height in from_height..=chain.get_height() {
            let block = blocks.recv().await.unwrap().unwrap();
            assert_eq!(
                block.trace,
                chain.history.lock().unwrap().traces[height as usize - 1][shard as usize]
            );
        }
    }
}

#[tokio::test]
async fn payment_is_traced_through_a_backlog_a_forward_and_a_bounce() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = submit_traffic(&mut chain);
    chain.run_ticks(2);
    let running = RunningIndexer::start(&chain, directory.path()).await;
    let client = &running.client;
    assert_eq!(get_status(client, &payment).await, PaymentStatus::Debited);
    let partial = get_trace(client, &payment).await;
    assert_eq!((partial.is_complete, partial.entries.len()), (false, 3));

    chain.run_ticks(3);
    running.wait_until_synced(&chain).await;
    let trace = get_trace(client, &payment).await;
    assert!(
        trace.is_complete
            && trace
                .entries
                .iter()
                .all(|entry| entry.reference == payment.reference())
    );
    let mut entries: Vec<_> = trace
        .entries
        .iter()
        .map(|entry| {
            (
                entry.height,
                entry.kind(),
                entry.amount,
                entry.emitted_amount,
                entry.outcome.as_str(),
            )
        })
        .collect();
    entries.sort_unstable();
    let expected = [
        (2, EntryKind::Debit, 116, 0, "executed"),
        (3, EntryKind::Credit, 9, 0, "credited"),
        (3, EntryKind::Credit, 100, 50, "forwarded"),
        (4, EntryKind::Credit, 7, 0, "credited"),
        (4, EntryKind::Forward, 50, 50, "bounced"),
        (5, EntryKind::Bounce, 50, 0, "credited"),
    ];
    assert_eq!(entries, expected);

    let receipt = client
        .get_receipt(&PaymentLocator::from_id(payment.id(), None))
        .await
        .unwrap();
    client.verifier().verify_receipt(&receipt).unwrap();
    assert_eq!(receipt.result.unwrap().status(), PaymentStatus::Settled);
    check_export(&chain, client, 1).await;
}

#[tokio::test]
async fn status_distinguishes_failed_superseded_expired_and_undecided() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let skipped = chain.sign(0, create_transfers(&[(1, 1)]));
    let failed = chain.submit(0, create_transfers(&[(1, u64::MAX)]));
    let unsent = chain.sign(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(3);
    let running = RunningIndexer::start(&chain, directory.path()).await;
    let client = &running.client;
    assert_eq!(get_status(client, &failed).await, PaymentStatus::Failed);
    assert_eq!(
        get_status(client, &skipped).await,
        PaymentStatus::Superseded
    );
    assert!(!get_status(client, &unsent).await.is_final());

    // A later payment does not change an answer that has become final.
    chain.run_ticks(1);
    chain.submit(0, create_transfers(&[(1, 1)]));
    chain.run_ticks(1);
    running.wait_until_synced(&chain).await;
    assert_eq!(get_status(client, &unsent).await, PaymentStatus::Expired);
    assert_eq!(
        get_status(client, &skipped).await,
        PaymentStatus::Superseded
    );

    // An id that shares its indexed prefix with a stored payment is another payment.
    let mut other_id = *failed.id();
    other_id.0[31] ^= 1;
    let error = client
        .get_trace(&GetTraceRequest {
            id: other_id.0.to_vec().into(),
            ..Default::default()
        })
        .await
        .unwrap_err();
    assert_eq!(error.code, Code::NotFound);
}

#[tokio::test]
async fn receipt_decides_a_failed_result_while_the_indexer_lags() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payments = [
        (u64::MAX, PaymentStatus::Failed),
        (1, PaymentStatus::Settled),
    ]
    .map(|(amount, status)| (chain.submit(0, create_transfers(&[(1, amount)])), status));
    chain.run_ticks(2);
    let running = RunningIndexer::start(&chain, directory.path()).await;
    // An indexer of a chain without blocks knows no payment.
    let (empty_chain, empty_directory) = (MockChain::start().await, tempdir().unwrap());
    let lagging = RunningIndexer::start(&empty_chain, empty_directory.path()).await;
    let client = Client::from_chain_info(ChainInfo {
        indexer_urls: lagging.client.chain_info().indexer_urls.clone(),
        ..chain.chain_info.clone()
    })
    .unwrap();
    for (payment, expected) in payments {
        let locator = PaymentLocator::from_payment(&payment);
        let mut receipt = running.client.get_receipt(&locator).await.unwrap();
        receipt.result = Some(rubicon_client::proto::PaymentResult::default());
        chain.history.lock().unwrap().receipt = Some(receipt);
        let result = async { client.get_status(&locator).await.unwrap() };
        assert_eq!(result.await.status(), expected);
    }
}

#[tokio::test]
async fn statement_pages_cover_every_entry_once_in_both_directions() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    submit_traffic(&mut chain);
    chain.submit(3, create_transfers(&[(0, 5)]));
    chain.run_ticks(5);
    let running = RunningIndexer::start(&chain, directory.path()).await;
    let entries = read_statement(&running.client, 3, 1000, false).await;
    assert_eq!(entries.len(), 5 * 255 + 2);
    assert!(entries.is_sorted_by(|left, right| left.logical_time < right.logical_time));
    let debits: Vec<_> = entries
        .iter()
        .filter(|entry| entry.kind() == EntryKind::Debit)
        .collect();
    assert_eq!((debits.len(), debits[0].amount, debits[0].fee), (1, 5, 1));
    assert_eq!(read_statement(&running.client, 3, 77, false).await, entries);
    assert!(
        read_statement(&running.client, 3, 100, true)
            .await
            .iter()
            .rev()
            .eq(&entries)
    );
    assert!(
        read_statement(&running.client, 99, 10, false)
            .await
            .is_empty()
    );

    for newest_first in [false, true] {
        let read_page = async |cursor: Vec<u8>| {
            let request = GetStatementRequest {
                cursor: cursor.into(),
                newest_first,
                ..create_statement_request(3)
            };
            let page = running.indexer.get_statement(Request::new(request)).await;
            page.map(Response::into_inner)
                .map_err(|status| status.code())
        };
        assert_eq!(
            read_page(vec![1; 3]).await.unwrap_err(),
            Code::InvalidArgument
        );
        // Going backwards from above the tip would skip the entries in between.
        assert_eq!(
            read_page(vec![255; 8]).await.map(|page| page.entries.len()),
            if newest_first {
                Err(Code::Unavailable)
            } else {
                Ok(0)
            }
        );
        assert_eq!(
            read_page(vec![0; 8]).await.unwrap().entries.is_empty(),
            newest_first
        );
    }
}

#[tokio::test]
async fn subscription_resumes_from_its_cursor_after_a_restart() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let mut request = WatchAccountRequest {
        address: get_address(1).0.to_vec().into(),
        ..Default::default()
    };
    for amount in [10, 20] {
        let running = RunningIndexer::start(&chain, directory.path()).await;
        let mut pages = running.client.watch_account(request.clone());
        assert!(pages.recv().await.unwrap().unwrap().entries.is_empty());
        chain.submit(0, create_transfers(&[(1, amount)]));
        chain.run_ticks(2);
        let page = pages.recv().await.unwrap().unwrap();
        assert_eq!(
            page.entries
                .iter()
                .map(|entry| entry.amount)
                .collect::<Vec<_>>(),
            [amount]
        );
        request.cursor = page.next_cursor;
        drop((pages, running));
        // The restarted indexer must not need the blocks that it has.
        chain.history.lock().unwrap().pruned_height = chain.get_height();
        wait_until(|| Indexer::open(directory.path(), chain.chain_info.clone()).ok()).await;
    }

    let genesis = Genesis {
        name: "other".to_owned(),
        ..serde_json::from_str(&chain.chain_info.genesis_json).unwrap()
    };
    chain.chain_info.chain_id = genesis.compute_chain_id().0.to_vec().into();
    chain.chain_info.genesis_json = serde_json::to_string(&genesis).unwrap();
    let error = Indexer::open(directory.path(), chain.chain_info.clone())
        .err()
        .unwrap();
    assert!(
        error
            .to_string()
            .starts_with("the history database has chain id"),
        "{error}"
    );
}

#[tokio::test]
async fn pruned_history_is_reported_as_a_gap() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let payment = submit_traffic(&mut chain);
    chain.run_ticks(5);
    chain.history.lock().unwrap().pruned_height = 2;
    let running = RunningIndexer::start(&chain, directory.path()).await;
    let client = &running.client;
    let page = client
        .get_statement(&create_statement_request(50))
        .await
        .unwrap();
    assert_eq!(gaps::list_gaps(&page), [(1, 2)]);
    assert_eq!(
        (
            page.entries[0].amount,
            Hash(page.entries[0].payment_id[..].try_into().unwrap())
        ),
        (9, *payment.id())
    );
    // Its expiry has passed and its debit is not stored, but it did run.
    assert_eq!(get_status(client, &payment).await, PaymentStatus::Pruned);
    let error = client
        .get_trace(&GetTraceRequest {
            id: payment.id().0.to_vec().into(),
            ..Default::default()
        })
        .await
        .unwrap_err();
    assert_eq!(error.code, Code::OutOfRange);
    check_export(&chain, client, 3).await;
    let mut blocks = client.export_blocks(ExportBlocksRequest::default());
    assert_eq!(blocks.recv().await.unwrap_err().code, Code::OutOfRange);
}

#[tokio::test]
async fn gap_leaves_undecided_only_the_payments_that_it_may_hide() {
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    let action = || create_transfers(&[(1, 1)]);
    let hidden = chain.submit(0, action());
    chain.run_ticks(2);
    let [_, skipped, _, unsent] = [true, false, true, false].map(|is_sent| match is_sent {
        true => chain.submit(0, action()),
        false => chain.sign(0, action()),
    });
    let without_predecessor = chain.sign(5, action());
    chain.run_ticks(4);
    chain.history.lock().unwrap().pruned_height = 2;
    let running = RunningIndexer::start(&chain, directory.path()).await;
    for (payment, expected) in [
        (hidden, PaymentStatus::Pruned),
        (skipped, PaymentStatus::Superseded),
        (unsent, PaymentStatus::Expired),
        (without_predecessor, PaymentStatus::Pruned),
    ] {
        let locator = PaymentLocator::from_payment(&payment);
        let result = running.client.get_status(&locator).await;
        assert_eq!(result.unwrap().status(), expected);
    }
}

#[tokio::test]
async fn altered_traces_never_reach_the_store() {
    /// Flips a bit that depends on the trace, and differs between attempts.
    fn flip_bit(trace: &mut [u8]) {
        static ATTEMPT: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
        let attempt = ATTEMPT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let index = trace.len() - 1 - attempt * 37 % trace.len();
        trace[index] ^= 1 << (attempt % 8);
    }
    let (mut chain, directory) = (MockChain::start().await, tempdir().unwrap());
    chain.history.lock().unwrap().damage_trace = Some(flip_bit);
    submit_traffic(&mut chain);
    for tick in 0..40 {
        chain.submit(tick % 8, create_transfers(&[(tick % 3, 10)]));
        chain.run_ticks(1);
    }
    let running = RunningIndexer::start(&chain, directory.path()).await;
    check_export(&chain, &running.client, 1).await;
}
