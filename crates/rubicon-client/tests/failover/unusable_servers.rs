//! Honest servers that cannot serve a request.

use rubicon_api::evidence::{AccountEntry, AccountEvidence};
use rubicon_client::{Client, Verifier};
use rubicon_types::{Address, absence::AbsenceProof};

use crate::mock::{create_genesis, start_collators, wait_for};

#[tokio::test]
async fn collator_with_an_invalid_url_is_skipped() {
    let (mut chain_info, _collators) = start_collators();
    chain_info.collator_urls[0] += "/path";
    let client = Client::from_chain_info(chain_info).unwrap();
    wait_for(client.get_state()).await.unwrap();
}

#[test]
fn absence_before_the_first_block_is_proved_by_the_genesis() {
    let evidence = AccountEvidence {
        block: None,
        accounts: vec![(
            Address([7; 32]),
            AccountEntry::Absent(AbsenceProof::default()),
        )],
    };
    let mut genesis = create_genesis();
    for account_count in [0, 1] {
        genesis.shards[0].account_count = account_count;
        let outcome = Verifier::new(genesis.clone().into())
            .verify_accounts::<rubicon_client::Account>(&evidence);
        assert_eq!(outcome.is_ok(), account_count == 0);
    }
}
