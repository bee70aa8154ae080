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
async fn upstream_windows_and_buffered_blocks_are_charged_to_the_byte_budget() {
    let (chain_info, [_owner, standby]) = start_collators();
    // One connection may hold 12 MiB of it.
    let config = GatewayConfig {
        max_buffered_mib: 32,
        ..GatewayConfig::default()
    };
    let address = start_gateway(&chain_info, config).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    let response = stub.export_blocks(create_request()).await;
    let mut first_export = response.unwrap().into_inner();
    let (_, responder) = standby.exports.accept_call().await;
    let other_exports = open_exports(&mut stub).await;
    assert!((16..24).contains(&other_exports.len()));

    // The block does not fit beside the windows, so the gateway drops it and its upstream call.
    let block = ExportedBlock {
        height: 1000,
        trace: vec![0; 1 << 20].into(),
        ..ExportedBlock::default()
    };
    responder.send(Ok(block)).unwrap();
    wait_for(responder.closed()).await;
    let refusal = wait_for(first_export.message()).await.unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
}
