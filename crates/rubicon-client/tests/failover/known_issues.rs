//! Expected failures for `docs/known-issues.md`.

use std::time::Duration;

use rubicon_client::{Client, proto::ExportBlocksRequest};
use rubicon_ledger::{Action, Outcome};
use rubicon_types::decode;
use tonic::Status;

use crate::{
    mock::{
        self, Collator,
        evidence::{prove_block, prove_outcome_at},
        get_master_time_ms, sign_action, start_collators,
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

/// export-1: a standby fetches each block that it lacks from another site, and an export stays with
/// any collator that is faster than the chain.
#[tokio::test]
#[should_panic(expected = "an export stays with a slow standby")]
async fn export_leaves_a_slow_standby_for_the_indexer() {
    const BLOCK_COUNT: u64 = 30;
    for is_pruned_everywhere in [true, false] {
        let (mut chain_info, collators) = start_collators();
        let (other_info, [indexer, _]) = start_collators();
        chain_info.indexer_urls = other_info.collator_urls[..1].to_vec();
        let mut state = mock::create_state(1, 0, 0);
        state.shards[0].header.height = BLOCK_COUNT;
        let block = mock::finalize_state(&state, &mock::get_validator_key());
        for collator in &collators {
            (collator.summary).send_replace(mock::create_summary(state.clone(), &block));
        }
        let source_blocks = Vec::from_iter((1..=BLOCK_COUNT).map(prove_block));
        let serve_exports = async |server: &Collator, interval: Option<Duration>| loop {
            let (request, responder) = server.exports.accept_call().await;
            let Some(interval) = interval else {
                let _ = responder.send(Err(Status::out_of_range("pruned")));
                continue;
            };
            for block in &source_blocks[request.from_height as usize - 1..] {
                tokio::time::sleep(interval).await;
                let _ = responder.send(Ok(block.clone()));
            }
        };
        let client = Client::from_chain_info(chain_info).unwrap();
        let mut blocks = client.export_unverified_blocks(ExportBlocksRequest {
            to_height: Some(BLOCK_COUNT),
            ..ExportBlocksRequest::default()
        });
        let read_blocks = async {
            for height in 1..=BLOCK_COUNT {
                assert_eq!(blocks.recv().await.unwrap().unwrap().height, height);
            }
        };
        let collator_interval = (!is_pruned_everywhere).then_some(Duration::from_millis(300));
        let is_complete = tokio::select! {
            outcome = tokio::time::timeout(Duration::from_secs(6), read_blocks) => outcome.is_ok(),
            () = serve_exports(&collators[0], collator_interval) => unreachable!(),
            () = serve_exports(&collators[1], collator_interval) => unreachable!(),
            () = serve_exports(&indexer, Some(Duration::ZERO)) => unreachable!(),
        };
        assert!(is_complete || !is_pruned_everywhere);
        assert!(is_complete, "an export stays with a slow standby");
    }
}
