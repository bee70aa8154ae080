//! The SDK against collators that fail, fall silent or lag.

mod age;
mod byzantine;
mod drills;
mod exports;
mod known_issues;
#[path = "../mock/mod.rs"]
mod mock;
mod pay_timeout;
mod pruned_proofs;
mod retired_keys;
mod root_of_trust;
mod settlement_probes;
mod spare_indexers;
mod unusable_servers;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use mock::{
    Collator, answer_call, answer_payments, answer_statuses, create_payment, create_result,
    create_transfers,
    evidence::{LATER_MASTER_HEIGHT, prove_account, prove_block, prove_outcome},
    read_payments, refuse_then_execute, send_results, start_collators, wait_for,
};
use rubicon_client::{
    Client, Code, ResultReceiver, StreamOptions, Submission,
    json::ResultJson,
    proto::{
        ExportBlocksRequest, ExportedBlock, PaymentLocator, PaymentResult, PaymentStatus, WaitLevel,
    },
};
use rubicon_ledger::Outcome;
use rubicon_types::Address;
use tonic::Status;

/// Submissions whose one payment byte is their tag.
fn create_submissions(tags: impl IntoIterator<Item = u8>) -> Vec<Submission> {
    let create = |tag| Submission {
        tag: u64::from(tag),
        payment: vec![tag].into(),
        ..Submission::default()
    };
    tags.into_iter().map(create).collect()
}

fn list_tags(payments: Vec<Bytes>) -> Vec<u8> {
    payments.concat()
}

async fn receive_tags(receiver: &mut ResultReceiver) -> Vec<u64> {
    let results = wait_for(receiver.recv()).await.unwrap();
    results.iter().map(|result| result.index).collect()
}

#[tokio::test]
async fn unanswered_payments_move_in_order_from_a_silent_owner() {
    let (chain_info, [owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    sender.send(create_submissions(10..14)).await.unwrap();
    let (mut old_requests, old_responder) = owner.submissions.accept_call().await;
    assert_eq!(
        list_tags(read_payments(&mut old_requests, 4).await),
        [10, 11, 12, 13]
    );
    send_results(&old_responder, &[1], PaymentStatus::Refused);
    assert_eq!(receive_tags(&mut receiver).await, [11]);

    // Only the standby reports the change; the old owner's stream stays open.
    standby.publish_summary(3, 1, 1);
    let (mut requests, responder) = standby.submissions.accept_call().await;
    sender.send(create_submissions([14])).await.unwrap();
    assert_eq!(
        list_tags(read_payments(&mut requests, 4).await),
        [10, 12, 13, 14]
    );
    send_results(&responder, &[3, 0, 2, 1], PaymentStatus::Refused);
    assert_eq!(receive_tags(&mut receiver).await, [14, 10, 13, 12]);
    drop(sender);
    assert_eq!(wait_for(receiver.recv()).await, None);
}

#[tokio::test]
async fn failed_stream_is_reopened_and_stray_results_are_ignored() {
    let (chain_info, [owner, _]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    sender.send(create_submissions(1..3)).await.unwrap();
    drop(sender);
    let (_requests, responder) = owner.submissions.accept_call().await;
    responder
        .send(Err(Status::failed_precondition("not the owner yet")))
        .unwrap();

    let (mut requests, responder) = owner.submissions.accept_call().await;
    assert_eq!(list_tags(read_payments(&mut requests, 2).await), [1, 2]);
    send_results(
        &responder,
        &[1, 1, 2, u64::MAX, 0, 0],
        PaymentStatus::Refused,
    );
    assert_eq!(receive_tags(&mut receiver).await, [2, 1]);
    assert_eq!(wait_for(receiver.recv()).await, None);
}

#[tokio::test]
async fn request_that_arrives_too_slowly_is_resent_in_smaller_ones() {
    let (chain_info, [owner, _]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let (mut sender, _receiver) = client.open_stream(StreamOptions::default());
    sender.send(create_submissions([1; 4096])).await.unwrap();
    let mut payment_counts = Vec::new();
    for _ in 0..2 {
        let (mut requests, responder) = owner.submissions.accept_call().await;
        // It reads whole requests.
        payment_counts.push(read_payments(&mut requests, 1).await.len());
        (responder.send(Err(Status::deadline_exceeded("too slow")))).unwrap();
    }
    assert!(
        payment_counts[1] < payment_counts[0] / 2,
        "{payment_counts:?}"
    );
}

#[tokio::test]
async fn sender_waits_at_the_limit_until_results_are_read() {
    let (chain_info, [owner, _]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let options = StreamOptions {
        max_unanswered_bytes: 300,
        ..StreamOptions::default()
    };
    let (mut sender, mut receiver) = client.open_stream(options);
    sender.send(create_submissions(1..3)).await.unwrap();
    assert!(
        sender
            .send(create_submissions([3]))
            .now_or_never()
            .is_none()
    );

    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, 2).await;
    send_results(&responder, &[0], PaymentStatus::Settled);
    receive_tags(&mut receiver).await;
    wait_for(sender.send(create_submissions([3])))
        .await
        .unwrap();
    drop(receiver);
    assert!(sender.send(create_submissions([4])).await.is_err());
    wait_for(responder.closed()).await;
}

#[tokio::test]
async fn export_leaves_a_stalled_standby_without_a_gap() {
    let (chain_info, [owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    owner.publish_summary(3, 0, 0);
    standby.publish_summary(3, 0, 0);
    let mut routing = client.watch_routing();
    routing
        .wait_for(|summary| {
            summary
                .as_ref()
                .is_some_and(|summary| summary.master_height == 3)
        })
        .await
        .unwrap();
    let mut blocks = client.export_blocks(ExportBlocksRequest::default());

    let (request, stalled_responder) = standby.exports.accept_call().await;
    assert_eq!((request.from_height, request.to_height), (1, Some(3)));
    stalled_responder.send(Ok(prove_block(1))).unwrap();
    assert_eq!(wait_for(blocks.recv()).await.unwrap().unwrap().height, 1);
    let (request, responder) = owner.exports.accept_call().await;
    assert_eq!(request.from_height, 2);
    (2..4).for_each(|height| responder.send(Ok(prove_block(height))).unwrap());
    for height in 2..4 {
        assert_eq!(
            wait_for(blocks.recv()).await.unwrap().unwrap().height,
            height
        );
    }
    assert_eq!(wait_for(blocks.recv()).await.unwrap(), None);
}

#[tokio::test]
async fn export_fails_once_every_collator_has_pruned_the_block() {
    let (chain_info, [owner, standby]) = start_collators();
    let mut blocks = Client::from_chain_info(chain_info)
        .unwrap()
        .export_blocks(ExportBlocksRequest::default());
    for collator in [standby, owner] {
        let (_, responder) = collator.exports.accept_call().await;
        responder.send(Err(Status::out_of_range("pruned"))).unwrap();
    }
    assert_eq!(
        wait_for(blocks.recv()).await.unwrap_err().code,
        Code::OutOfRange
    );
}

#[tokio::test]
async fn read_skips_a_silent_owner_and_a_stale_answer() {
    let (chain_info, [owner, standby]) = start_collators();
    owner.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
    standby.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
    let (client, address) = (
        Client::from_chain_info(chain_info).unwrap(),
        Address::default(),
    );
    let answer_twice = async {
        for (height, balance) in [(LATER_MASTER_HEIGHT - 1, 5), (LATER_MASTER_HEIGHT, 7)] {
            answer_call(&standby.accounts, prove_account(&address, balance, height)).await;
        }
    };
    let (account, ()) = tokio::join!(client.get_account(&address), answer_twice);
    assert_eq!(account.unwrap().balance, 7);
}

/// A client whose owner, standby and indexer answer every status read with one of `results`.
/// The indexer is down if there are only two.
fn connect_with_statuses(results: &[PaymentResult]) -> (Client, Arc<Collator>) {
    let ((mut chain_info, collators), (indexer_info, [indexer, _])) =
        (start_collators(), start_collators());
    chain_info.indexer_urls = indexer_info.collator_urls[..1].to_vec();
    for (server, result) in collators.iter().chain([&indexer]).zip(results) {
        answer_statuses(server, result.clone());
    }
    (
        Client::from_chain_info(chain_info).unwrap(),
        collators[0].clone(),
    )
}

#[tokio::test]
async fn payment_older_than_the_owners_window_is_decided_by_any_server() {
    let (payment, pruned) = (create_payment(0), || create_result(PaymentStatus::Pruned));
    let proved = || prove_outcome(&payment, Outcome::Executed);
    for (statuses, expected) in [
        ([pruned(), proved(), pruned()], PaymentStatus::Settled),
        ([pruned(), pruned(), proved()], PaymentStatus::Settled),
        ([pruned(), pruned(), pruned()], PaymentStatus::Pruned),
    ] {
        let (client, owner) = connect_with_statuses(&statuses);
        let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
        sender
            .send(vec![Submission::new(10, &payment)])
            .await
            .unwrap();
        let (mut requests, responder) = owner.submissions.accept_call().await;
        read_payments(&mut requests, 1).await;
        send_results(&responder, &[0], PaymentStatus::Pruned);
        let result = wait_for(receiver.recv()).await.unwrap().remove(0);
        assert_eq!((result.index, result.status()), (10, expected));
    }
}

#[tokio::test]
async fn missing_history_is_not_reported_as_a_missing_payment() {
    let (unknown, pruned) = (PaymentResult::default, create_result(PaymentStatus::Pruned));
    let locator = PaymentLocator::from_id(create_payment(0).id(), None);
    for (statuses, expected_message, expected_code) in [
        (
            vec![unknown(), unknown(), unknown()],
            "no result is known",
            Code::NotFound,
        ),
        (
            vec![unknown(), unknown(), pruned],
            "history unavailable",
            Code::OutOfRange,
        ),
        (
            vec![unknown(), unknown()],
            "history unavailable",
            Code::Unavailable,
        ),
    ] {
        let (client, _) = connect_with_statuses(&statuses);
        let (result, receipt) =
            tokio::join!(client.get_status(&locator), client.get_receipt(&locator));
        let result = ResultJson::from(&result.unwrap());
        assert!(result.message.starts_with(expected_message), "{result:?}");
        assert_eq!(
            (result.is_debited, receipt.unwrap_err().code),
            (None, expected_code)
        );
    }
}

#[tokio::test]
async fn payment_into_a_stalled_shard_is_debited_at_the_timeout() {
    let payment = create_transfers(0, 1);
    let (client, owner) = connect_with_statuses(&[prove_outcome(&payment, Outcome::Executed)]);
    tokio::spawn(async move { answer_payments(&owner, PaymentStatus::Settled).await });
    let timeout = Duration::from_secs(4);
    let result = (client.submit_until_final(&payment, WaitLevel::Settled, timeout)).await;
    assert_eq!(
        (result.status(), result.height, result.fee),
        (PaymentStatus::Debited, 1, 1)
    );
}

#[tokio::test]
async fn single_payments_share_a_stream_and_copies_share_a_submission() {
    let (client, owner) = connect_with_statuses(&[]);
    let payments = [0, 1, 0].map(create_payment);
    let calls = (payments.iter()).map(|payment| client.submit_payment(payment, WaitLevel::Settled));
    let execute_payments = async {
        let (mut requests, responder) = owner.submissions.accept_call().await;
        assert_eq!(read_payments(&mut requests, 2).await.len(), 2);
        for (index, payment) in (0..).zip(&payments[..2]) {
            let response = mock::evidence::prove_execution(index, payment);
            responder.send(Ok(response)).unwrap();
        }
        (requests, responder)
    };
    let calls = futures::future::try_join_all(calls);
    let (results, _call) = wait_for(async { tokio::join!(calls, execute_payments) }).await;
    for (result, payment) in results.unwrap().iter().zip(&payments) {
        assert_eq!(result.status(), PaymentStatus::Settled);
        assert_eq!(result.id, payment.id().0[..]);
    }
}

#[tokio::test]
async fn default_stream_resends_a_congested_payment_before_its_successor() {
    let (client, owner) = connect_with_statuses(&[]);
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    let payments = [5, 8].map(create_payment);
    sender
        .send(
            payments
                .iter()
                .map(|payment| Submission::new(payment.sequence(), payment))
                .collect(),
        )
        .await
        .unwrap();
    let (mut requests, responder) = owner.submissions.accept_call().await;
    refuse_then_execute(&mut requests, &responder, &payments).await;
    drop(sender);
    let mut statuses = Vec::new();
    while let Some(results) = wait_for(receiver.recv()).await {
        statuses.extend(results.iter().map(|result| (result.index, result.status())));
    }
    assert_eq!(statuses, [5, 8].map(|tag| (tag, PaymentStatus::Settled)));
}
