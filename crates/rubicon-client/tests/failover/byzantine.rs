//! The SDK against a collator whose answers are false.

use std::time::Duration;

use rubicon_client::{
    Client, Code, PayOptions, StreamOptions,
    proto::{
        GetAccountResponse, MasterSummary, PaymentLocator, PaymentResult, PaymentStatus, Receipt,
        ShardSummary, SubmitResponse,
    },
};
use rubicon_types::{Action, Hash, SecretKey};

use crate::{
    create_submissions,
    mock::{
        Collator, answer_call, create_payment, create_result, create_state, create_summary,
        finalize_state, get_validator_key, read_payments, start_collators, wait_for,
    },
};

const FALSE_HEIGHT: u64 = 1 << 40;

async fn wait_for_height(client: &Client, master_height: u64) -> MasterSummary {
    let mut routing = client.watch_routing();
    let summary = routing.wait_for(|summary| {
        (summary.as_ref()).is_some_and(|summary| summary.master_height >= master_height)
    });
    MasterSummary::clone(wait_for(summary).await.unwrap().as_ref().unwrap())
}

/// Summaries that name collator 1 as the owner, none of them final.
fn create_false_summaries() -> [MasterSummary; 5] {
    let (key, state) = (get_validator_key(), create_state(FALSE_HEIGHT, 1, 9));
    let unproved = MasterSummary {
        master_height: FALSE_HEIGHT,
        shards: vec![ShardSummary {
            owner: 1,
            term: 9,
            ..ShardSummary::default()
        }],
        ..MasterSummary::default()
    };
    let forged_block = finalize_state(&state, &SecretKey::from_seed(&[8; 32]));
    let final_state = create_state(2, 0, 0);
    let final_block = finalize_state(&final_state, &key);
    let mut altered_state = final_state.clone();
    altered_state.shards[0].owner = 1;
    [
        unproved,
        create_summary(state.clone(), &forged_block),
        create_summary(state, &final_block),
        create_summary(altered_state, &final_block),
        MasterSummary {
            master_height: FALSE_HEIGHT,
            ..create_summary(final_state, &final_block)
        },
    ]
}

#[tokio::test]
async fn false_summary_is_never_adopted() {
    let check_summary = async |false_summary: MasterSummary| {
        let (chain_info, [owner, byzantine]) = start_collators();
        let client = Client::from_chain_info(chain_info).unwrap();
        byzantine.summary.send_replace(false_summary);
        client.watch_routing();
        // The client closes the stream of a source that sent an invalid summary.
        while byzantine.summary.receiver_count() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        byzantine.summary.closed().await;
        let summary = wait_for_height(&client, 1).await;
        assert_eq!((summary.master_height, summary.shards[0].owner), (1, 0));
        owner.publish_summary(3, 0, 0);
        assert_eq!(wait_for_height(&client, 2).await.master_height, 3);
    };
    wait_for(futures::future::join_all(
        create_false_summaries().map(check_summary),
    ))
    .await;
}

#[tokio::test]
async fn false_height_in_a_result_delays_reads_until_it_is_refuted_once() {
    let (chain_info, [byzantine, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let (mut sender, mut receiver) = client.open_stream(StreamOptions::default());
    sender.send(create_submissions([1, 2])).await.unwrap();
    let (mut requests, responder) = byzantine.submissions.accept_call().await;
    read_payments(&mut requests, 2).await;
    let mut report_height = async |index| {
        let results = vec![PaymentResult {
            index,
            master_height: FALSE_HEIGHT + index,
            ..create_result(PaymentStatus::Settled)
        }];
        responder
            .send(Ok(SubmitResponse {
                results,
                ..SubmitResponse::default()
            }))
            .unwrap();
        wait_for(receiver.recv()).await.unwrap();
    };
    report_height(0).await;

    // A block that may be older than the result refutes nothing.
    standby.publish_summary(2, 0, 0);
    wait_for_height(&client, 2).await;
    assert!(futures::poll!(std::pin::pin!(client.get_summary())).is_pending());

    let mut state = create_state(3, 0, 0);
    state.time_ms += 4_000;
    let block = finalize_state(&state, &get_validator_key());
    standby.summary.send_replace(create_summary(state, &block));
    assert_eq!(client.get_summary().await.unwrap().master_height, 3);

    report_height(1).await;
    standby.publish_summary(4, 0, 0);
    wait_for_height(&client, 4).await;
    assert_eq!(client.get_summary().await.unwrap().master_height, 4);
}

/// Answers the account read and the submission of one payment.
async fn answer_payment(owner: &Collator, status: PaymentStatus) {
    let account = GetAccountResponse {
        exists: true,
        height: 1,
        ..GetAccountResponse::default()
    };
    answer_call(&owner.accounts, account).await;
    answer_call(&owner.payments, create_result(status)).await;
}

#[tokio::test]
async fn replacement_is_signed_only_after_the_indexer_confirms() {
    use PaymentStatus::*;
    let cases: [(_, &[_], _); 5] = [
        (Superseded, &[Unknown, Settled], 1),
        (Failed, &[Settled], 1),
        (Expired, &[Settled], 1),
        (Superseded, &[Unknown, Superseded], 2),
        // An indexer with a gap cannot decide.
        (Superseded, &[Pruned], 2),
    ];
    for (reported, indexed, expected_count) in cases {
        let (mut chain_info, [owner, indexer]) = start_collators();
        chain_info.indexer_urls = vec![chain_info.collator_urls[1].clone()];
        let client = Client::from_chain_info(chain_info).unwrap();
        let (key, options) = (SecretKey::from_seed(&[1; 32]), PayOptions::default());
        let mut signed_count = 0;
        let execution = client.execute_action(&key, Action::Close, &options, |_| signed_count += 1);
        let answer_calls = async {
            answer_payment(&owner, reported).await;
            for &status in indexed {
                answer_call(&indexer.statuses, create_result(status)).await;
            }
            if expected_count == 2 {
                answer_payment(&owner, Settled).await;
            }
        };
        let (sent, ()) = wait_for(async { tokio::join!(execution, answer_calls) }).await;
        assert_eq!(
            (sent.unwrap().result.status(), signed_count),
            (Settled, expected_count)
        );
    }
}

#[tokio::test]
async fn second_indexer_decides_what_the_first_cannot() {
    for undecided in [PaymentStatus::Pruned, PaymentStatus::Unknown] {
        let ((mut chain_info, _), (indexer_info, indexers)) =
            (start_collators(), start_collators());
        chain_info.indexer_urls = indexer_info.collator_urls;
        let client = Client::from_chain_info(chain_info).unwrap();
        let locator = PaymentLocator::from_id(&Hash::ZERO, None);
        let (result, (), ()) = tokio::join!(
            client.get_indexed_status(&locator),
            answer_call(&indexers[0].statuses, create_result(undecided)),
            answer_call(&indexers[1].statuses, create_result(PaymentStatus::Settled)),
        );
        assert_eq!(result.unwrap().status(), PaymentStatus::Settled);
    }
}

#[tokio::test]
async fn result_without_a_valid_receipt_is_not_proved() {
    let (chain_info, [byzantine, _]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let payment = create_payment(0);
    let reported = create_result(PaymentStatus::Settled);
    let receipt = Receipt {
        result: Some(reported.clone()),
        payment: payment.as_bytes().clone(),
        ..Receipt::default()
    };
    let proof = client.prove_result(&payment, &reported, Duration::from_secs(2));
    let (outcome, ()) = tokio::join!(proof, answer_call(&byzantine.receipts, receipt));
    assert_eq!(outcome.unwrap_err().code, Code::DataLoss);
}
