//! A client that stops reading its results on a collator's port does not stop the shard.

use std::time::Duration;

use crate::common::{TIMEOUT, create_address, create_local_options};
use h2::{RecvStream, SendStream};
use prost::{Message, bytes::Bytes};
use rubicon_client::{
    get_unix_time_ms,
    proto::{GetAccountRequest, SubmitRequest, rubicon_client::RubiconClient},
};
use rubicon_deploy::{ChainSpec, LocalCluster};
use rubicon_ledger::{Action, PaymentContent, Recipient};
use rubicon_types::{Hash, TICK_MS, derive_account_key};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

const STREAM_COUNT: usize = 60;
/// Half of a stream's window, and the size from which the server's encoder yields a chunk.
const READ_BYTES: usize = 32 << 10;

/// Returns a framed request whose results need the shard's state, except for the last one.
fn encode_request(chain_id: Hash) -> Bytes {
    let sign_expired_payment = |index| {
        let key = derive_account_key(2, index);
        let content = PaymentContent {
            sender: key.address(),
            sequence: 0,
            allow_gaps: false,
            uses_key_sequence: false,
            nonce: None,
            max_fee: None,
            expires_at_ms: get_unix_time_ms() - 60_000,
            reference: Vec::new(),
            action: Action::Transfers(vec![Recipient {
                address: create_address(0),
                amount: 1,
            }]),
        };
        content.sign(&chain_id, &key).unwrap().as_bytes().clone()
    };
    let payments = (0..12).map(sign_expired_payment);
    let message = SubmitRequest {
        chain_id: chain_id.0.to_vec().into(),
        shard: Some(0),
        include_evidence: true,
        payments: payments.chain([Bytes::from("malformed")]).collect(),
        ..SubmitRequest::default()
    }
    .encode_to_vec();
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message]
        .concat()
        .into()
}

/// Opens `Submit` streams on one connection, whose own window never fills.
async fn open_streams(url: &str, request: &Bytes) -> Vec<(SendStream<Bytes>, RecvStream)> {
    let socket = (TcpStream::connect(url.trim_start_matches("http://")).await).unwrap();
    socket.set_nodelay(true).unwrap();
    let mut builder = h2::client::Builder::new();
    let handshake = builder
        .initial_connection_window_size(1 << 30)
        .handshake(socket);
    let (mut client, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let mut calls = Vec::new();
    for _ in 0..STREAM_COUNT {
        let head = http::Request::post(format!("{url}/rubicon.v1.Rubicon/Submit"))
            .header("content-type", "application/grpc")
            .body(());
        client = client.ready().await.unwrap();
        let (response, mut sender) = client.send_request(head.unwrap(), false).unwrap();
        sender.send_data(request.clone(), false).unwrap();
        calls.push(async { (sender, response.await.unwrap().into_body()) });
    }
    futures::future::join_all(calls).await
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_answers_reads_while_a_client_reads_its_results_slowly() {
    let directory = tempfile::tempdir().unwrap();
    let address = derive_account_key(1, 0).address();
    let spec = ChainSpec {
        opening_balances: [(address, 1)].into(),
        ..ChainSpec::for_test_chain(1, 1, 1)
    };
    let cluster = LocalCluster::create(&spec, directory.path(), create_local_options()).unwrap();
    cluster.supervisor.start_all().unwrap();
    cluster.supervisor.wait_until_ready(TIMEOUT).unwrap();
    let deployment = cluster.supervisor.deployment();
    let url = deployment.topology.nodes[0].api_url.clone().unwrap();
    let mut stub = RubiconClient::connect(url.clone()).await.unwrap();
    let request = encode_request(deployment.genesis.compute_chain_id());
    let mut streams = open_streams(&url, &request).await;
    for round in 0..4 {
        for _ in 0..if round == 0 { 75 } else { 15 } {
            // The collator may end a stream that exceeds its budget.
            streams.retain_mut(|(sender, _)| sender.send_data(request.clone(), false).is_ok());
            // Separate requests get separate responses.
            sleep(Duration::from_millis(90)).await;
        }
        // The owner locks its state just after each tick.
        sleep(Duration::from_millis(
            TICK_MS - (get_unix_time_ms() + 2 - 2 * (round % 3)) % TICK_MS,
        ))
        .await;
        for (_, receiver) in &mut streams {
            while let Some(Some(Ok(_))) = futures::FutureExt::now_or_never(receiver.data()) {}
            let window = receiver.flow_control();
            let _ = window.release_capacity(READ_BYTES.min(window.used_capacity()));
            std::thread::sleep(Duration::from_micros(100));
        }
        sleep(Duration::from_millis(TICK_MS + 100)).await;
        let read = stub.get_account(GetAccountRequest {
            address: address.0.to_vec().into(),
            reader_height: Some(0),
            ..GetAccountRequest::default()
        });
        let response = timeout(Duration::from_secs(20), read).await;
        response
            .expect("the owner answers no read for 20 s")
            .unwrap();
    }
    assert!(!streams.is_empty());
}
