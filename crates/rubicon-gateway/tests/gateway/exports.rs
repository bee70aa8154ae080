//! What an export buffers counts against `max_buffered_mib`.

use rubicon_client::proto::{ExportBlocksRequest, ExportedBlock};

use super::*;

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
