//! Expected failures for the README's known issues.

use rubicon_client::{
    Client,
    proto::{PaymentLocator, PaymentStatus},
};
use rubicon_ledger::{Action, Outcome};
use rubicon_types::{QueueKey, decode};

use crate::{
    mock::{
        self,
        evidence::{LATER_MASTER_HEIGHT, prove_outcome, prove_outcome_at},
        get_master_time_ms, sign_action,
    },
    retired_keys::create_informed_verifier,
};

/// known-12: nothing links a block of an ended epoch to that epoch's last block.
#[test]
#[should_panic(expected = "a block forged with retired keys decides a payment")]
fn history_forged_with_retired_keys_is_refused() {
    let verifier = create_informed_verifier();
    let payment = sign_action(0, Action::Close, get_master_time_ms(60_000));
    // The retired key signs this block after the checkpoint, so it is no ancestor of epoch 2.
    let forged = prove_outcome_at(&payment, Outcome::Executed, get_master_time_ms(0));
    let verified = verifier.verify_evidence(&decode(&forged.evidence).unwrap());
    assert!(
        !verified.is_ok_and(|verified| verified.decide_payment(&payment).is_some()),
        "a block forged with retired keys decides a payment"
    );
}

/// known-3: after a later bounce in its shard, a settlement needs a proof, which no server sends here.
#[tokio::test]
#[should_panic(expected = "a settled payment reads debited")]
async fn settled_payment_never_reads_debited() {
    let (chain_info, collators) = mock::start_collators();
    let (payment, client) = (
        mock::create_transfers(0, 1),
        Client::from_chain_info(chain_info).unwrap(),
    );
    for collator in &collators {
        mock::answer_statuses(collator, prove_outcome(&payment, Outcome::Executed));
    }
    let fetch_status = async |height, last_bounce_master_height| {
        let mut state = mock::create_state(height, 0, 0);
        let header = &mut state.shards[0].header;
        (header.epoch, header.last_bounce_master_height) = (1, last_bounce_master_height);
        header.progress.executed_to = QueueKey::start_of(height);
        let block = mock::finalize_state(&state, &mock::get_validator_key());
        for collator in &collators {
            collator
                .summary
                .send_replace(mock::create_summary(state.clone(), &block));
        }
        let mut routing = client.watch_routing();
        mock::wait_for(routing.wait_for(|summary| {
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
    assert_eq!(
        fetch_status(LATER_MASTER_HEIGHT, 0).await,
        PaymentStatus::Settled
    );
    let later_height = LATER_MASTER_HEIGHT + 10;
    assert_ne!(
        fetch_status(later_height, later_height).await,
        PaymentStatus::Debited,
        "a settled payment reads debited"
    );
}
