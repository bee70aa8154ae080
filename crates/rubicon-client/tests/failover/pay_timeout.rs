//! Concurrent payments of one account end at their timeout.

use std::time::Duration;

use futures::future::join_all;
use rubicon_client::{Client, Code, PayOptions};
use rubicon_ledger::Action;

use crate::mock::{get_sender_key, start_collators, wait_for};

#[tokio::test]
async fn queued_payments_end_unsigned_while_no_read_is_answered() {
    let (chain_info, _collators) = start_collators();
    let (client, key) = (
        Client::from_chain_info(chain_info).unwrap(),
        get_sender_key(),
    );
    let options = PayOptions {
        timeout: Duration::from_millis(200),
        ..PayOptions::default()
    };
    let calls = (0..100).map(|_| {
        client.execute_action(&key, Action::Close, &options, |_| {
            panic!("a payment was signed")
        })
    });
    for outcome in wait_for(join_all(calls)).await {
        assert_eq!(outcome.unwrap_err().code, Code::DeadlineExceeded);
    }
}
