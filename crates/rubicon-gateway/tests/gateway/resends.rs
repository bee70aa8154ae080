//! Payments that are sent more than once, by the gateway or by its clients.

use rubicon_client::proto::{
    PaymentResult, PaymentStatus, Reason, SubmitPaymentRequest, SubmitRequest, SubmitResponse,
    rubicon_client::RubiconClient,
};
use rubicon_gateway::GatewayConfig;
use rubicon_ledger::{MAX_TRANSFERS, SignedPayment};

use crate::{
    mock::{
        create_payment, create_transfers, evidence::prove_execution, read_payments,
        refuse_then_execute, start_collators, wait_for,
    },
    start_gateway,
};

#[tokio::test]
async fn accepted_payment_is_not_overtaken_after_a_failover() {
    let (chain_info, [owner, standby]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let payments = [5, 8].map(create_payment);
    let request = SubmitRequest {
        chain_id: chain_info.chain_id,
        payments: payments
            .iter()
            .map(|payment| payment.as_bytes().clone())
            .collect(),
        ..SubmitRequest::default()
    };
    let mut responses = stub
        .submit(tokio_stream::once(request))
        .await
        .unwrap()
        .into_inner();
    let (mut old_requests, _old_responder) = owner.submissions.accept_call().await;
    read_payments(&mut old_requests, 2).await;

    standby.publish_summary(3, 1, 1);
    let (mut requests, responder) = standby.submissions.accept_call().await;
    refuse_then_execute(&mut requests, &responder, &payments).await;
    let mut statuses = Vec::new();
    while let Some(response) = wait_for(responses.message()).await.unwrap() {
        assert!(response.evidence.is_empty());
        statuses.extend(
            response
                .results
                .iter()
                .map(|result| (result.index, result.status())),
        );
    }
    assert_eq!(
        statuses,
        [0, 1].map(|index| (index, PaymentStatus::Settled))
    );
}

#[tokio::test]
async fn resends_to_a_stalled_recipient_block_no_other_payment() {
    // More copies of the largest payment than the shared stream holds.
    const RESEND_COUNT: usize = 1700;
    let (chain_info, [owner, _]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let start_submission = |payment: &SignedPayment| {
        let (mut stub, payment) = (stub.clone(), payment.as_bytes().clone());
        tokio::spawn(async move {
            stub.submit_payment(SubmitPaymentRequest {
                payment,
                ..Default::default()
            })
            .await
        })
    };
    let (stalled, healthy) = (create_transfers(0, MAX_TRANSFERS), create_payment(1));
    let (forwarded_sender, mut forwarded_count) = tokio::sync::watch::channel(0);
    let responses = [&stalled, &healthy].map(|payment| prove_execution(0, payment));
    tokio::spawn(async move {
        let (mut requests, responder) = owner.submissions.accept_call().await;
        while let Ok(Some(request)) = requests.message().await {
            for payment in request.payments {
                let mut response =
                    responses[SignedPayment::peek_sequence(&payment).unwrap() as usize].clone();
                response.results[0].index = *forwarded_sender.borrow() as u64;
                responder.send(Ok(response)).unwrap();
                forwarded_sender.send_modify(|count| *count += 1);
            }
        }
    });
    // A resend that meets an unanswered copy is merged with it, and is not forwarded.
    let mut unforwarded_count = 0;
    while *forwarded_count.borrow_and_update() < RESEND_COUNT {
        let call = start_submission(&stalled);
        let change = tokio::time::timeout(
            std::time::Duration::from_millis(2),
            forwarded_count.changed(),
        )
        .await;
        call.abort();
        unforwarded_count = if change.is_ok() {
            0
        } else {
            unforwarded_count + 1
        };
        assert!(
            unforwarded_count < 5000,
            "the gateway no longer forwards payments"
        );
    }
    let result = wait_for(start_submission(&healthy)).await.unwrap().unwrap();
    assert_eq!(result.get_ref().status(), PaymentStatus::Settled);
}

#[tokio::test]
async fn single_submission_is_sent_three_times_while_it_is_refused_as_expiring() {
    let (chain_info, [owner, _]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let call = stub.submit_payment(SubmitPaymentRequest {
        payment: create_payment(0).as_bytes().clone(),
        ..Default::default()
    });
    let refuse_copies = async {
        let (mut requests, responder) = owner.submissions.accept_call().await;
        for index in 0..3 {
            read_payments(&mut requests, 1).await;
            let results = vec![PaymentResult {
                index,
                ..PaymentResult::from_refusal(Reason::Expiring)
            }];
            let response = SubmitResponse {
                results,
                ..SubmitResponse::default()
            };
            responder.send(Ok(response)).unwrap();
        }
        (requests, responder)
    };
    let (result, _stream) = wait_for(async { tokio::join!(call, refuse_copies) }).await;
    assert_eq!(result.unwrap().get_ref().reason(), Reason::Expiring);
}
