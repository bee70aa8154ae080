//! A gateway that has seen conflicting final master blocks.

use rubicon_gateway::GatewayConfig;

use crate::{
    mock::{
        create_state, create_summary, finalize_state, get_master_time_ms, get_validator_key,
        start_collators, wait_for,
    },
    send_raw_request, start_gateway,
};

#[tokio::test]
async fn gateway_stays_halted_after_a_restart() {
    let (chain_info, collators) = start_collators();
    let directory = tempfile::tempdir().unwrap();
    let config = GatewayConfig {
        fork_file: Some(directory.path().join("fork_evidence")),
        ..GatewayConfig::default()
    };
    let fetch_response = async |address, path| {
        send_raw_request(address, &format!("GET {path} HTTP/1.0\r\n\r\n")).await
    };
    let is_serving = async |address| {
        fetch_response(address, "/v1/status")
            .await
            .starts_with("HTTP/1.0 200")
    };
    let address = start_gateway(&chain_info, config.clone()).await;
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

    let address = start_gateway(&chain_info, config.clone()).await;
    assert!(
        !is_serving(address).await,
        "a restarted gateway serves a forked chain"
    );
}
