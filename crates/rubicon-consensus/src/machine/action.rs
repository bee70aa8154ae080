//! The outputs of the machine. The driver starts them in order.

use std::sync::Arc;

use bytes::Bytes;
use rubicon_master::{ForkEvidence, MasterBlock, OwnerEvent, QuorumCertificate, VoteSubject};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Hash, NodeId};

use super::{
    event::{AncestorRequest, CallId, Event, UpdateRequest},
    guard::VoteFloors,
};
use crate::{head::Head, message::Vote, waiting::WaitReason};

/// Signing or verification that is too long for the machine's task. It has no side effects.
pub(crate) type Job = Box<dyn FnOnce() -> Event + Send>;

pub(crate) enum Action {
    /// Sends a copy directly to each recipient.
    Send(Channel, Vec<NodeId>, Bytes),
    /// Sends to the recipients through relays, if they are many.
    Multicast(Channel, Vec<NodeId>, Bytes),
    /// Opens the connection to this process, or sends a keepalive on it.
    Connect(NodeId),
    /// The origin has sent what no honest process sends, for the given reason.
    Mute(Channel, NodeId, String),
    /// Runs the job on a compute thread, and passes its result to the machine.
    Compute(Priority, Job),
    Reply(CallId, Reply),
    NotifyOwner(OwnerEvent),

    /// Stores and publishes a new head.
    Commit(Head),
    /// The same for the epoch's last block. The machine of the next epoch replaces this one.
    EndEpoch(Head),
    /// This collator holds a leader's proposal for this height, which extends the head.
    PublishProposedHeight(u64),
    /// Peers have confirmed that the head has caught up.
    MarkSynced,
    /// Stores and publishes the evidence. No vote or commit follows.
    Halt(Arc<ForkEvidence>),
    /// Ends with `UpdateFetched`.
    FetchUpdate(UpdateRequest),
    /// Ends with `AncestorFetched`.
    FetchAncestor(AncestorRequest),

    /// Records that a step of the path to finality is done, for a block of each of these ticks.
    RecordStep(&'static str, Vec<u64>),
    /// Tells the simulation the number of signatures that were checked.
    ChargeSignatureChecks(usize),

    Consensus(ConsensusAction),
}

/// An output that only a validator has.
pub(crate) enum ConsensusAction {
    /// Hands the engine an unverified vote of this validator index.
    DeliverVote(u16, Vote),
    /// Hands the engine a certificate. If it is invalid, this validator index is muted.
    DeliverCertificate(u16, QuorumCertificate),
    /// Appends a record unless the log already holds it.
    AppendRecord(JournalRecord),
    /// Ends with `LogSynced` for this number, unless the disk fails.
    SyncLog(u64),
    /// Logs that these floors and the records so far account for every earlier vote.
    StartVoting(VoteFloors),
    /// The log has made up for what it had lost.
    MarkLogComplete,
    /// Publishes why this validator does not rejoin.
    SetWaitReason(Option<WaitReason>),
    /// Ends with `LeadersProbed`.
    ProbeLeaders { leaders: Vec<u16>, timeout_ms: u64 },
    /// Ends with `ProposalFetched`.
    FetchProposal { peer: u16, hash: Hash },
}

impl From<ConsensusAction> for Action {
    fn from(action: ConsensusAction) -> Self {
        Self::Consensus(action)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reply {
    Verdict(bool),
    /// The hash of the block that was requested with `ProposalRequested`.
    Proposal(Hash),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum JournalRecord {
    /// A notarized block, or one of its unfinalized ancestors.
    Block(Arc<MasterBlock>),
    /// A certificate with which a view is entered.
    Certificate(QuorumCertificate),
    /// An own vote.
    Vote(VoteSubject),
}
