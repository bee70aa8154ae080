//! Reads from collators that replay true but old states.

use rubicon_client::{get_unix_time_ms, proto::MasterSummary};

use super::*;
use crate::mock::evidence::prove_account_at;

#[tokio::test]
async fn new_client_prefers_the_standbys_state_to_the_owners_old_one() {
    let (chain_info, [owner, standby]) = start_collators();
    owner.summary.send_replace(MasterSummary::default());
    let (client, address) = (
        Client::from_chain_info(chain_info).unwrap(),
        Address::default(),
    );
    let old_account = prove_account_at(&address, 5, 2, get_unix_time_ms() - 10_000);
    let (account, (), ()) = tokio::join!(
        client.get_account(&address),
        answer_call(&owner.accounts, old_account),
        answer_call(&standby.accounts, prove_account(&address, 7, 3)),
    );
    assert_eq!(account.unwrap().balance, 7);
}

#[tokio::test]
async fn stale_supply_fails_unless_it_is_allowed() {
    let (chain_info, [owner, standby]) = start_collators();
    owner.publish_summary(LATER_MASTER_HEIGHT, 0, 0);
    let client = Client::from_chain_info(chain_info).unwrap();
    let account = prove_account_at(&Address::default(), 5, LATER_MASTER_HEIGHT, 60_000);
    let read_supply = async |client: &Client| {
        tokio::join!(
            client.get_supply(),
            answer_call(&owner.accounts, account.clone()),
            answer_call(&standby.accounts, account.clone()),
        )
        .0
    };
    let error = read_supply(&client).await.unwrap_err();
    assert!(
        error.message.contains("1970-01-01T00:01:00.000Z"),
        "{error}"
    );
    let block = read_supply(&client.allow_stale(true))
        .await
        .unwrap()
        .block
        .unwrap();
    assert_eq!(
        (block.height, block.chain_time_ms),
        (LATER_MASTER_HEIGHT, 60_000)
    );
}
