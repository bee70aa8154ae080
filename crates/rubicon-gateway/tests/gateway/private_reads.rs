//! What a gateway of a chain with read tokens shows to a caller who submits a payment.

use rubicon_api::read_token::{ReadScope, ReadToken};
use rubicon_client::proto::{PaymentStatus, SubmitPaymentRequest, rubicon_client::RubiconClient};
use rubicon_gateway::GatewayConfig;
use rubicon_ledger::Outcome;
use rubicon_listener::Peers;
use rubicon_types::{SecretKey, Topology};
use tonic::Request;

use crate::{
    mock::{
        answer_statuses, create_genesis, create_payment, create_transfers, evidence::prove_outcome,
        start_collators, wait_for,
    },
    start_gateway,
};

/// No owner answers the submission, so nobody has checked its signature.
#[tokio::test]
async fn timed_out_submission_shows_the_superseding_payment_only_with_a_token() {
    let (chain_info, collators) = start_collators();
    let (executed, submitted) = (create_payment(0), create_transfers(0, 1));
    for collator in &collators {
        answer_statuses(collator, prove_outcome(&executed, Outcome::Executed));
    }
    let (key, chain_id) = (
        SecretKey::from_seed(&[9; 32]),
        create_genesis().compute_chain_id(),
    );
    let mut topology = Topology::new(Vec::new());
    topology.read_token_keys = vec![key.address()];
    let config = GatewayConfig {
        submit_timeout_ms: 100,
        peers: Some(Peers {
            chain_id,
            api_url: String::new(),
            topology,
        }),
        ..GatewayConfig::default()
    };
    let address = start_gateway(&chain_info, config).await;
    let mut stub = RubiconClient::connect(format!("http://{address}"))
        .await
        .unwrap();
    for (account, expected_status, expected_id) in [
        (
            Some(executed.sender()),
            PaymentStatus::Superseded,
            &executed.id().0[..],
        ),
        (Some(key.address()), PaymentStatus::Unknown, &[]),
        (None, PaymentStatus::Unknown, &[]),
    ] {
        let mut request = Request::new(SubmitPaymentRequest {
            payment: submitted.as_bytes().clone(),
            ..Default::default()
        });
        if let Some(account) = account {
            let token = ReadToken {
                chain_id,
                expires_at_ms: u64::MAX,
                scope: ReadScope::Accounts(vec![account]),
            };
            let header = format!("Bearer {}", token.sign(&key).unwrap());
            (request.metadata_mut()).insert("authorization", header.parse().unwrap());
        }
        let result = wait_for(stub.submit_payment(request))
            .await
            .unwrap()
            .into_inner();
        assert_eq!(
            (result.status(), &result.superseding_id[..]),
            (expected_status, expected_id)
        );
    }
}
