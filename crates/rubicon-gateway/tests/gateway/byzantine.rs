//! The gateway in front of collators whose results have no evidence.

use std::{net::SocketAddr, sync::Arc};

use futures::future::join_all;
use rubicon_client::{
    Client, Code, StreamOptions, Submission,
    json::PaymentJson,
    proto::{
        GetReceiptRequest, PaymentLocator, PaymentResult,
        PaymentStatus::{self, *},
        SubmitPaymentRequest,
        rubicon_client::RubiconClient,
    },
};
use rubicon_gateway::GatewayConfig;
use rubicon_ledger::Outcome;

use crate::{
    mock::{
        Collator, answer_statuses, create_payment, create_result,
        evidence::{prove_execution, prove_outcome},
        read_payments, send_results, start_collators, wait_for,
    },
    send_request, start_gateway,
};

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

/// Requires `expected` on every interface, for each status that the collators report without
/// evidence. The indexer, if there is one, answers with `indexed`.
async fn check_interfaces(indexed: Option<PaymentResult>, expected: PaymentStatus) {
    let check_interface = async |interface: Interface, reported: PaymentStatus| {
        let (mut chain_info, [owner, standby]) = start_collators();
        if let Some(indexed) = &indexed {
            let (indexer_info, [indexer, _]) = start_collators();
            chain_info.indexer_urls = indexer_info.collator_urls[..1].to_vec();
            answer_statuses(&indexer, indexed.clone());
        }
        answer_statuses(&owner, create_result(reported));
        answer_statuses(&standby, create_result(reported));
        tokio::spawn(answer_submission(owner, reported));
        let address = start_gateway(&chain_info, GatewayConfig::default()).await;
        let expected = match (interface, expected) {
            (Interface::Submit, Unknown) => Refused,
            (_, expected) => expected,
        };
        assert_eq!(
            wait_for(interface.fetch_status(address)).await,
            expected.to_name(),
            "{interface:?} after {reported:?}"
        );
    };
    let cases = [Settled, Failed, Expired, Superseded]
        .into_iter()
        .flat_map(|reported| Interface::ALL.map(|interface| check_interface(interface, reported)));
    join_all(cases).await;
}

#[tokio::test]
async fn evidence_corrects_a_false_result() {
    for (outcome, expected) in [
        (Outcome::Executed, Settled),
        (Outcome::InsufficientFunds, Failed),
    ] {
        check_interfaces(Some(prove_outcome(&create_payment(0), outcome)), expected).await;
    }
}

#[tokio::test]
async fn result_without_evidence_is_not_final() {
    tokio::join!(
        check_interfaces(None, Unknown),
        check_interfaces(Some(create_result(Superseded)), Unknown),
    );
}

#[tokio::test]
async fn lookup_delays_no_other_result_of_its_stream() {
    let (chain_info, [owner, _]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let client = Client::connect(&format!("http://{address}")).await.unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    let submissions = [0, 1].map(|tag| Submission::new(tag, &create_payment(tag)));
    sender.send(submissions.to_vec()).await.unwrap();
    drop(sender);
    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, 2).await;
    send_results(&responder, &[0], Expired);
    responder
        .send(Ok(prove_execution(1, &create_payment(1))))
        .unwrap();
    let mut receive_result = async || {
        let result = wait_for(receiver.recv()).await?.remove(0);
        Some((result.index, result.status()))
    };
    assert_eq!(receive_result().await, Some((1, Settled)));
    answer_statuses(&owner, prove_outcome(&create_payment(0), Outcome::Executed));
    assert_eq!(receive_result().await, Some((0, Settled)));
    assert_eq!(receive_result().await, None);
}

#[tokio::test]
async fn receipt_without_evidence_is_not_passed_on() {
    let (chain_info, collators) = start_collators();
    collators
        .iter()
        .for_each(|collator| answer_statuses(collator, create_result(Failed)));
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let locator = Some(PaymentLocator::from_payment(&create_payment(0)));
    let response = stub.get_receipt(GetReceiptRequest { locator }).await;
    assert_eq!(response.unwrap_err().code(), Code::Unavailable);
}

#[tokio::test]
async fn lagging_collators_do_not_deny_a_payment() {
    for (height, expected) in [(1, Code::Unavailable), (2, Code::NotFound)] {
        let (chain_info, collators) = start_collators();
        for collator in &collators {
            collator.publish_summary(2, 0, 0);
            answer_statuses(
                collator,
                PaymentResult {
                    height,
                    ..create_result(Unknown)
                },
            );
        }
        let client = Client::from_chain_info(chain_info).unwrap();
        wait_for(client.wait_for_master_state(2)).await;
        let locator = PaymentLocator::from_payment(&create_payment(0));
        assert_eq!(
            client.get_receipt(&locator).await.unwrap_err().code,
            expected
        );
    }
}
