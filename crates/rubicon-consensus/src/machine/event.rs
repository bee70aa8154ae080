//! The inputs of the machine.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use rubicon_master::{
    FinalMasterBlock, ForkEvidence, MasterBlock, Proposal, ProvenBlock, QuorumCertificate,
    Readiness, SyncStatement, VoteSigner, VoteSubject,
};
use rubicon_network::Channel;
use rubicon_types::{Hash, Header, MonotonicMs, NodeId, SecretKey, ShardId, SignedConfigChange};

use super::rejoin::{Recovery, RecoveryQuery};
use crate::message::{Checkpoint, ProbeResponse, Update};

/// A reading of the process's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Now {
    /// The chain clock, which defines ticks. It can step.
    pub chain_ms: u64,
    /// The clock of timeouts.
    pub monotonic_ms: MonotonicMs,
}

pub(crate) enum Event {
    /// The machine's deadline may have passed.
    Timeout,
    /// A message with its authenticated origin.
    MessageReceived(Channel, NodeId, Bytes),
    /// The validators whose connections have recently failed.
    ReachabilityChanged(BTreeSet<u16>),
    /// Whether the log accounts for every vote that this process has ever cast.
    LogCompletenessChanged(bool),
    /// The chain clock agrees with the validators' from now on.
    ClockSet,

    /// The child of the head, which an epoch start has made final.
    BlockAdopted(Checkpoint),
    /// A caller needs to know whether this verified block is on the chain.
    BlockProved(CallId, Box<ProvenBlock>),
    /// Evidence from the log, or from the comparison with a witness.
    ForkProved(Box<ForkEvidence>),
    /// The evidence in a peer's message, if it is valid.
    EvidenceChecked(Option<Box<ForkEvidence>>),
    /// A block that the origin pushed on the channel, if its proof is valid.
    PushedBlockChecked(Channel, NodeId, Option<Box<VerifiedBlock>>),
    /// The nullification that the origin sent to this collator, if it is valid.
    NullificationChecked(NodeId, Option<VoteSubject>),
    /// A caller needs to know whether the head is as new as that of this validator index.
    UpdateRequested(CallId, u16),
    /// `None` if the request has failed.
    UpdateFetched(UpdateRequest, Option<Box<Update>>),
    UpdateVerified(Box<VerifiedUpdate>),
    /// A validator's verified block at the requested height, if any has one.
    AncestorFetched(AncestorRequest, Option<Box<ProvenBlock>>),

    /// This verifier process votes for shard blocks from now on.
    VoterStarted(Box<VoteSigner>),
    /// This verifier has every input of a sealed proposal.
    BlockReceived {
        shard: ShardId,
        tick_ms: u64,
        proposal_hash: Hash,
    },
    /// This verifier has re-executed and stored a block.
    BlockStored(Box<Header>),

    /// This collator has stored a block that it built.
    HeaderSubmitted(Box<Header>),
    ReadinessSubmitted(Readiness),

    /// This process takes part in consensus from now on, with this key and these logged records.
    ValidatorStarted(Box<(SecretKey, Recovery)>),
    Consensus(ConsensusEvent),
}

/// An input that only a validator has.
pub(crate) enum ConsensusEvent {
    /// The engine needs the hash of a new block.
    ProposalRequested {
        call: CallId,
        view: u64,
        parent_hash: Hash,
    },
    /// The engine needs to know whether this validator accepts a proposal.
    VerificationRequested {
        call: CallId,
        view: u64,
        parent_hash: Hash,
        block_hash: Hash,
    },
    /// The engine waits until this notarized block and its ancestors are available.
    CertificationRequested(CallId, Hash),
    /// The engine no longer needs the reply.
    CallCancelled(CallId),
    /// The engine would cast a notarize or finalize vote.
    VoteRequested(VoteSubject),
    /// The engine has assembled or verified a certificate.
    CertificateVerified(QuorumCertificate),
    /// The engine knows that the notarized proposal and its ancestors are available.
    Certified(Proposal),

    /// The certificates are the highest finalization and entry certificate, if they are news.
    RecoveryQueryCompleted(RecoveryQuery, Vec<QuorumCertificate>),
    /// The block before the epoch has a statement of this run, so no earlier run has voted in it.
    FirstRunProved,
    /// A witness has shown this verified finalization.
    FinalizationWitnessed(QuorumCertificate),
    /// Everything that was appended before the sync with this number is durable.
    LogSynced(u64),
    LeadersProbed(Vec<ProbeResult>),
    /// `response` is `None` if the request has failed, and `Some(None)` if `peer` lacks the block.
    ProposalFetched {
        peer: u16,
        hash: Hash,
        response: Option<Option<Arc<MasterBlock>>>,
    },

    /// The verdict on a proposal's signatures.
    SignaturesChecked(CallId, Result<(), String>),
    /// The statement that the origin submitted, if it is valid.
    ReadinessChecked(NodeId, Option<Box<Readiness>>),
    /// Each submitted sync statement's origin, with the statement if its signature is valid.
    StatementsChecked(Vec<(NodeId, Option<SyncStatement>)>),
    /// A submitted change, if it is approved.
    ConfigChangeChecked(Option<Arc<SignedConfigChange>>),
}

impl From<ConsensusEvent> for Event {
    fn from(event: ConsensusEvent) -> Self {
        Self::Consensus(event)
    }
}

/// Links an event to its [`Action::Reply`](super::Action::Reply).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u64);

/// A request for the blocks after the head `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UpdateRequest {
    pub purpose: UpdatePurpose,
    pub provider: u16,
    pub height: u64,
    pub block_hash: Hash,
}

/// What waits for an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UpdatePurpose {
    /// The follower's attempt with this number.
    Subscription {
        number: u64,
        is_subscribing: bool,
    },
    /// A pushed block was above the child of the head.
    Gap,
    /// The provider lacks this proposal, perhaps because it is final.
    MissingProposal(Hash),
    /// Only the detection of a fork.
    Comparison,
    Call(CallId),
}

/// A block with a valid proof of finality.
pub(crate) struct VerifiedBlock {
    pub block: Arc<FinalMasterBlock>,
    pub proven: ProvenBlock,
}

/// An [`Update`] without the blocks that the process already had.
pub(crate) struct VerifiedUpdate {
    pub request: UpdateRequest,
    /// The provider's height, if it claims to be synced.
    pub synced_height: Option<u64>,
    /// The blocks up to the first invalid one, which is `None`.
    pub blocks: Vec<Option<VerifiedBlock>>,
    /// Only a valid one.
    pub checkpoint: Option<(Checkpoint, ProvenBlock)>,
    /// Whether the update had the provider's block at the height of `request`.
    pub has_common_head: bool,
}

/// A request for the block at `height` of the chain that leads to `checkpoint`.
pub(crate) struct AncestorRequest {
    pub update_request: UpdateRequest,
    pub synced_height: Option<u64>,
    pub height: u64,
    pub checkpoint: Checkpoint,
}

#[derive(Clone, Copy)]
pub(crate) struct ProbeResult {
    pub leader: u16,
    /// `None` if the request has failed.
    pub response: Option<ProbeResponse>,
    pub round_trip_ms: u64,
    /// If not, `round_trip_ms` may include a handshake or the end of a partition.
    pub was_connected: bool,
}

impl ProbeResult {
    pub fn is_voting(&self) -> bool {
        self.response.is_some_and(|response| response.is_voting)
    }
}
