//! A direct client accepts only the genesis of the chain id that its caller names.

use std::{pin::pin, time::Duration};

use rubicon_client::{Client, Code, proto::ChainInfo};
use tonic::Status;

use crate::mock::{answer_call, create_genesis, start_collators, wait_for};

fn describe_other_chain(chain_info: &ChainInfo) -> ChainInfo {
    let mut genesis = create_genesis();
    genesis.name = "other".to_owned();
    ChainInfo {
        genesis_json: serde_json::to_string(&genesis).unwrap(),
        ..chain_info.clone()
    }
}

#[tokio::test]
async fn first_response_with_another_genesis_or_an_invalid_description_is_skipped() {
    let (chain_info, [byzantine, honest]) = start_collators();
    let chain_id = create_genesis().compute_chain_id();
    let without_collators = ChainInfo {
        collator_urls: Vec::new(),
        ..chain_info.clone()
    };
    for false_info in [describe_other_chain(&chain_info), without_collators] {
        let mut connection = pin!(Client::connect_direct(&chain_info.collator_urls, &chain_id));
        let answer_in_order = async {
            answer_call(&byzantine.chain_infos, false_info).await;
            // The delay only orders the responses.
            tokio::time::sleep(Duration::from_millis(200)).await;
        };
        tokio::select! {
            result = &mut connection => panic!("the false response ended the call: {:?}", result.map(|client| *client.chain_id())),
            () = answer_in_order => {}
        }
        let answer = answer_call(&honest.chain_infos, chain_info.clone());
        let (client, ()) = tokio::join!(wait_for(connection), answer);
        assert_eq!(*client.unwrap().chain_id(), chain_id);
    }
}

#[tokio::test]
async fn error_names_the_other_chain_and_is_retryable_while_a_server_is_down() {
    let (chain_info, [byzantine, honest]) = start_collators();
    let (urls, chain_id) = (
        &chain_info.collator_urls,
        create_genesis().compute_chain_id(),
    );
    for (url_count, expected_code) in [(1, Code::InvalidArgument), (2, Code::Unavailable)] {
        let answer = async {
            if url_count == 2 {
                let (_, responder) = honest.chain_infos.accept_call().await;
                responder.send(Err(Status::unavailable("down"))).unwrap();
            }
            answer_call(&byzantine.chain_infos, describe_other_chain(&chain_info)).await;
        };
        let connection = Client::connect_direct(&urls[..url_count], &chain_id);
        let error = tokio::join!(wait_for(connection), answer).0.unwrap_err();
        assert_eq!(error.code, expected_code, "{error}");
        for expected in [
            &format!("expected {chain_id}"),
            &urls[0],
            &urls[url_count - 1],
        ] {
            assert!(error.message.contains(expected), "{error}");
        }
    }
}
