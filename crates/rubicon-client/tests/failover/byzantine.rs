//! The SDK against a collator whose answers are false.

use std::time::Duration;

use rubicon_client::{
    Client, Code, PayOptions,
    proto::{
        GetAccountResponse, GetMasterBlockResponse, MasterSummary, PaymentLocator, PaymentResult,
        PaymentStatus::*, Reason, ShardSummary,
    },
};
use rubicon_ledger::{Action, Outcome, SignedPayment};
use rubicon_types::{
    ApprovedEpochStart, EpochStart, Hash, QueueKey, SecretKey, StartReason, decode, encode,
};
use tonic::Status;

use crate::{
    connect_with_statuses,
    mock::{
        answer_call, answer_statuses, create_payment, create_result, create_state, create_summary,
        create_transfers,
        evidence::{LATER_MASTER_HEIGHT, prove_account, prove_outcome},
        finalize_state, get_sender_key, get_validator_key, start_collators, wait_for,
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
    let final_state = create_state(3, 0, 0);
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

/// Pays through an owner that reports every payment as superseded, with the evidence that `prove`
/// returns for it. Returns the result and the sequence numbers that were signed.
async fn pay_as_superseded(
    prove: impl Fn(&SignedPayment) -> PaymentResult,
) -> (PaymentResult, Vec<u64>) {
    let (chain_info, [owner, standby]) = start_collators();
    answer_statuses(&standby, create_result(Pruned));
    owner.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
    let (client, key) = (
        Client::from_chain_info(chain_info).unwrap(),
        get_sender_key(),
    );
    let server = owner.clone();
    tokio::spawn(async move { crate::mock::answer_payments(&server, Superseded).await });
    let answer_calls = async {
        loop {
            tokio::select! {
                () = answer_call(&owner.accounts, prove_account(&key.address(), 9, LATER_MASTER_HEIGHT)) => {}
                (request, responder) = owner.statuses.accept_call() => {
                    let (_, payment) = request.locator.unwrap().parse(client.chain_id()).unwrap();
                    let mut result = prove(&payment.unwrap());
                    result.set_status(Superseded);
                    let _ = responder.send(Ok(result));
                }
            }
        }
    };
    let options = PayOptions {
        timeout: Duration::from_secs(6),
        ..PayOptions::default()
    };
    let mut sequences = Vec::new();
    let execution = client.execute_action(&key, Action::Close, &options, |payment| {
        sequences.push(payment.sequence());
        Ok(())
    });
    tokio::select! {
        sent = execution => (sent.unwrap().result, sequences),
        never = answer_calls => never,
    }
}

#[tokio::test]
async fn replacement_is_signed_only_for_the_leaf_of_another_payment() {
    let outcomes = tokio::join!(
        pay_as_superseded(|_| PaymentResult::default()),
        // The leaf of a second copy of an executed payment.
        pay_as_superseded(|payment| prove_outcome(payment, Outcome::StaleSequence)),
        pay_as_superseded(|_| prove_outcome(&create_payment(1), Outcome::Executed)),
        pay_as_superseded(|payment| prove_outcome(payment, Outcome::Executed)),
        pay_as_superseded(|payment| match payment.sequence() {
            0 => prove_outcome(&create_payment(0), Outcome::Executed),
            _ => prove_outcome(payment, Outcome::Executed),
        }),
    );
    assert_eq!(
        <[_; 5]>::from(outcomes).map(|(result, sequences)| (result.status(), sequences)),
        [
            (Unknown, vec![0]),
            (Unknown, vec![0]),
            (Unknown, vec![0]),
            (Settled, vec![0]),
            (Settled, vec![0, 1])
        ]
    );
}

#[tokio::test]
async fn account_is_read_from_its_proof() {
    let address = get_sender_key().address();
    let proved = prove_account(&address, 9, LATER_MASTER_HEIGHT);
    for false_response in [
        GetAccountResponse {
            next_sequence: u64::MAX - 2,
            balance: 1000,
            ..proved.clone()
        },
        GetAccountResponse {
            account: prove_account(&address, 1000, 1).account,
            ..proved.clone()
        },
        GetAccountResponse {
            exists: false,
            ..proved.clone()
        },
        GetAccountResponse {
            height: FALSE_HEIGHT,
            ..GetAccountResponse::default()
        },
    ] {
        let (chain_info, [owner, standby]) = start_collators();
        let (client, true_response) =
            (Client::from_chain_info(chain_info).unwrap(), proved.clone());
        tokio::spawn(async move { answer_call(&standby.accounts, true_response).await });
        let (account, ()) = tokio::join!(
            client.get_account(&address),
            answer_call(&owner.accounts, false_response)
        );
        let account = account.unwrap();
        assert_eq!(
            (account.exists, account.balance, account.next_sequence),
            (true, 9, 0)
        );
    }
}

#[tokio::test]
async fn one_collator_cannot_declare_a_master_block_pruned() {
    let (chain_info, [byzantine, slow]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let expected = GetMasterBlockResponse {
        height: 1,
        block: encode(&finalize_state(
            &create_state(1, 0, 0),
            &get_validator_key(),
        ))
        .into(),
    };
    let answer_calls = async {
        let (_, responder) = byzantine.master_blocks.accept_call().await;
        responder.send(Err(Status::out_of_range("pruned"))).unwrap();
        tokio::time::sleep(Duration::from_millis(600)).await;
        answer_call(&slow.master_blocks, expected.clone()).await;
    };
    let (block, ()) = tokio::join!(client.get_master_block(Some(1)), answer_calls);
    assert_eq!(block.unwrap(), expected);
}

#[tokio::test]
async fn conflicting_finalizations_end_all_final_answers() {
    let (client, owner) = connect_with_statuses(&[]);
    // Both have sequence number 0, so their master blocks have the same height.
    let payments = [create_payment(0), create_transfers(0, 1), create_payment(0)];
    let mut outcomes = Vec::new();
    for payment in &payments {
        let locator = PaymentLocator::from_payment(payment);
        let (result, ()) = tokio::join!(
            client.get_status(&locator),
            answer_call(
                &owner.statuses,
                prove_outcome(payment, Outcome::InsufficientFunds)
            ),
        );
        outcomes.push(
            result
                .map(|result| result.status())
                .map_err(|error| error.code),
        );
    }
    assert_eq!(
        outcomes,
        [Ok(Failed), Err(Code::DataLoss), Err(Code::DataLoss)]
    );
    assert_eq!(
        client
            .get_account(&payments[0].sender())
            .await
            .unwrap_err()
            .code,
        Code::DataLoss
    );
}

/// A client whose newest state, at `master_height`, shows the credit of `payment` as executed.
async fn connect_after_credit(
    payment: &SignedPayment,
    master_height: u64,
    last_bounce_master_height: u64,
) -> Client {
    let (client, owner) = connect_with_statuses(&[prove_outcome(payment, Outcome::Executed)]);
    let mut state = create_state(master_height, 0, 0);
    let header = &mut state.shards[0].header;
    (header.epoch, header.last_bounce_master_height) = (1, last_bounce_master_height);
    header.progress.executed_to = QueueKey::start_of(master_height);
    let block = finalize_state(&state, &get_validator_key());
    owner.summary.send_replace(create_summary(state, &block));
    wait_for_height(&client, master_height).await;
    client
}

#[tokio::test]
async fn withheld_master_state_does_not_turn_settled_into_debited() {
    let payment = create_transfers(0, 1);
    let client = connect_after_credit(&payment, LATER_MASTER_HEIGHT, 0).await;
    let locator = PaymentLocator::from_payment(&payment);
    assert_eq!(client.get_status(&locator).await.unwrap().status(), Settled);
    // No server sends the state of this later master block.
    let later = prove_outcome(&create_payment(LATER_MASTER_HEIGHT), Outcome::Executed);
    let evidence = decode(&later.evidence).unwrap();
    client.verifier().verify_evidence(&evidence).unwrap();
    assert_eq!(client.get_status(&locator).await.unwrap().status(), Settled);
}

#[tokio::test]
async fn withheld_settlement_proof_is_not_reported_as_a_credit_in_flight() {
    let payment = create_transfers(0, 1);
    let client = connect_after_credit(&payment, LATER_MASTER_HEIGHT, LATER_MASTER_HEIGHT).await;
    let locator = PaymentLocator::from_payment(&payment);
    let result = client.get_status(&locator).await.unwrap();
    assert_eq!(
        (result.status(), result.reason()),
        (Unknown, Reason::Unavailable)
    );
}

#[tokio::test]
async fn receipt_is_debited_only_while_the_newest_state_shows_a_credit_in_flight() {
    let payment = create_transfers(0, 1);
    let locator = PaymentLocator::from_payment(&payment);
    let assert_unavailable = async |client: &Client| {
        let error = client.get_receipt(&locator).await.unwrap_err();
        assert_eq!(error.code, Code::Unavailable, "{error}");
        assert!(error.message.contains("is debited, but"), "{error}");
    };
    // The mock serves no settlement proof. Only after a bounce does a status need one too.
    let check_withheld_proof = async |last_bounce_master_height| {
        let client = connect_after_credit(&payment, LATER_MASTER_HEIGHT, last_bounce_master_height);
        assert_unavailable(&client.await).await;
    };
    let check_withheld_state = async {
        let (client, owner) = connect_with_statuses(&[prove_outcome(&payment, Outcome::Executed)]);
        assert_unavailable(&client).await;
        owner.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
        let result = client.get_receipt(&locator).await.unwrap().result.unwrap();
        assert_eq!((result.status(), result.reason()), (Debited, Reason::None));
    };
    tokio::join!(
        check_withheld_proof(0),
        check_withheld_proof(LATER_MASTER_HEIGHT),
        check_withheld_state
    );
}

/// After a later bounce in its shard, a settlement needs a proof, which no server sends here.
#[tokio::test]
async fn settled_payment_never_reads_debited() {
    let (chain_info, collators) = start_collators();
    let (payment, client) = (
        create_transfers(0, 1),
        Client::from_chain_info(chain_info).unwrap(),
    );
    for collator in &collators {
        answer_statuses(collator, prove_outcome(&payment, Outcome::Executed));
    }
    let fetch_status = async |height, last_bounce_master_height| {
        let mut state = create_state(height, 0, 0);
        let header = &mut state.shards[0].header;
        (header.epoch, header.last_bounce_master_height) = (1, last_bounce_master_height);
        header.progress.executed_to = QueueKey::start_of(height);
        let block = finalize_state(&state, &get_validator_key());
        for collator in &collators {
            collator
                .summary
                .send_replace(create_summary(state.clone(), &block));
        }
        let mut routing = client.watch_routing();
        wait_for(routing.wait_for(|summary| {
            summary
                .as_ref()
                .is_some_and(|summary| summary.shards[0].height == height)
        }))
        .await
        .unwrap();
        client
            .get_status(&PaymentLocator::from_payment(&payment))
            .await
            .unwrap()
            .status()
    };
    assert_eq!(fetch_status(LATER_MASTER_HEIGHT, 0).await, Settled);
    let later_height = LATER_MASTER_HEIGHT + 10;
    assert_ne!(
        fetch_status(later_height, later_height).await,
        Debited,
        "a settled payment reads debited"
    );
}

#[tokio::test]
async fn settled_payment_is_not_debited_while_the_state_precedes_a_recovery() {
    let payment = create_transfers(0, 1);
    let client = connect_after_credit(&payment, LATER_MASTER_HEIGHT, 0).await;
    let locator = PaymentLocator::from_payment(&payment);
    assert_eq!(client.get_status(&locator).await.unwrap().status(), Settled);
    let previous = client.genesis().first_epoch();
    let start = EpochStart {
        previous_id: previous.id,
        reason: StartReason::Recovery,
        config: previous.config.create_successor().into(),
        parent_height: LATER_MASTER_HEIGHT + 1,
        parent_hash: Hash::ZERO,
        dropped_blocks: Vec::new(),
        recovery: Default::default(),
        upgrade: None,
    };
    let approvals = vec![start.approve(0, &get_validator_key())];
    let starts = [ApprovedEpochStart::new(start, approvals)];
    (client.verifier().finality().add_epoch_starts(&starts)).unwrap();
    let result = client.get_status(&locator).await.unwrap();
    assert_eq!(
        (result.status(), result.reason()),
        (Unknown, Reason::Unavailable)
    );
}
