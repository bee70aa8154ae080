//! The service's channels and their Borsh-encoded messages.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{
    CompactBlock, FinalMasterBlock, LatenessReport, MasterBlock, MasterState, ProvenBlock,
    QuorumCertificate, TickVote, VoteSubject,
};
use rubicon_types::{Hash, Header, ShardId, Signature, decode};

use crate::waiting::WaitReason;

/// A vote. Its signer is the authenticated origin of the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Vote {
    pub subject: VoteSubject,
    pub signature: Signature,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ConsensusMessage {
    /// The leader's notarize vote, the block, and the validators that collect the view's votes too.
    Proposal(Vote, Arc<MasterBlock>, Vec<u16>),
    /// A vote whose recipient should assemble the certificate and pass it on.
    CollectedVote(Vote),
    /// A vote that every validator receives.
    BroadcastVote(Vote),
    Certificate(QuorumCertificate),
    /// A proposal without the headers that the recipient has voted for.
    CompactProposal(Vote, Box<CompactBlock>, Vec<u16>),
    /// A window, and the origin's report for it.
    LatenessReport(u64, LatenessReport),
    Receipts(Receipts),
}

/// For each shard, the hash of the last sealed proposal whose inputs the origin has, and which it expects to store soon.
pub(crate) type Receipts = BTreeMap<ShardId, Hash>;

/// From the leader and the collectors to collators.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LeaderMessage {
    /// A view and its block.
    Proposal(u64, Arc<MasterBlock>),
    /// A finalization or a nullification.
    Certificate(QuorumCertificate),
}

impl LeaderMessage {
    /// Decodes only the view of a [`Self::Proposal`], because its block can be large.
    pub fn decode_proposal_view(payload: &[u8]) -> Option<u64> {
        let view_bytes = payload.strip_prefix(&[0])?.first_chunk()?;
        Some(u64::from_le_bytes(*view_bytes))
    }
}

/// What the leader needs to certify a tick's blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum TickMessage {
    Vote {
        vote: TickVote,
        stored_times: StoredTimes,
    },
    /// A block that the sending collator has stored durably.
    Header(Box<Header>),
}

/// When the voter stored each block of its vote, on its chain clock. The owners' windows follow these
/// times, so they must not depend on when a leader gets the vote.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredTimes {
    voted_at_ms: u64,
    /// How long before that, in the order of the blocks.
    ages_ms: Vec<u16>,
}

impl StoredTimes {
    pub fn new(voted_at_ms: u64, times_ms: impl Iterator<Item = u64>) -> Self {
        let compute_age = |time_ms| voted_at_ms.saturating_sub(time_ms).min(u16::MAX.into()) as u16;
        Self {
            voted_at_ms,
            ages_ms: times_ms.map(compute_age).collect(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        (self.ages_ms.iter()).map(|&age_ms| self.voted_at_ms.saturating_sub(age_ms.into()))
    }
}

/// Tells a validator's consensus process that another of its processes has stored a block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredBlockReport {
    pub header: Header,
    /// The signature of the validator's tick vote for this block alone.
    pub signature: Signature,
}

/// Returns the subject of the vote in a payload of `Channel::Consensus`, for monitors and tests.
pub fn decode_vote(payload: &[u8]) -> Option<VoteSubject> {
    match decode(payload).ok()? {
        ConsensusMessage::Proposal(vote, ..)
        | ConsensusMessage::CompactProposal(vote, ..)
        | ConsensusMessage::CollectedVote(vote)
        | ConsensusMessage::BroadcastVote(vote) => Some(vote.subject),
        ConsensusMessage::Certificate(_)
        | ConsensusMessage::LatenessReport(..)
        | ConsensusMessage::Receipts(_) => None,
    }
}

/// Whether a payload of `Channel::Consensus` proposes the last block of an epoch, for tests.
pub fn is_epoch_end_proposal(payload: &[u8]) -> bool {
    matches!(decode(payload), Ok(ConsensusMessage::Proposal(_, block, _)) if block.epoch_end.is_some())
}

/// Returns the vote in a payload of `Channel::Tick`, for monitors and tests.
pub fn decode_tick_vote(payload: &[u8]) -> Option<TickVote> {
    match decode(payload).ok()? {
        TickMessage::Vote { vote, .. } => Some(vote),
        TickMessage::Header(_) => None,
    }
}

/// A request from one validator to another. On the wire, the requester's epoch precedes it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum PeerRequest {
    /// The response is a [`ProbeResponse`].
    Probe,
    /// The response is a [`RecoveryQueryResponse`]. The fields are the requester's own.
    RecoveryQuery { view: u64, finalized_view: u64 },
    /// The response is an `Option<MasterBlock>`: the unfinalized block with this hash.
    GetProposal(Hash),
}

/// What a validator claims about its fitness to lead.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProbeResponse {
    pub is_voting: bool,
    /// Its usual time from a tick to its vote for most of that tick's blocks.
    pub vote_delay_ms: u64,
}

/// What a starting validator learns from one peer.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecoveryQueryResponse {
    /// The peer's finalization and entry certificate, where they are ahead of the requester.
    pub certificates: Vec<QuorumCertificate>,
    /// The requester's latest votes that the peer has received.
    pub votes: Vec<Vote>,
    pub report: PeerReport,
}

/// What a validator claims about itself in a recovery query.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerReport {
    /// Whether its log accounts for every vote that it has ever cast.
    pub is_log_complete: bool,
    pub is_voting: bool,
    /// The highest view whose notarization it may have assembled, or voted for, apart from `sole_collector`.
    pub notarized_view: u64,
    /// Its current view and a validator, if any notarize vote of that view has gone to no other.
    pub sole_collector: Option<(u64, u16)>,
    /// The time since the peer's last finalization or start.
    pub stalled_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ProviderRequest {
    /// The response is an [`Update`] from the requester's head. It also starts or renews a
    /// subscription if `is_subscribing`.
    Update {
        height: u64,
        block_hash: Hash,
        is_subscribing: bool,
    },
    /// The response is an `Option<FinalMasterBlock>`.
    Block { height: u64 },
    /// The response is an `Option<ProvenBlock>`, and `None` if the head is below `min_head_height`.
    Ancestor { height: u64, min_head_height: u64 },
}

/// A request on `Channel::Epoch`, which every collator and verifier answers.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum EpochRequest {
    /// The response is a `Vec<ApprovedEpochStart>`: the first starts after `known_epoch`.
    Starts { known_epoch: u32 },
    /// The response is an `Option<StateProof>` of the head, which names the members' processes.
    State,
    /// The response is an [`EpochPosition`].
    Position { epoch: u32 },
}

/// Where a process stands with respect to the start of one epoch. Nothing proves it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EpochPosition {
    /// The id of that epoch, if the process knows a start of it.
    pub epoch_id: Option<rubicon_types::Hash>,
    /// The height of its head.
    pub height: u64,
    /// The time of its head.
    pub time_ms: u64,
}

/// What takes the requester to the provider's head.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Update {
    pub is_synced: bool,
    pub wait_reason: Option<WaitReason>,
    pub height: u64,
    /// The consecutive blocks after the requester's height, if they are few. Large ones take
    /// several updates.
    pub blocks: Vec<Arc<FinalMasterBlock>>,
    /// Otherwise, the head.
    pub checkpoint: Option<Checkpoint>,
    /// If there are no `blocks` and the heads differ: the provider's block at the requester's
    /// height, or its head if that is lower. It shows whether the two are on one chain.
    pub common_block: Option<Arc<FinalMasterBlock>>,
}

impl Update {
    /// A requester that is further behind gets a checkpoint.
    pub const MAX_BLOCKS: u64 = 8;
}

/// A final block and the state after it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub block: Arc<FinalMasterBlock>,
    pub state: Arc<MasterState>,
}

impl Checkpoint {
    pub fn to_proven_block(&self) -> ProvenBlock {
        ProvenBlock {
            state: Some(Arc::clone(&self.state)),
            ..ProvenBlock::from(&*self.block)
        }
    }
}
