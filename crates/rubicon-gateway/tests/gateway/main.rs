//! The gateway's own behaviour, in front of mock collators.

mod account_batches;
mod byzantine;
mod exports;
mod forks;
#[path = "../../../rubicon-client/tests/mock/mod.rs"]
mod mock;
mod paused_readers;
mod private_reads;
mod resends;
mod statements;
mod unary_calls;

use std::{net::SocketAddr, num::NonZeroU32};

use mock::{read_payments, send_results, start_collators, wait_for};
use rubicon_client::{
    Code,
    proto::{
        ChainInfo, GetChainInfoRequest, PaymentStatus, Reason, SubmitRequest, WatchRoutingRequest,
        rubicon_client::RubiconClient,
    },
};
use rubicon_gateway::{Gateway, GatewayConfig, TlsConfig};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};

async fn start_gateway(chain_info: &ChainInfo, config: GatewayConfig) -> SocketAddr {
    let gateway = Gateway::new(chain_info.clone(), config).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move { gateway.serve(listener).await });
    address
}

async fn send_raw_request(address: SocketAddr, request: &str) -> String {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    wait_for(stream.read_to_string(&mut response))
        .await
        .unwrap();
    response
}

async fn send_request(address: SocketAddr, target: &str, body: &str) -> (u16, Value) {
    let request = format!(
        "{target} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    let response = send_raw_request(address, &request).await;
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.parse().unwrap())
}

#[tokio::test]
async fn stream_keeps_its_indexes_across_a_failover() {
    let (chain_info, [owner, standby]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let create_request = |chain_id: &[u8], payments: &[&'static str]| SubmitRequest {
        chain_id: chain_id.to_vec().into(),
        payments: payments.iter().map(|&payment| payment.into()).collect(),
        ..SubmitRequest::default()
    };
    let requests = [
        create_request(&[9; 32], &["a"]),
        create_request(&chain_info.chain_id, &["b", "c"]),
    ];
    let mut responses = stub
        .submit(tokio_stream::iter(requests))
        .await
        .unwrap()
        .into_inner();
    let mut receive_result = async || {
        let result = wait_for(responses.message())
            .await
            .unwrap()?
            .results
            .remove(0);
        Some((result.index, result.reason()))
    };
    assert_eq!(receive_result().await, Some((0, Reason::WrongChain)));

    let (mut old_requests, old_responder) = owner.submissions.accept_call().await;
    assert_eq!(read_payments(&mut old_requests, 2).await, ["b", "c"]);
    send_results(&old_responder, &[0], PaymentStatus::Refused);
    assert_eq!(receive_result().await, Some((1, Reason::None)));
    standby.publish_summary(3, 1, 1);
    let (mut requests, responder) = standby.submissions.accept_call().await;
    assert_eq!(read_payments(&mut requests, 1).await, ["c"]);
    send_results(&responder, &[0], PaymentStatus::Refused);
    assert_eq!(receive_result().await, Some((2, Reason::None)));
    assert_eq!(receive_result().await, None);
}

#[tokio::test]
async fn invalid_requests_get_typed_json_errors() {
    let (chain_info, _collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let vectors: Value = include_str!("../../../../docs/signing-vectors.json")
        .parse()
        .unwrap();
    let alter_payment = |field: &str, value: Value| {
        let mut payment = vectors[0]["payment"].clone();
        payment["chain_id"] = hex::encode(&chain_info.chain_id).into();
        payment[field] = value;
        payment.to_string()
    };
    for (body, expected_reason) in [
        ("{".to_owned(), "malformed"),
        (alter_payment("transfers", json!([])), "malformed"),
        (alter_payment("close", json!(true)), "malformed"),
        (alter_payment("amount", json!("5")), "malformed"),
        (
            alter_payment("chain_id", json!("00".repeat(32))),
            "wrong_chain",
        ),
        (alter_payment("sequence", json!(99)), "bad_signature"),
    ] {
        let (status, result) = send_request(address, "POST /v1/payments", &body).await;
        assert_eq!(
            (status, &result["reason"]),
            (400, &json!(expected_reason)),
            "{body}"
        );
        assert_eq!(result["is_debited"], Value::Null);
    }
    let trace_target = format!("GET /v1/payments/{}/trace", "00".repeat(32));
    for (target, expected_status, expected_error) in [
        ("GET /v1/accounts/rub1typo", 400, "invalid_request"),
        ("GET /v1/shards/1/blocks", 400, "invalid_request"),
        ("POST /v1/payments?wait=never", 400, "invalid_request"),
        ("GET /v2", 404, "not_found"),
        (&trace_target, 501, "not_served"),
    ] {
        let (status, body) = send_request(address, target, "").await;
        assert_eq!(
            (status, &body["error"]),
            (expected_status, &json!(expected_error)),
            "{target}"
        );
    }
    let (_, body) = send_request(address, "GET /v1/payments/abc", "").await;
    let expected = "expected 64 hexadecimal digits, but the length is 3";
    assert!(body["message"].to_string().contains(expected), "{body}");
}

#[tokio::test]
async fn openapi_document_defines_every_schema_that_it_references() {
    let (chain_info, _collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let (_, document) = send_request(address, "GET /openapi.json", "").await;
    assert!(document["paths"]["/v1/payments"]["post"].is_object());
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let (pointer, _) = reference.split_once('"').unwrap();
        assert!(
            document.pointer(pointer).is_some(),
            "{pointer} is undefined"
        );
    }
}

#[tokio::test]
async fn limits_refuse_and_name_their_key() {
    let (chain_info, _collators) = start_collators();
    let config = GatewayConfig {
        max_subscriptions: 1,
        ..GatewayConfig::default()
    };
    let address = start_gateway(&chain_info, config).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let subscription = stub
        .watch_routing(WatchRoutingRequest::default())
        .await
        .unwrap();
    let refusal = stub
        .watch_routing(WatchRoutingRequest::default())
        .await
        .unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted);
    assert!(refusal.message().contains("max_subscriptions = 1"));
    drop(subscription);
    wait_for(async {
        while stub
            .watch_routing(WatchRoutingRequest::default())
            .await
            .is_err()
        {}
    })
    .await;

    let config = GatewayConfig {
        max_requests_per_s: NonZeroU32::MIN,
        ..GatewayConfig::default()
    };
    let address = start_gateway(&chain_info, config).await;
    let body = wait_for(async {
        loop {
            if let (429, body) = send_request(address, "GET /v1/chain", "").await {
                break body;
            }
        }
    });
    assert_eq!(body.await["retry_after_ms"], 1000);
}

#[tokio::test]
async fn request_has_at_most_65536_payments() {
    let (chain_info, _collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    for (payment_count, sequence_count, expected) in [
        (65_536, 65_536, Ok(65_536)),
        (65_537, 0, Err(Code::InvalidArgument)),
        (2_000_000, 0, Err(Code::InvalidArgument)),
        (1, 2_000_000, Err(Code::InvalidArgument)),
        (2, 0, Ok(2)),
        (2, 1, Err(Code::InvalidArgument)),
        (2, 3, Err(Code::InvalidArgument)),
    ] {
        let request = SubmitRequest {
            chain_id: vec![9; 32].into(),
            payments: vec![Default::default(); payment_count],
            min_next_sequences: vec![0; sequence_count],
            ..SubmitRequest::default()
        };
        let responses = stub.submit(tokio_stream::once(request)).await.unwrap();
        let response = wait_for(responses.into_inner().message()).await;
        let result_count = response.map(|response| response.unwrap().results.len());
        assert_eq!(result_count.map_err(|status| status.code()), expected);
    }
}

#[tokio::test]
async fn owner_changes_include_a_new_index_in_the_same_term() {
    let (chain_info, collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let request = WatchRoutingRequest {
        owner_changes_only: true,
        ..WatchRoutingRequest::default()
    };
    let mut summaries = stub.watch_routing(request).await.unwrap().into_inner();
    // Mock blocks have no parent hash, so consecutive heights would be a fork.
    for (height, owner) in [(3, 0), (5, 1)] {
        (collators.iter()).for_each(|collator| collator.publish_summary(height, owner, 0));
        let summary = wait_for(summaries.message()).await.unwrap().unwrap();
        assert_eq!(summary.shards[0].owner, u32::from(owner));
    }
}

#[tokio::test]
async fn tls_serves_clients_that_trust_the_certificate() {
    let (chain_info, _collators) = start_collators();
    let directory = tempfile::tempdir().unwrap();
    let tls = TlsConfig {
        certificate_file: directory.path().join("certificate.pem"),
        key_file: directory.path().join("key.pem"),
    };
    let config = GatewayConfig {
        tls: Some(tls.clone()),
        ..GatewayConfig::default()
    };
    let message = Gateway::new(chain_info.clone(), config.clone())
        .err()
        .unwrap()
        .to_string();
    assert!(message.contains("certificate.pem"), "{message}");

    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(tls.certificate_file, identity.cert.pem()).unwrap();
    std::fs::write(tls.key_file, identity.signing_key.serialize_pem()).unwrap();
    let address = start_gateway(&chain_info, config).await;
    let trust = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(identity.cert.pem()));
    let endpoint = Endpoint::from_shared(format!("https://{address}")).unwrap();
    let mut stub = RubiconClient::new(endpoint.tls_config(trust).unwrap().connect_lazy());
    let response = stub.get_chain_info(GetChainInfoRequest {}).await.unwrap();
    assert_eq!(response.into_inner(), chain_info);
    assert!(
        rubicon_client::Client::connect(&format!("http://{address}"))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn reflection_describes_the_service() {
    let (chain_info, _collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let endpoint = Endpoint::from_shared(format!("http://{address}")).unwrap();
    let request = ServerReflectionRequest {
        message_request: Some(MessageRequest::FileContainingSymbol(
            "rubicon.v1.Rubicon.Submit".into(),
        )),
        ..ServerReflectionRequest::default()
    };
    let mut stub = ServerReflectionClient::new(endpoint.connect_lazy());
    let responses = stub
        .server_reflection_info(tokio_stream::once(request))
        .await;
    let response = wait_for(responses.unwrap().into_inner().message()).await;
    let Some(MessageResponse::FileDescriptorResponse(files)) =
        response.unwrap().unwrap().message_response
    else {
        panic!("expected a file descriptor");
    };
    assert!(String::from_utf8_lossy(&files.file_descriptor_proto[0]).contains("SubmitRequest"));
}

#[tokio::test]
async fn cors_headers_name_only_allowed_origins() {
    const ORIGIN: &str = "https://shop.example";
    let (chain_info, _collators) = start_collators();
    for (origins, is_allowed) in [
        (vec![], false),
        (vec!["https://other.example"], false),
        (vec![ORIGIN], true),
        (vec!["*"], true),
    ] {
        let config = GatewayConfig {
            allowed_origins: origins.into_iter().map(str::to_owned).collect(),
            ..GatewayConfig::default()
        };
        let address = start_gateway(&chain_info, config).await;
        for method in ["OPTIONS", "POST"] {
            let request = format!(
                "{method} /v1/payments HTTP/1.0\r\norigin: {ORIGIN}\r\ncontent-length: 0\r\n\
                 access-control-request-method: POST\r\n\
                 access-control-request-headers: content-type\r\n\r\n"
            );
            let response = send_raw_request(address, &request).await;
            let origin = response
                .lines()
                .find_map(|line| line.strip_prefix("access-control-allow-origin: "));
            assert_eq!(origin, is_allowed.then_some(ORIGIN), "{response}");
            if method == "OPTIONS" {
                for expected in [
                    "200 OK",
                    "allow-methods: GET,POST",
                    "allow-headers: authorization,content-type",
                ] {
                    assert!(response.contains(expected), "{response}");
                }
            }
        }
    }
}

#[tokio::test]
async fn grpc_read_returns_a_stale_account_if_the_request_allows_it() {
    let (chain_info, [owner, standby]) = start_collators();
    let height = mock::evidence::LATER_MASTER_HEIGHT;
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let account = mock::evidence::prove_account_at(&Default::default(), 5, height, 60_000);
    let request = rubicon_client::proto::GetAccountRequest {
        address: vec![0; 32].into(),
        allow_stale: true,
        ..Default::default()
    };
    let (response, (), ()) = tokio::join!(
        stub.get_account(request),
        mock::answer_call(&owner.accounts, account.clone()),
        mock::answer_call(&standby.accounts, account),
    );
    assert_eq!(response.unwrap().into_inner().balance, 5);
}
