//! Concurrent reads of accounts, which a gateway sends to a collator together.

use futures::future::join_all;
use rubicon_api::evidence::{AccountEntry, AccountEvidence};
use rubicon_client::proto::{
    GetAccountRequest, GetAccountsResponse, rubicon_client::RubiconClient,
};
use rubicon_gateway::GatewayConfig;
use rubicon_types::{Address, encode};

use crate::{
    mock::{
        evidence::{LATER_MASTER_HEIGHT, prove_account},
        start_collators, wait_for,
    },
    start_gateway,
};

const ADDRESS: Address = Address([3; 32]);
const SINGLE_BALANCE: u64 = 5;
const BATCH_BALANCE: u64 = 7;
/// Two different blocks at one height would be a fork.
const BATCH_HEIGHT: u64 = LATER_MASTER_HEIGHT + 1;
const READ_COUNT: usize = 50;

fn prove_batch(address: &Address, height: u64) -> AccountEvidence {
    let response = prove_account(address, BATCH_BALANCE, height);
    AccountEvidence::from_response(address, &response).unwrap()
}

/// Returns the balances of concurrent reads, if the collators answer every batch with `evidence`.
async fn read_balances(evidence: AccountEvidence) -> Vec<u64> {
    let (chain_info, collators) = start_collators();
    let address = start_gateway(&chain_info, GatewayConfig::default()).await;
    let stub = (RubiconClient::connect(format!("http://{address}")).await).unwrap();
    let (batch_sender, batch_count) = tokio::sync::watch::channel(0);
    for collator in collators {
        collator.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
        let (server, mut batch_count) = (collator.clone(), batch_count.clone());
        let (evidence, batch_sender) = (encode(&evidence), batch_sender.clone());
        tokio::spawn(async move {
            loop {
                let (_, responder) = server.account_batches.accept_call().await;
                let evidence = evidence.clone().into();
                let _ = responder.send(Ok(GetAccountsResponse { evidence }));
                batch_sender.send_modify(|count| *count += 1);
            }
        });
        tokio::spawn(async move {
            // The first reads are still running when the others arrive.
            batch_count.wait_for(|count| *count > 0).await.unwrap();
            loop {
                let account = prove_account(&ADDRESS, SINGLE_BALANCE, LATER_MASTER_HEIGHT);
                let _ = collator.accounts.accept_call().await.1.send(Ok(account));
            }
        });
    }
    let read_balance = async |_| {
        let request = GetAccountRequest {
            address: ADDRESS.0.to_vec().into(),
            ..GetAccountRequest::default()
        };
        let response = stub.clone().get_account(request).await;
        response.unwrap().into_inner().balance
    };
    wait_for(join_all((0..READ_COUNT).map(read_balance))).await
}

#[tokio::test]
async fn concurrent_reads_take_their_balance_from_a_proved_batch() {
    let balances = read_balances(prove_batch(&ADDRESS, BATCH_HEIGHT)).await;
    assert!(balances.contains(&BATCH_BALANCE), "{balances:?}");
}

#[tokio::test]
async fn account_is_read_alone_after_an_altered_stale_or_unrelated_batch() {
    let mut altered = prove_batch(&ADDRESS, BATCH_HEIGHT);
    let AccountEntry::Present(encoding, _) = &mut altered.accounts[0].1 else {
        unreachable!("the account exists");
    };
    encoding[1] ^= 1;
    for evidence in [
        altered,
        prove_batch(&ADDRESS, LATER_MASTER_HEIGHT - 1),
        prove_batch(&Address([4; 32]), BATCH_HEIGHT),
    ] {
        assert_eq!(read_balances(evidence).await, [SINGLE_BALANCE; READ_COUNT]);
    }
}
