//! The gateway in front of an owner that reports every payment as unpaid.

use std::{net::SocketAddr, sync::Arc};

use futures::future::join_all;
use rubicon_client::{
    Client, Code, StreamOptions, Submission,
    json::PaymentJson,
    proto::{
        GetReceiptRequest, PaymentLocator, PaymentResult,
        PaymentStatus::{self, *},
        Receipt, SubmitPaymentRequest,
        rubicon_client::RubiconClient,
    },
};
use rubicon_gateway::GatewayConfig;
use tokio::task::JoinSet;

use crate::{
    mock::{
        Collator, answer_call, create_payment, create_result, read_payments, send_results,
        start_collators, wait_for,
    },
    send_request, start_gateway,
};

/// Answers every status read with the next of `statuses`, and repeats the last.
async fn answer_statuses(server: Arc<Collator>, statuses: Vec<PaymentStatus>) {
    for &status in statuses.iter().chain(statuses.last().into_iter().cycle()) {
        let (_, responder) = server.statuses.accept_call().await;
        let _ = responder.send(Ok(create_result(status)));
    }
}

async fn answer_submission(owner: Arc<Collator>, status: PaymentStatus) {
    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, 1).await;
    send_results(&responder, &[0], status);
    responder.closed().await;
}

#[derive(Clone, Copy, Debug)]
enum Interface {
    HttpSubmit,
    HttpStatus,
    HttpStatusWithSender,
    Submit,
    SubmitPayment,
    GetStatus,
}

impl Interface {
    const ALL: [Self; 6] = [
        Self::HttpSubmit,
        Self::HttpStatus,
        Self::HttpStatusWithSender,
        Self::Submit,
        Self::SubmitPayment,
        Self::GetStatus,
    ];

    /// The name of the status that the gateway at `address` returns for a payment.
    async fn fetch_status(self, address: SocketAddr) -> String {
        let (url, payment) = (format!("http://{address}"), create_payment(0));
        let client = Client::connect(&url).await.unwrap();
        let send_http = async |target: String, body: &str| {
            let (_, result) = send_request(address, &target, body).await;
            result["status"].as_str().unwrap().to_owned()
        };
        let status_target = format!("GET /v1/payments/{}", payment.id());
        let result: PaymentResult = match self {
            Self::HttpSubmit => {
                let body = serde_json::to_string(&PaymentJson::new(client.chain_id(), &payment));
                return send_http("POST /v1/payments".to_owned(), &body.unwrap()).await;
            }
            Self::HttpStatus => return send_http(status_target, "").await,
            Self::HttpStatusWithSender => {
                return send_http(format!("{status_target}?from={}", payment.sender()), "").await;
            }
            Self::Submit => {
                let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
                sender
                    .send(vec![Submission::new(7, &payment)])
                    .await
                    .unwrap();
                let result = receiver.recv().await.unwrap().remove(0);
                assert_eq!(result.index, 7);
                assert!(result.status().is_final() || result.is_retryable_refusal());
                result
            }
            Self::SubmitPayment => {
                let request = SubmitPaymentRequest {
                    payment: payment.as_bytes().clone(),
                    ..SubmitPaymentRequest::default()
                };
                let mut stub = RubiconClient::connect(url).await.unwrap();
                stub.submit_payment(request).await.unwrap().into_inner()
            }
            Self::GetStatus => (client
                .get_status(&PaymentLocator::from_payment(&payment))
                .await)
                .unwrap(),
        };
        result.status().to_name()
    }
}

/// Requires `expected` on every interface, for each unpaid status that the owner reports; `None` is
/// that status. The indexer answers with `indexed` in turn. It is silent if that is empty.
async fn check_interfaces(indexed: Option<&[PaymentStatus]>, expected: Option<PaymentStatus>) {
    let check_interface = async |interface: Interface, reported: PaymentStatus| {
        let ((mut chain_info, [owner, _]), mut tasks) = (start_collators(), JoinSet::new());
        if let Some(indexed) = indexed {
            let (indexer_info, [indexer, _]) = start_collators();
            chain_info.indexer_urls = indexer_info.collator_urls[..1].to_vec();
            tasks.spawn(answer_statuses(indexer, indexed.to_vec()));
        }
        tasks.spawn(answer_statuses(owner.clone(), vec![reported]));
        tasks.spawn(answer_submission(owner, reported));
        let address = start_gateway(&chain_info, GatewayConfig::default()).await;
        let expected = match (interface, expected.unwrap_or(reported)) {
            (Interface::Submit, Unknown) => Refused,
            (_, expected) => expected,
        };
        assert_eq!(
            wait_for(interface.fetch_status(address)).await,
            expected.to_name(),
            "{interface:?} after {reported:?}"
        );
    };
    let cases = [Failed, Expired, Superseded]
        .into_iter()
        .flat_map(|reported| Interface::ALL.map(|interface| check_interface(interface, reported)));
    join_all(cases).await;
}

#[tokio::test]
async fn lagging_indexer_corrects_a_false_result() {
    check_interfaces(Some(&[Unknown, Unknown, Settled]), Some(Settled)).await;
}

#[tokio::test]
async fn confirmed_result_is_returned() {
    check_interfaces(Some(&[Unknown, Superseded]), Some(Superseded)).await;
}

#[tokio::test]
async fn unconfirmed_result_is_not_final() {
    tokio::join!(
        check_interfaces(Some(&[Unknown]), Some(Unknown)),
        check_interfaces(Some(&[]), Some(Unknown)),
    );
}

#[tokio::test]
async fn result_stands_without_an_indexer_that_can_decide() {
    check_interfaces(None, None).await;
    check_interfaces(Some(&[Pruned]), None).await;
}

#[tokio::test]
async fn confirmation_delays_no_other_result_of_its_stream() {
    let (mut chain_info, [owner, indexer]) = start_collators();
    chain_info.indexer_urls = vec![chain_info.collator_urls[1].clone()];
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let client = Client::connect(&format!("http://{address}")).await.unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    let submissions = [0, 1].map(|tag| Submission::new(tag, &create_payment(tag)));
    sender.send(submissions.to_vec()).await.unwrap();
    drop(sender);
    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, 2).await;
    send_results(&responder, &[0], Expired);
    send_results(&responder, &[1], Settled);
    let mut receive_result = async || {
        let result = wait_for(receiver.recv()).await?.remove(0);
        Some((result.index, result.status()))
    };
    assert_eq!(receive_result().await, Some((1, Settled)));
    for indexed in [Debited, Settled] {
        answer_call(&indexer.statuses, create_result(indexed)).await;
    }
    assert_eq!(receive_result().await, Some((0, Settled)));
    assert_eq!(receive_result().await, None);
}

#[tokio::test]
async fn receipt_without_evidence_is_not_passed_on() {
    let (chain_info, [owner, _]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let locator = Some(PaymentLocator::from_payment(&create_payment(0)));
    let receipt = Receipt {
        result: Some(create_result(Failed)),
        ..Receipt::default()
    };
    let (response, ()) = tokio::join!(
        stub.get_receipt(GetReceiptRequest { locator }),
        answer_call(&owner.receipts, receipt),
    );
    assert_eq!(response.unwrap_err().code(), Code::DataLoss);
}
