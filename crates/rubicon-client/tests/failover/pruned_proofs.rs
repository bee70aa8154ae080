//! An executed credit whose settlement proof the servers have pruned.

use super::*;

#[tokio::test]
async fn status_is_pruned_once_every_server_has_pruned_the_proof() {
    let (chain_info, collators) = start_collators();
    let payment = create_transfers(0, 1);
    let mut state = mock::create_state(LATER_MASTER_HEIGHT, 0, 0);
    // The shard has executed the credit, and bounced some credit since the debit.
    let header = &mut state.shards[0].header;
    header.epoch = 1;
    header.progress.executed_to = rubicon_types::QueueKey::start_of(LATER_MASTER_HEIGHT);
    header.last_bounce_master_height = LATER_MASTER_HEIGHT;
    let block = mock::finalize_state(&state, &mock::get_validator_key());
    for collator in &collators {
        collator
            .summary
            .send_replace(mock::create_summary(state.clone(), &block));
        answer_statuses(collator, prove_outcome(&payment, Outcome::Executed));
    }
    let client = Client::from_chain_info(chain_info).unwrap();
    let refuse_proofs = async {
        for codes in [[Code::OutOfRange, Code::NotFound], [Code::OutOfRange; 2]] {
            for (collator, code) in collators.iter().zip(codes) {
                let (_, responder) = collator.settlements.accept_call().await;
                responder.send(Err(Status::new(code, ""))).unwrap();
            }
        }
    };
    let locator = PaymentLocator::from_payment(&payment);
    let (result, ()) = tokio::join!(client.get_status(&locator), refuse_proofs);
    assert_eq!(result.unwrap().status(), PaymentStatus::Pruned);
}

#[tokio::test]
async fn status_is_not_pruned_while_another_server_restarts() {
    let (chain_info, [first, second]) = start_collators();
    answer_statuses(&first, mock::create_result(PaymentStatus::Pruned));
    tokio::spawn(async move {
        loop {
            let (_, responder) = second.statuses.accept_call().await;
            let _ = responder.send(Err(Status::unavailable("restarting")));
        }
    });
    let client = Client::from_chain_info(chain_info).unwrap();
    let locator = PaymentLocator::from_payment(&create_transfers(0, 1));
    let error = client.get_status(&locator).await.unwrap_err();
    assert_eq!(error.code, Code::Unavailable);
}
