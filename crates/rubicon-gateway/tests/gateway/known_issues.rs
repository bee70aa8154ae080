//! Expected failures for the README's known issues.

use rubicon_gateway::GatewayConfig;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

use crate::{
    mock::{
        create_state, create_summary, evidence::prove_block, finalize_state, get_master_time_ms,
        get_validator_key, start_collators, wait_for,
    },
    send_raw_request, start_gateway,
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

/// known-9: a gateway holds the evidence of a fork only in memory.
#[tokio::test]
#[should_panic(expected = "a restarted gateway serves a forked chain")]
async fn gateway_stays_halted_after_a_restart() {
    let (chain_info, collators) = start_collators();
    let fetch_response = async |address, path| {
        send_raw_request(address, &format!("GET {path} HTTP/1.0\r\n\r\n")).await
    };
    let is_serving = async |address| {
        fetch_response(address, "/v1/status")
            .await
            .starts_with("HTTP/1.0 200")
    };
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    assert!(is_serving(address).await);
    // It is higher than block 1, but earlier.
    let mut state = create_state(5, 0, 0);
    state.time_ms = get_master_time_ms(0);
    let block = finalize_state(&state, &get_validator_key());
    for collator in collators {
        collator
            .summary
            .send_replace(create_summary(state.clone(), &block));
    }
    wait_for(async {
        while !fetch_response(address, "/ready")
            .await
            .contains("the chain has forked")
        {}
    })
    .await;
    assert!(!is_serving(address).await);

    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    assert!(
        !is_serving(address).await,
        "a restarted gateway serves a forked chain"
    );
}
