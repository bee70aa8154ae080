//! Expected failures for the README's known issues.

use rubicon_gateway::GatewayConfig;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use crate::{
    mock::{evidence::prove_block, start_collators, wait_for},
    start_gateway,
};

/// known-11: HTTP/1.0 ends an aborted body like a complete one.
#[tokio::test]
#[should_panic(expected = "an export of 3 blocks ended without an error after 1")]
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
