//! The messages of each [`Flood`]. They follow the chain's head, so that they pass the cheap checks.

use std::sync::Arc;

use rubicon_consensus::test_messages;
use rubicon_ledger::{Action, PaymentContent, Recipient, encode_payments};
use rubicon_master::{
    Certificate, CertifiedHeader, ConsensusVerifier, FinalMasterBlock, Finality, ForkEvidence,
    MasterBlock, MasterState, OwnerFault, Proposal as MasterProposal, ProvenBlock, Readiness,
    SignerSet, SupportReport, Vote, VoteSigner, VoteSubject,
};
use rubicon_network::Channel;
use rubicon_replica::protocol::{
    BatchForm, FailoverMessage, MAX_BLOCK_BATCHES, MAX_REQUESTED_SLICES, Probe, Proposal, Request,
    encode_batch_header,
};
use rubicon_types::{
    Address, Hash, Header, MonotonicMs, OpenRange, QueueKey, Role, ShardId, TICK_MS,
    derive_account_key, encode,
};

use super::{Flood, TestPeer};

const BATCH_PAYMENT_COUNT: usize = 2048;
const BATCHES_PER_TICK: usize = 24;
/// Makes a master block of about 1 MB.
const LARGE_BLOCK_HEADER_COUNT: usize = 1024;
/// Makes a header of about 60 KB.
const LARGE_HEADER_RANGE_COUNT: usize = 1000;

impl TestPeer {
    /// Returns `None` before the first master block.
    pub(super) fn create_payloads(&self, flood: Flood, channel: Channel) -> Option<Vec<Vec<u8>>> {
        let (master, key) = (&self.node.master, &self.signing_key);
        let (state, epoch, local_id) = (
            master.get_state(),
            master.epoch(),
            self.node.network.local_id(),
        );
        let head = master.get_block(state.height)?;
        let finality = Finality::decode(&head.proof).ok()?;
        let view = finality.finalization.subject.view();
        let (Role::Collator { index }
        | Role::Verifier {
            validator: index, ..
        }) = self.topology.get_role(local_id).unwrap_or(Role::Gateway)
        else {
            return None;
        };
        let shards = self
            .topology
            .list_shards(&epoch.config.to_unrevised_config(), local_id);
        let encode_per_shard = |create_payload: &dyn Fn(&Header) -> Vec<u8>| {
            (shards.iter())
                .map(|shard| create_payload(&state.shards[shard.index()].header))
                .collect()
        };
        let (signer, verifier) = (VoteSigner::new(epoch, key), ConsensusVerifier::new(epoch));
        let encode_vote = |subject, block| {
            test_messages::encode_vote(subject, verifier.sign_vote(key, &subject), block)
        };
        let create_subject = |parent_view, block_hash| {
            VoteSubject::Notarize(MasterProposal {
                view: parent_view + 1,
                parent_view,
                block_hash,
            })
        };
        let create_large_block = || {
            Arc::new(MasterBlock {
                height: state.height + 1,
                headers: vec![
                    forge_header(&state, &state.shards[0].header);
                    LARGE_BLOCK_HEADER_COUNT
                ],
                ..head.block.clone()
            })
        };
        Some(match flood {
            Flood::Batches => (shards.iter())
                .flat_map(|shard| self.create_batches(&state, shard))
                .collect(),
            Flood::ShardProposals => encode_per_shard(&|header| {
                encode(&Proposal {
                    batch_hashes: (0..MAX_BLOCK_BATCHES).map(|_| self.draw_hash()).collect(),
                    ..self.create_draft(&state, header.shard)
                })
            }),
            Flood::Probes => encode_per_shard(&|header| {
                encode(&Probe {
                    shard: header.shard,
                    sent_at_ms: MonotonicMs::ZERO,
                    is_reply: false,
                })
            }),
            Flood::FailoverRequests | Flood::FailoverVotes => encode_per_shard(&|header| {
                let fault = OwnerFault {
                    shard: header.shard,
                    term: state.shards[header.shard.index()].term,
                    height: header.height,
                };
                let vote = (flood == Flood::FailoverVotes).then(|| signer.sign_owner_fault(&fault));
                encode(&FailoverMessage { fault, vote })
            }),
            Flood::Headers => encode_per_shard(&|header| {
                let mut header = header.clone();
                let range = OpenRange {
                    account: Address::default(),
                    from: QueueKey::default(),
                    pending_count: 1,
                };
                header.progress.oldest_ranges = vec![range; LARGE_HEADER_RANGE_COUNT];
                test_messages::encode_header(header)
            }),
            Flood::Readiness => encode_per_shard(&|header| {
                encode(&Readiness::sign(
                    &epoch.id,
                    key,
                    index,
                    header.shard,
                    0,
                    0,
                    0,
                ))
            }),
            Flood::QuorumCertificates => {
                let mut certificate = finality.finalization;
                certificate.subject = VoteSubject::Nullify(view + 1_000_000);
                vec![test_messages::encode_quorum_certificate(certificate)]
            }
            Flood::ConflictingVotes => (0..16)
                .map(|offset| {
                    encode_vote(create_subject(view + offset % 4, self.draw_hash()), None)
                })
                .collect(),
            Flood::OldVotes => vec![encode_vote(VoteSubject::Nullify(1), None)],
            Flood::MasterProposals => {
                let block = create_large_block();
                vec![encode_vote(create_subject(view, block.hash()), Some(block))]
            }
            Flood::LeaderProposals => {
                vec![test_messages::encode_leader_proposal(create_large_block())]
            }
            Flood::FinalBlocks => vec![encode(&forge_final_block(&head.block, finality))],
            Flood::TickVotes => {
                let blocks = shards.iter().map(|shard| (shard, self.draw_hash()));
                vec![test_messages::encode_tick_vote(
                    signer.sign_tick_vote(index, blocks.collect()),
                )]
            }
            Flood::SupportReports => encode_per_shard(&|header| {
                encode(&SupportReport {
                    shard: header.shard,
                    block_hash: header.hash(),
                    supporters: list_all_members(&state, header.shard),
                    certified_at_ms: Some(0),
                })
            }),
            // The resolver's own encoding: a request id, the request tag and the view.
            Flood::CertificateRequests => vec![[&[0; 9][..], &view.to_be_bytes()].concat()],
            Flood::RecoveryQueries => vec![test_messages::encode_recovery_query(epoch.number())],
            Flood::FailoverCertificates => encode_per_shard(&|header| {
                let (shard, height) = (header.shard, header.height);
                let term = state.shards[shard.index()].term;
                let statement =
                    Readiness::sign(&epoch.id, key, index, shard, term, height, state.height);
                encode(&Readiness {
                    certificate: Some(forge_certificate(
                        &state,
                        &signer,
                        &statement.get_owner_fault(),
                    )),
                    ..statement
                })
            }),
            Flood::ForkEvidence => {
                let conflicting = ProvenBlock::from(&forge_final_block(&head.block, finality));
                vec![
                    ForkEvidence {
                        known: ProvenBlock::from(&*head),
                        conflicting,
                    }
                    .encode(),
                ]
            }
            Flood::MasterRequests => [1, state.height.saturating_sub(8)]
                .map(test_messages::encode_update_request)
                .into(),
            Flood::BlockRequests => encode_per_shard(&|header| {
                encode(&Request::Block {
                    shard: header.shard,
                    height: self.draw_old_height(header),
                })
            }),
            Flood::SliceRequests => encode_per_shard(&|header| {
                encode(&Request::Slices {
                    destination: header.shard,
                    sources: (state.shards.iter().cycle().take(MAX_REQUESTED_SLICES))
                        .map(|entry| (entry.header.shard, self.draw_old_height(&entry.header)))
                        .collect(),
                })
            }),
            Flood::SnapshotRequests => encode_per_shard(&|header| {
                encode(&Request::Snapshot {
                    shard: header.shard,
                    request: rubicon_replica::protocol::SnapshotRequest::Manifest,
                })
            }),
            Flood::LargestMessages => vec![vec![0; channel.get_policy().max_bytes]],
            Flood::EmptyRequests => vec![Vec::new()],
        })
    }

    fn draw_hash(&self) -> Hash {
        Hash::of(&self.runtime.random_u64().to_le_bytes())
    }

    /// Draws a height that is recent enough to be on disk.
    fn draw_old_height(&self, header: &Header) -> u64 {
        header.height.saturating_sub(self.runtime.random_u64() % 32)
    }

    /// Creates an empty draft for the tick after the next, which the honest part has not begun.
    fn create_draft(&self, state: &MasterState, shard: ShardId) -> Proposal {
        let entry = &state.shards[shard.index()];
        Proposal {
            shard,
            term: entry.term,
            height: entry.header.height + 1,
            parent_hash: entry.header_hash,
            chain_time_ms: (self.runtime.now_ms() / TICK_MS + 2) * TICK_MS,
            batch_hashes: Vec::new(),
            queue: None,
            is_sealed: false,
        }
    }

    fn create_batches(&self, state: &MasterState, shard: ShardId) -> Vec<Vec<u8>> {
        let key = (0..)
            .map(|index| derive_account_key(u64::MAX, index))
            .find(|key| key.address().shard(state.shards.len() as u8) == shard)
            .expect("every shard has addresses");
        let content = PaymentContent {
            sender: key.address(),
            sequence: 0,
            allow_gaps: true,
            max_fee: None,
            uses_key_sequence: false,
            nonce: None,
            expires_at_ms: self.runtime.now_ms() + 10_000,
            reference: Vec::new(),
            action: Action::Transfers(vec![Recipient {
                address: key.address(),
                amount: 1,
            }]),
        };
        let payment = content
            .sign(&self.chain_id, &key)
            .expect("the content is valid");
        let (payments, mut draft) = (
            vec![payment; BATCH_PAYMENT_COUNT],
            self.create_draft(state, shard),
        );
        let create_message = |index| {
            let batch = encode_payments(&payments[index..]);
            draft.batch_hashes.push(Hash::of(&batch));
            [
                &encode_batch_header(&draft, &[], BatchForm::Stored)[..],
                &batch[..],
            ]
            .concat()
        };
        (0..BATCHES_PER_TICK).map(create_message).collect()
    }
}

fn list_all_members(state: &MasterState, shard: ShardId) -> SignerSet {
    let member_count = state.config.shards[shard.index()].committee.len();
    SignerSet::new(member_count, 0..member_count)
}

/// A header above `header`, which names every member as a signer.
fn forge_header(state: &MasterState, header: &Header) -> CertifiedHeader {
    CertifiedHeader {
        header: Header {
            height: header.height + 1,
            ..header.clone()
        },
        signers: list_all_members(state, header.shard),
        certified_at_ms: 0,
    }
}

/// Certifies `fault` with one signature in every member's name.
fn forge_certificate(state: &MasterState, signer: &VoteSigner, fault: &OwnerFault) -> Certificate {
    let signers = list_all_members(state, fault.shard);
    match signer.sign_owner_fault(fault) {
        Vote::Ed25519(signature) => Certificate::Ed25519 {
            signatures: vec![signature; signers.iter().count()],
            signers,
        },
        Vote::Bls(point) => {
            // A compressed point is the x coordinate with the highest bit set.
            let mut signature: [u8; _] = *point
                .first_chunk()
                .expect("a vote is an uncompressed point");
            signature[0] |= 0x80;
            Certificate::Bls { signers, signature }
        }
    }
}

/// Alters `block`, and makes `finality` name the result, so that only its signatures are wrong.
fn forge_final_block(block: &MasterBlock, mut finality: Finality) -> FinalMasterBlock {
    let block = MasterBlock {
        time_ms: block.time_ms + 1,
        ..block.clone()
    };
    finality.descendants.clear();
    if let VoteSubject::Finalize(proposal) = &mut finality.finalization.subject {
        proposal.block_hash = block.hash();
    }
    FinalMasterBlock {
        block,
        proof: finality.encode(),
    }
}
