//! A client that stops reading keeps no call open on another server, and loses nothing.

use rubicon_client::{
    evidence::Evidence,
    proto::{ExportBlocksRequest, LedgerEntry, StatementPage, WatchAccountRequest},
};
use rubicon_types::{Hash, Header, decode, encode};
use tonic::transport::Channel;

use super::*;

const WINDOW_BYTES: u32 = 1024;
/// More messages than the window and the gateway buffer together.
const MESSAGE_COUNT: u8 = 50;

async fn connect_with_small_window(
    chain_info: &ChainInfo,
    config: GatewayConfig,
) -> RubiconClient<Channel> {
    let address = start_gateway(chain_info, config).await;
    let endpoint = Endpoint::from_shared(format!("http://{address}")).unwrap();
    let endpoint = endpoint.initial_stream_window_size(WINDOW_BYTES);
    RubiconClient::new(endpoint.connect().await.unwrap())
}

#[tokio::test]
async fn paused_subscriber_releases_its_indexer_call_and_resumes_by_cursor() {
    let (mut chain_info, [indexer, _]) = start_collators();
    chain_info.indexer_urls = vec![chain_info.collator_urls[0].clone()];
    let pages = Vec::from_iter((1..=MESSAGE_COUNT).map(|page_count| StatementPage {
        entries: vec![LedgerEntry::default(); 1000],
        next_cursor: vec![page_count].into(),
        ..StatementPage::default()
    }));
    let request = WatchAccountRequest {
        address: vec![1; 32].into(),
        ..WatchAccountRequest::default()
    };
    let mut stub = connect_with_small_window(&chain_info, GatewayConfig::default()).await;
    let mut received = stub.watch_account(request).await.unwrap().into_inner();
    let serve_call = async || {
        let (request, responder) = indexer.subscriptions.accept_call().await;
        for page in &pages[request.cursor.first().map_or(0, |&count| count.into())..] {
            let _ = responder.send(Ok(page.clone()));
        }
        wait_for(responder.closed()).await;
    };
    serve_call().await;
    let read_pages = async {
        for page in &pages {
            assert!(received.message().await.unwrap().as_ref() == Some(page));
        }
    };
    tokio::select! {
        () = read_pages => {}
        () = async { loop { serve_call().await } } => {}
    }
}

#[tokio::test]
async fn paused_export_releases_its_collator_call_and_resumes_by_height() {
    // Above the mock chain's height, so that the gateway waits for one collator.
    const FIRST_HEIGHT: u64 = 1000;
    let (chain_info, [_owner, standby]) = start_collators();
    let mut parent_hash = Hash::ZERO;
    let blocks = Vec::from_iter((FIRST_HEIGHT..).take(MESSAGE_COUNT.into()).map(|height| {
        let block = mock::evidence::prove_child_block(height, parent_hash, &Default::default());
        parent_hash = decode::<Header>(&block.header).unwrap().hash();
        block
    }));
    let request = ExportBlocksRequest {
        from_height: FIRST_HEIGHT,
        follow: true,
        ..ExportBlocksRequest::default()
    };
    let mut stub = connect_with_small_window(&chain_info, GatewayConfig::default()).await;
    let mut received = stub.export_blocks(request).await.unwrap().into_inner();
    let serve_call = async || {
        let (request, responder) = standby.exports.accept_call().await;
        for block in &blocks[(request.from_height - FIRST_HEIGHT) as usize..] {
            let _ = responder.send(Ok(block.clone()));
        }
        wait_for(responder.closed()).await;
    };
    serve_call().await;
    let read_blocks = async {
        for block in &blocks {
            assert_eq!(
                received.message().await.unwrap().unwrap().height,
                block.height
            );
        }
    };
    tokio::select! {
        () = read_blocks => {}
        () = async { loop { serve_call().await } } => {}
    }
}

#[tokio::test]
async fn unread_evidence_stays_within_the_byte_budget() {
    const PAYMENT_COUNT: usize = 100;
    let (chain_info, [owner, _]) = start_collators();
    // One connection may hold 3 MiB.
    let config = GatewayConfig {
        max_buffered_mib: 8,
        ..GatewayConfig::default()
    };
    let payments = Vec::from_iter((1..=PAYMENT_COUNT as u64).map(mock::create_payment));
    let request = SubmitRequest {
        chain_id: chain_info.chain_id.clone(),
        payments: payments
            .iter()
            .map(|payment| payment.as_bytes().clone())
            .collect(),
        include_evidence: true,
        wait_level: rubicon_client::proto::WaitLevel::Debited.into(),
        ..SubmitRequest::default()
    };
    let mut stub = connect_with_small_window(&chain_info, config).await;
    let mut responses = stub
        .submit(tokio_stream::once(request))
        .await
        .unwrap()
        .into_inner();
    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, PAYMENT_COUNT).await;
    for (index, payment) in (0..).zip(&payments) {
        let mut response = mock::evidence::prove_execution(index, payment);
        let mut evidence: Evidence = decode(&response.evidence).unwrap();
        let copy_count = 50_000 / encode(&evidence.outcomes).len();
        evidence.outcomes = vec![evidence.outcomes[0].clone(); copy_count];
        response.evidence = encode(&evidence).into();
        responder.send(Ok(response)).unwrap();
    }
    wait_for(responder.closed()).await;
    let (mut result_count, mut evidence_bytes) = (0, 0);
    while let Some(response) = wait_for(responses.message()).await.unwrap() {
        result_count += response.results.len();
        evidence_bytes += response.evidence.len();
    }
    assert_eq!(result_count, PAYMENT_COUNT);
    assert!(
        (1 << 20..3 << 20).contains(&evidence_bytes),
        "the gateway kept {evidence_bytes} bytes of evidence"
    );
}
