//! The SDK against collators that fail, fall silent or lag.

mod byzantine;
#[path = "../mock/mod.rs"]
mod mock;

use bytes::Bytes;
use futures::FutureExt;
use mock::{
    answer_call, create_payment, create_result, read_payments, send_results, start_collators,
    wait_for,
};
use rubicon_client::{
    Client, Code, ResultReceiver, StreamOptions, Submission,
    proto::{ExportBlocksRequest, ExportedBlock, GetAccountResponse, PaymentStatus, WaitLevel},
};
use rubicon_types::Address;
use tonic::Status;

/// Submissions whose one payment byte is their tag.
fn create_submissions(tags: impl IntoIterator<Item = u8>) -> Vec<Submission> {
    let create = |tag| Submission {
        tag: u64::from(tag),
        payment: vec![tag].into(),
        wait_level: WaitLevel::Settled,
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

fn create_block(height: u64) -> Result<ExportedBlock, Status> {
    Ok(ExportedBlock {
        height,
        ..ExportedBlock::default()
    })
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
    standby.publish_summary(2, 1, 1);
    let (mut requests, responder) = standby.submissions.accept_call().await;
    sender.send(create_submissions([14])).await.unwrap();
    assert_eq!(
        list_tags(read_payments(&mut requests, 4).await),
        [10, 12, 13, 14]
    );
    send_results(&responder, &[3, 0, 2, 1], PaymentStatus::Settled);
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
        PaymentStatus::Settled,
    );
    assert_eq!(receive_tags(&mut receiver).await, [2, 1]);
    assert_eq!(wait_for(receiver.recv()).await, None);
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
    stalled_responder.send(create_block(1)).unwrap();
    let (request, responder) = owner.exports.accept_call().await;
    assert_eq!(request.from_height, 2);
    (2..4).for_each(|height| responder.send(create_block(height)).unwrap());
    for height in 1..4 {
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
    let (chain_info, [_owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let answer_twice = async {
        for (height, balance) in [(0, 5), (1, 7)] {
            let response = GetAccountResponse {
                height,
                balance,
                ..GetAccountResponse::default()
            };
            standby
                .accounts
                .accept_call()
                .await
                .1
                .send(Ok(response))
                .unwrap();
        }
    };
    let address = Address::default();
    let (account, ()) = tokio::join!(client.get_account(&address, false), answer_twice);
    assert_eq!(account.unwrap().balance, 7);
}

#[tokio::test]
async fn pruned_result_is_replaced_by_the_indexers_final_one() {
    let (mut chain_info, [owner, indexer]) = start_collators();
    chain_info.indexer_urls = vec![chain_info.collator_urls[1].clone()];
    let client = Client::from_chain_info(chain_info).unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    sender.send(create_submissions([10, 11])).await.unwrap();
    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, 2).await;
    let cases = [
        (0, PaymentStatus::Settled, PaymentStatus::Settled),
        (1, PaymentStatus::Unknown, PaymentStatus::Pruned),
    ];
    for (index, indexed, expected) in cases {
        send_results(&responder, &[index], PaymentStatus::Pruned);
        answer_call(&indexer.statuses, create_result(PaymentStatus::Unknown)).await;
        answer_call(&indexer.statuses, create_result(indexed)).await;
        let results = wait_for(receiver.recv()).await.unwrap();
        assert_eq!(
            (results[0].index, results[0].status()),
            (10 + index, expected)
        );
    }
}

#[tokio::test]
async fn standby_decides_a_payment_that_is_older_than_the_owners_window() {
    let (chain_info, [owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    let submission = Submission::new(10, &create_payment(0));
    sender.send(vec![submission]).await.unwrap();
    let (mut requests, responder) = owner.submissions.accept_call().await;
    read_payments(&mut requests, 1).await;
    send_results(&responder, &[0], PaymentStatus::Pruned);
    answer_call(&owner.statuses, create_result(PaymentStatus::Pruned)).await;
    answer_call(&standby.statuses, create_result(PaymentStatus::Settled)).await;
    let result = wait_for(receiver.recv()).await.unwrap().remove(0);
    assert_eq!(
        (result.index, result.status()),
        (10, PaymentStatus::Settled)
    );
}
