//! What a driver tells the state machine.

use std::{fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_engine::{BuildError, InboundQueue};
use rubicon_master::{Certificate, MasterState, OwnerEvent, OwnerFault};
use rubicon_types::{Hash, Header, MonotonicMs, NodeId, ShardId};
use serde::Serialize;

use crate::{
    config::ShardConfig,
    proposal::{Proposal, ProposalId},
};

/// An input from the network or the master chain, or the completion of an action.
#[derive(Debug)]
pub enum Event<B> {
    /// The timeout has elapsed. It is harmless at any other time.
    Timeout,
    /// The epoch or its processes have changed. The [`Self::MasterChanged`] of that epoch follows at once.
    ConfigChanged(ShardConfig),
    /// The final master state has changed.
    MasterChanged {
        /// The new state.
        state: Arc<MasterState>,
        /// Whether this process has caught up with the master chain.
        is_synced: bool,
    },
    /// A master block of this height has been proposed. Another one may become final there.
    MasterProposed(u64),
    /// The part of the inbound queue that is in memory has changed.
    InboundChanged(InboundView),
    /// A process has sent a proposal.
    ProposalReceived(NodeId, Proposal),
    /// A replica has sent a probe, or a reply to one.
    ProbeReceived(NodeId, Probe),
    /// A collator has asked for a failover vote.
    FailoverVoteRequested(NodeId, OwnerFault),
    /// A quorum has answered `RequestFailoverVotes`.
    FailoverCertified(OwnerFault, Certificate),
    /// The batch that came with the last proposal has been decoded.
    BatchReceived(Arc<B>),
    /// A block that was submitted here has gained support.
    SupportChanged(OwnerEvent),
    /// The mempool has a full batch, which need not wait for the next scheduled flush.
    ExternalsReady,
    /// Whether so many of the process's shards are [behind](crate::MachineStatus::is_behind) that a
    /// verifier should apply commit records, and verify only a block that is overdue.
    CatchUpChanged(bool),
    /// Completes `TakeExternals`.
    ExternalsTaken(Flush<B>),
    /// Completes `ProbeCommittee`, with whether a quorum has answered.
    CommitteeProbed(bool),
    /// Completes `FetchBatches`. The list is empty after a failure.
    BatchesFetched(ProposalId, Vec<Arc<B>>),
    /// Completes `Build`, with the header if the job finished the block.
    BuildEnded(Result<Option<Arc<Header>>, BuildError>),
    /// Completes `CheckSignatures`, with whether all are valid.
    SignaturesChecked(ProposalId, bool),
    /// Completes `SyncLog`.
    LogSynced(ProposalId, u32),
    /// Completes `ListFinalBlocks`. The list is empty after a failure.
    FinalBlocksListed(Vec<FinalBlockId>),
    /// Completes `LoadState`, `InstallSnapshot` and `ApplyBlock`. `None` means that the state is unchanged.
    StateReplaced(Option<FinalTip>),
    /// Completes `FinalizeBlock`.
    BlockFinalized(FinalTip),
    /// Completes `CheckLastPlan`.
    LastPlanChecked,
}

/// A batch of externals. The state machine never reads its content.
pub trait BatchSummary {
    /// The hash by which a proposal lists the batch.
    fn hash(&self) -> Hash;
    /// What the externals count against `max_external_bytes`.
    fn byte_count(&self) -> u64;
}

/// What the mempool and the window give to an owner's block at one time.
#[derive(Debug)]
pub struct Flush<B> {
    /// The next externals, within the block limits. The owner has verified their signatures.
    pub batches: Vec<Arc<B>>,
    /// The work that the block's inbound messages may take.
    pub inbound_work_budget: u64,
    /// The declared work that the block's externals are expected to reach; at least their work so far.
    pub expected_external_work: u64,
    /// The name of the limit that kept further externals out, for the log.
    pub binding_limit: &'static str,
}

/// The cached segments of the inbound queue at one moment.
#[derive(Clone, Debug, Default)]
pub struct InboundView {
    /// The segments.
    pub queue: InboundQueue,
    /// Every segment from `read_to` up to this master height is cached; those above the final `master_ref` whole.
    pub complete_master_height: u64,
    /// The oldest slice that is overdue.
    pub missing_slice: Option<MissingSlice>,
}

/// A slice that the shard is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct MissingSlice {
    /// The shard and height of the block that emitted the slice. `None` if the master block is missing.
    pub source_block: Option<(ShardId, u64)>,
    /// The master block that released the slice.
    pub master_height: u64,
}

impl fmt::Display for MissingSlice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let master_height = self.master_height;
        match self.source_block {
            Some((shard, height)) => write!(
                formatter,
                "slice from shard {shard} at height {height} is missing (master height {master_height})"
            ),
            None => write!(formatter, "master block {master_height} is missing"),
        }
    }
}

/// When and where a block became final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// The master block that lists the block.
    pub master_height: u64,
    /// When the block had a quorum of votes.
    pub certified_at_ms: u64,
    /// When this replica learned that the block is final; 0 if it was not following live.
    pub finalized_at_ms: u64,
    /// The number of signers in the certificate.
    pub signer_count: u32,
}

/// Names a block that the master chain has made final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FinalBlockId {
    /// The block's height.
    pub height: u64,
    /// The hash of its header.
    pub hash: Hash,
    /// When and where it became final.
    pub finality: Finality,
}

/// The last final block of the local state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FinalTip {
    /// The block's height.
    pub height: u64,
    /// The hash of its header.
    pub hash: Hash,
    /// The master block that made it final.
    pub master_height: u64,
    /// Whether the log has a block at the next height.
    pub has_stored_child: bool,
}

/// A probe, or the owner's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    /// The shard.
    pub shard: ShardId,
    /// The prober's monotonic clock, which the reply repeats.
    pub sent_at_ms: MonotonicMs,
    /// Whether the owner sends it.
    pub is_reply: bool,
}
