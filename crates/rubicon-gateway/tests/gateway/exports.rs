//! What an export buffers counts against `max_buffered_mib`, and a failed export says so.

use std::time::Duration;

use rubicon_client::proto::{ExportBlocksRequest, ExportedBlock};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::*;
use crate::mock::evidence::prove_block;

fn create_request() -> ExportBlocksRequest {
    ExportBlocksRequest {
        // Above the mock chain's height, so that the gateway waits for one collator.
        from_height: 1000,
        follow: true,
        ..ExportBlocksRequest::default()
    }
}

/// Opens exports on one connection until one is refused, and returns the others.
async fn open_exports(
    stub: &mut RubiconClient<tonic::transport::Channel>,
) -> Vec<tonic::Streaming<ExportedBlock>> {
    let mut exports = Vec::new();
    loop {
        match wait_for(stub.export_blocks(create_request())).await {
            Ok(response) => exports.push(response.into_inner()),
            Err(refusal) => {
                assert!(refusal.message().contains("max_buffered_mib"), "{refusal}");
                return exports;
            }
        }
    }
}

#[tokio::test]
async fn upstream_windows_and_buffered_blocks_are_charged_to_their_budgets() {
    let (chain_info, [_owner, standby]) = start_collators();
    // One connection may hold 12 MiB of it.
    let config = GatewayConfig {
        max_buffered_mib: 32,
        ..GatewayConfig::default()
    };
    let address = start_gateway(&chain_info, config).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap()
        .max_decoding_message_size(usize::MAX);
    let mut exports = Vec::new();
    for _ in 0..2 {
        let response = stub.export_blocks(create_request()).await;
        exports.push((
            response.unwrap().into_inner(),
            standby.exports.accept_call().await.1,
        ));
    }
    let other_exports = open_exports(&mut stub).await;
    assert!((16..24).contains(&other_exports.len()));

    // Large answers have 32 MiB, so only one such block fits. The gateway drops the other's upstream call.
    let range = rubicon_types::OpenRange {
        account: Default::default(),
        from: Default::default(),
        pending_count: 1,
    };
    let position = rubicon_types::ProcessingPosition {
        open_ranges: vec![range; (12 << 20) / 61],
        ..Default::default()
    };
    let mut block = mock::evidence::prove_child_block(1000, Default::default(), &position);
    let [(first_export, first_responder), (second_export, responder)] = &mut exports[..] else {
        unreachable!()
    };
    first_responder.send(Ok(block.clone())).unwrap();
    block.master_proof.clear();
    assert!(wait_for(first_export.message()).await.unwrap().as_ref() == Some(&block));
    responder.send(Ok(block)).unwrap();
    wait_for(responder.closed()).await;
    let refusal = wait_for(second_export.message()).await.unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
}

#[tokio::test]
async fn export_is_refused_only_if_the_owner_refuses_it_too() {
    let (chain_info, [owner, standby]) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let refusal = tonic::Status::resource_exhausted("max_exports");
    let block = mock::evidence::prove_child_block(1000, Default::default(), &Default::default());
    for (owner_response, expected) in [
        (Ok(block), Ok(1000)),
        (Err(refusal.clone()), Err(Code::ResourceExhausted)),
    ] {
        let mut export = stub
            .export_blocks(ExportBlocksRequest {
                to_height: Some(1000),
                ..create_request()
            })
            .await
            .unwrap()
            .into_inner();
        for (collator, response) in [(&standby, Err(refusal.clone())), (&owner, owner_response)] {
            let (_, responder) = collator.exports.accept_call().await;
            responder.send(response).unwrap();
        }
        let outcome = wait_for(export.message()).await;
        let outcome = outcome.map(|block| block.unwrap().height);
        assert_eq!(outcome.map_err(|status| status.code()), expected);
    }
}

#[tokio::test]
async fn aborted_json_export_is_distinguishable_over_http_1_0() {
    let (chain_info, collators) = start_collators();
    collators
        .iter()
        .for_each(|collator| collator.publish_summary(3, 0, 0));
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let (abort_sender, abort_receiver) = tokio::sync::watch::channel(false);
    for collator in collators {
        let mut is_aborted = abort_receiver.clone();
        tokio::spawn(async move {
            loop {
                let (_, responder) = collator.exports.accept_call().await;
                if !*is_aborted.borrow() {
                    let _ = responder.send(Ok(prove_block(1)));
                }
                let _ = is_aborted.wait_for(|is_aborted| *is_aborted).await;
                let _ = responder.send(Err(tonic::Status::resource_exhausted("max_exports")));
            }
        });
    }
    let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
    stream
        .write_all(b"GET /v1/shards/0/blocks?from=1&to=3 HTTP/1.0\r\n\r\n")
        .await
        .unwrap();
    let mut response = String::new();
    while !response.ends_with("}\n") {
        assert_ne!(
            wait_for(stream.read_line(&mut response)).await.unwrap(),
            0,
            "{response}"
        );
    }
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
    abort_sender.send_replace(true);
    let remainder = wait_for(stream.read_to_end(&mut Vec::new())).await;
    assert!(
        !matches!(remainder, Ok(0)),
        "an export of 3 blocks ended without an error after 1"
    );
}

#[tokio::test]
async fn sdk_export_without_follow_fails_after_the_read_timeout() {
    let (chain_info, collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    for collator in collators {
        collator.publish_summary(3, 0, 0);
        tokio::spawn(async move {
            loop {
                let (_, responder) = collator.exports.accept_call().await;
                let _ = responder.send(Err(tonic::Status::unavailable("not synced")));
            }
        });
    }
    let url = format!("http://{address}");
    let client = rubicon_client::Client::connect(&url).await.unwrap();
    let mut blocks = client.export_blocks(ExportBlocksRequest {
        to_height: Some(1),
        ..ExportBlocksRequest::default()
    });
    // With `follow`, the gateway retries for 60 s.
    let outcome = tokio::time::timeout(Duration::from_secs(45), blocks.recv()).await;
    let error = outcome.expect("the export has not failed").unwrap_err();
    assert!(error.message.contains("not synced"), "{error}");
}
