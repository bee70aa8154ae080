//! Encodes arbitrary messages, for tests and benchmarks that play a faulty peer.

use std::sync::Arc;

use rubicon_master::{MasterBlock, QuorumCertificate, TickVote, VoteSubject};
use rubicon_types::{Hash, Header, Signature, decode, encode};

use crate::message::{
    ConsensusMessage, LeaderMessage, PeerRequest, ProviderRequest, RecoveryQueryResponse,
    StoredTimes, TickMessage, Vote,
};

/// Encodes a vote, or with `block` a proposal.
pub fn encode_vote(
    subject: VoteSubject,
    signature: Signature,
    block: Option<Arc<MasterBlock>>,
) -> Vec<u8> {
    let vote = Vote { subject, signature };
    encode(&match block {
        Some(block) => ConsensusMessage::Proposal(vote, block, Vec::new()),
        None => ConsensusMessage::CollectedVote(vote),
    })
}

/// If `payload` is a proposal with a shard block, returns a different valid one for the same view.
pub fn encode_conflicting_proposal(
    payload: &[u8],
    sign: impl Fn(&VoteSubject) -> Signature,
) -> Option<Vec<u8>> {
    let Ok(ConsensusMessage::Proposal(
        Vote {
            subject: VoteSubject::Notarize(mut proposal),
            ..
        },
        mut block,
        _,
    )) = decode(payload)
    else {
        return None;
    };
    Arc::make_mut(&mut block)
        .headers
        .first_mut()?
        .certified_at_ms ^= 1;
    proposal.block_hash = block.hash();
    let subject = VoteSubject::Notarize(proposal);
    Some(encode_vote(subject, sign(&subject), Some(block)))
}

pub fn encode_quorum_certificate(certificate: QuorumCertificate) -> Vec<u8> {
    encode(&ConsensusMessage::Certificate(certificate))
}

pub fn encode_tick_vote(vote: TickVote) -> Vec<u8> {
    encode(&TickMessage::Vote {
        vote,
        stored_times: StoredTimes::default(),
    })
}

pub fn encode_header(header: Header) -> Vec<u8> {
    encode(&TickMessage::Header(Box::new(header)))
}

/// Returns the header in a payload of `Channel::Tick`.
pub fn decode_header(payload: &[u8]) -> Option<Header> {
    match decode(payload).ok()? {
        TickMessage::Header(header) => Some(*header),
        TickMessage::Vote { .. } => None,
    }
}

/// Encodes a proposal for collators, in the view that equals the height of `block`.
pub fn encode_leader_proposal(block: Arc<MasterBlock>) -> Vec<u8> {
    encode(&LeaderMessage::Proposal(block.height, block))
}

/// Encodes the query of a validator that knows no view.
pub fn encode_recovery_query(epoch: u32) -> Vec<u8> {
    encode(&(
        epoch,
        PeerRequest::RecoveryQuery {
            view: 0,
            finalized_view: 0,
        },
    ))
}

/// Encodes a request for the master blocks above `height`.
pub fn encode_update_request(height: u64) -> Vec<u8> {
    encode(&ProviderRequest::Update {
        height,
        block_hash: Hash::ZERO,
        is_subscribing: true,
    })
}

/// If `payload` answers a recovery query, returns the same answer with a `stalled_ms` of 0.
pub fn clear_reported_stall(payload: &[u8]) -> Option<Vec<u8>> {
    let mut response: RecoveryQueryResponse = decode(payload).ok()?;
    response.report.stalled_ms = 0;
    Some(encode(&response))
}
