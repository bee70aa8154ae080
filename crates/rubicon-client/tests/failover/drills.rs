//! The SDK against a Byzantine collator that holds the start of a recovery drill.

use rubicon_client::{
    Client, Proof,
    proto::{
        GetEpochStartsRequest, GetEpochStartsResponse,
        rubicon_server::{Rubicon, RubiconServer},
    },
};
use rubicon_types::{
    Address, ApprovedEpochStart, EpochStart, Hash, SignerKnowledge, StartReason, encode,
};
use tonic::{
    Request, Response, Status,
    transport::{Server, server::TcpIncoming},
};

use crate::mock::{create_genesis, get_master_time_ms, get_validator_key, start_collators};

struct StartServer(ApprovedEpochStart);

#[tonic::async_trait]
impl Rubicon for StartServer {
    async fn get_epoch_starts(
        &self,
        request: Request<GetEpochStartsRequest>,
    ) -> Result<Response<GetEpochStartsResponse>, Status> {
        let start =
            Some(&self.0).filter(|_| request.get_ref().first_epoch <= self.0.start.config.epoch);
        let starts = encode(&Vec::from_iter(start)).into();
        Ok(Response::new(GetEpochStartsResponse { starts }))
    }
}

/// A file of release 0.6.0 with `approved`, and the balance of no account.
fn create_old_proof(chain_id: Hash, approved: ApprovedEpochStart) -> Proof {
    let proof = serde_json::json!({
        "format_version": 2,
        "chain_id": chain_id,
        "claim": {"kind": "balance", "address": Address([1; 32]), "balance": "0", "next_sequence": 0, "is_closed": false},
        "block": {"shard": 0, "height": 0, "master_height": 0, "chain_time_ms": 0},
        "evidence": hex::encode(encode(&(vec![approved], 1u8, 0u8, 0u32))),
    });
    serde_json::from_value(proof).unwrap()
}

#[tokio::test]
async fn new_client_takes_a_recovery_unless_a_collator_has_a_later_block() {
    // The honest collator is at height 10.
    for (proposal_height, is_accepted) in [(9, false), (10, true)] {
        let previous = create_genesis().first_epoch();
        let mut start = EpochStart {
            previous_id: previous.id,
            reason: StartReason::Recovery,
            config: previous.config.create_successor().into(),
            parent_height: 5,
            parent_hash: Hash::ZERO,
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        };
        start.recovery.knowledge = Some(SignerKnowledge {
            known_until_ms: get_master_time_ms(5),
            proposed_at_ms: get_master_time_ms(proposal_height),
        });
        let approvals = vec![start.approve(0, &get_validator_key())];
        let approved = ApprovedEpochStart::new(start, approvals);
        let service = RubiconServer::new(StartServer(approved.clone()));
        let (mut chain_info, [honest, _]) = start_collators();
        honest.publish_summary(10, 0, 0);
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", incoming.local_addr().unwrap());
        tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
        chain_info.collator_urls[1] = url.clone();

        let client = Client::from_chain_info(chain_info).unwrap();
        let error = client.discover_collators(&url).await.unwrap_err();
        assert_eq!(
            error.message.contains("as in a drill"),
            !is_accepted,
            "{error}"
        );
        let old_proof = create_old_proof(*client.chain_id(), approved);
        assert!(client.verifier().verify_proof(&old_proof).is_err());
        let expected_epoch = previous.number() + u32::from(is_accepted);
        assert_eq!(client.get_base_config().epoch, expected_epoch);
    }
}
