//! Exports from collators that lie, stall or have lost blocks.

use rubicon_types::{Hash, Header, decode, encode};

use super::*;
use crate::mock::evidence::prove_child_block;

#[tokio::test]
async fn false_block_of_a_standby_is_replaced_by_the_owners() {
    let true_block = prove_block(1);
    let false_header = Header {
        fees: 5,
        ..decode(&true_block.header).unwrap()
    };
    let mut false_blocks = [(); 4].map(|()| true_block.clone());
    false_blocks[0].header = encode(&false_header).into();
    false_blocks[1].master_proof.clear();
    false_blocks[2].trace.clear();
    false_blocks[3].trace = prove_block(2).trace;
    let (chain_info, [owner, standby]) = start_collators();
    for false_block in false_blocks {
        let client = Client::from_chain_info(chain_info.clone()).unwrap();
        let mut blocks = client.export_blocks(ExportBlocksRequest {
            include_proof: true,
            to_height: Some(1),
            ..ExportBlocksRequest::default()
        });
        answer_call(&standby.exports, false_block).await;
        let false_master_height = ExportedBlock {
            master_height: 1,
            ..true_block.clone()
        };
        answer_call(&owner.exports, false_master_height).await;
        assert_eq!(
            wait_for(blocks.recv()).await.unwrap(),
            Some(true_block.clone())
        );
    }
}

/// A feed makes one export per block, so a failing server must not delay each of them.
#[tokio::test]
async fn next_export_starts_at_the_server_that_served_the_last() {
    let (mut chain_info, [owner, standby]) = start_collators();
    let (other_info, [indexer, _]) = start_collators();
    chain_info.indexer_urls = other_info.collator_urls[..1].to_vec();
    owner.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
    let client = Client::from_chain_info(chain_info).unwrap();
    for (failing_servers, server) in [
        (vec![&standby], &owner),
        (vec![], &owner),
        (vec![&owner, &standby, &owner], &indexer),
        (vec![], &indexer),
        (vec![&indexer], &standby),
        (vec![], &standby),
    ] {
        let mut blocks = client.export_blocks(ExportBlocksRequest {
            to_height: Some(1),
            ..ExportBlocksRequest::default()
        });
        for server in failing_servers {
            let (_, responder) = server.exports.accept_call().await;
            responder.send(Err(Status::out_of_range("pruned"))).unwrap();
        }
        answer_call(&server.exports, prove_block(1)).await;
        assert_eq!(wait_for(blocks.recv()).await.unwrap().unwrap().height, 1);
        assert_eq!(wait_for(blocks.recv()).await.unwrap(), None);
    }
}

fn create_follow_request() -> ExportBlocksRequest {
    ExportBlocksRequest {
        follow: true,
        ..ExportBlocksRequest::default()
    }
}

#[tokio::test]
async fn export_fails_at_a_block_that_does_not_follow_the_previous_one() {
    let (chain_info, [owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let mut blocks = client.export_blocks(create_follow_request());
    answer_call(&standby.exports, prove_block(1)).await;
    assert_eq!(wait_for(blocks.recv()).await.unwrap().unwrap().height, 1);
    answer_call(
        &owner.exports,
        prove_child_block(2, Hash([9; 32]), &Default::default()),
    )
    .await;
    let error = wait_for(blocks.recv()).await.unwrap_err();
    assert_eq!(error.code, Code::OutOfRange);
    assert!(error.message.contains("a recovery has dropped"), "{error}");
}

#[tokio::test]
async fn follower_fails_if_the_standby_stays_unavailable_and_the_owner_has_pruned_the_block() {
    let (chain_info, [owner, standby]) = start_collators();
    let client = Client::from_chain_info(chain_info).unwrap();
    let mut blocks = client.export_blocks(ExportBlocksRequest {
        // Not known to be final, so that advancing the clock causes no stall.
        from_height: 5,
        ..create_follow_request()
    });
    let refuse_exports = async {
        loop {
            for (collator, status) in [
                (&standby, Status::unavailable("not synced")),
                (&owner, Status::out_of_range("pruned")),
            ] {
                let (_, responder) = collator.exports.accept_call().await;
                tokio::time::pause();
                tokio::time::advance(Duration::from_secs(5)).await;
                tokio::time::resume();
                responder.send(Err(status)).unwrap();
            }
        }
    };
    let error = tokio::select! {
        outcome = blocks.recv() => outcome.unwrap_err(),
        () = refuse_exports => unreachable!(),
    };
    assert_eq!(error.code, Code::Unavailable);
    for part in ["block 5 of shard 0", "not synced", "pruned"] {
        assert!(error.message.contains(part), "{error}");
    }
}

#[tokio::test]
async fn export_of_a_pruned_block_waits_for_an_unavailable_indexer() {
    let (mut chain_info, [owner, standby]) = start_collators();
    let (other_info, [indexer, _]) = start_collators();
    chain_info.indexer_urls = other_info.collator_urls[..1].to_vec();
    let client = Client::from_chain_info(chain_info).unwrap();
    let mut blocks = client.export_blocks(ExportBlocksRequest {
        // Not known to be final, so that a busy machine causes no stall.
        from_height: 5,
        ..create_follow_request()
    });
    for response in [Err(Status::unavailable("restarting")), Ok(prove_block(5))] {
        for collator in [&standby, &owner] {
            let (_, responder) = collator.exports.accept_call().await;
            responder.send(Err(Status::out_of_range("pruned"))).unwrap();
        }
        indexer
            .exports
            .accept_call()
            .await
            .1
            .send(response)
            .unwrap();
    }
    assert_eq!(wait_for(blocks.recv()).await.unwrap().unwrap().height, 5);
}

#[tokio::test]
async fn old_master_state_does_not_shorten_an_export() {
    let (chain_info, collators) = start_collators();
    let mut state = mock::create_state(1, 0, 0);
    state.time_ms -= 60_000;
    let block = mock::finalize_state(&state, &mock::get_validator_key());
    for collator in &collators {
        collator
            .summary
            .send_replace(mock::create_summary(state.clone(), &block));
    }
    let client = Client::from_chain_info(chain_info).unwrap();
    let end = client.resolve_export_end(Default::default(), Some(1));
    assert_eq!(end.await.unwrap(), 1);
    let mut blocks = client.export_blocks(ExportBlocksRequest {
        from_height: 2,
        to_height: Some(5),
        ..ExportBlocksRequest::default()
    });
    tokio::time::pause();
    let error = blocks.recv().await.unwrap_err();
    assert!(error.message.contains("pass --to 1"), "{error}");
}

#[tokio::test]
async fn state_from_before_the_request_does_not_lower_its_last_height() {
    let (chain_info, collators) = start_collators();
    let mut state = mock::create_state(1, 0, 0);
    state.time_ms = rubicon_client::get_unix_time_ms();
    let block = mock::finalize_state(&state, &mock::get_validator_key());
    for collator in &collators {
        (collator.summary).send_replace(mock::create_summary(state.clone(), &block));
    }
    let client = Client::from_chain_info(chain_info).unwrap();
    let end = client.resolve_export_end(Default::default(), Some(2)).await;
    assert_eq!(end.unwrap_err().code, rubicon_client::Code::Unavailable);
}
