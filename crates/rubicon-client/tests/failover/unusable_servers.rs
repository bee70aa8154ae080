//! Honest servers that cannot serve a request.

use rubicon_api::evidence::{AccountEntry, AccountEvidence};
use rubicon_client::{Client, ClientError, Code, Verifier};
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
fn absence_before_the_first_block_is_unavailable_and_not_invalid() {
    let proof = AbsenceProof {
        addresses: Vec::new(),
        siblings: Vec::new(),
    };
    let evidence = AccountEvidence {
        block: None,
        accounts: vec![(Address([7; 32]), AccountEntry::Absent(proof))],
    };
    let outcome = Verifier::new(create_genesis().into())
        .verify_accounts::<rubicon_client::Account>(&evidence);
    let error = ClientError::from(outcome.unwrap_err());
    assert_eq!(error.code, Code::Unavailable, "{error}");
}
