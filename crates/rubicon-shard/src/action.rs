//! What the state machine asks of its driver.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use rubicon_engine::{InboundQueue, MissingInput};
use rubicon_master::{Certificate, OwnerFault};
use rubicon_types::{Hash, Header, NodeId};

use crate::{
    event::{FinalBlockId, Probe},
    proposal::{Proposal, ProposalId, QueueAnnouncement},
};

/// An effect. Those that name an event must be completed by it exactly once.
///
/// `LoadState`, `Build`, `FinalizeBlock`, `ApplyBlock` and `InstallSnapshot` change the shard's
/// state, and at most one of them is outstanding. All others may run in parallel with anything.
#[derive(Debug)]
pub enum Action<B> {
    /// Recover the state from the disk. Completed by `StateReplaced`.
    LoadState,
    /// Execute inputs of a block. Completed by `BuildEnded`.
    Build(BuildJob<B>),
    /// Make the oldest block that was built here final. Completed by `BlockFinalized`.
    FinalizeBlock(FinalBlockId),
    /// Read this block from the log or a peer, undo every unfinalized block, and apply its commit
    /// record. The batches may be among its own. Completed by `StateReplaced`.
    ApplyBlock(FinalBlockId, Vec<Arc<B>>),
    /// Replace the state by a peer's newer final one. Completed by `StateReplaced`.
    InstallSnapshot,
    /// List the shard's blocks above `final_height` in the first of these master blocks that has
    /// any. Completed by `FinalBlocksListed`.
    ListFinalBlocks {
        /// The height of the local final block.
        final_height: u64,
        /// The master blocks to search.
        master_heights: RangeInclusive<u64>,
    },
    /// Load this part of the inbound queue.
    LoadInboundInput(MissingInput),
    /// Append the batch to the log, without a sync.
    StoreBatch(Arc<B>),
    /// Verify the batch's signatures in the background, so that `CheckSignatures` finds the result.
    PrecheckSignatures(Arc<B>),
    /// Verify the signatures of a sealed proposal. Completed by `SignaturesChecked`.
    CheckSignatures(ProposalId, Vec<Arc<B>>),
    /// Fetch batches that did not arrive. Completed by `BatchesFetched`.
    FetchBatches {
        /// The proposal that lists them.
        id: ProposalId,
        /// Its sender.
        owner: NodeId,
        /// The missing batches.
        hashes: Vec<Hash>,
    },
    /// Make the log durable, and with it the block built for this proposal in this epoch. Completed by `LogSynced`.
    SyncLog(ProposalId, u32),
    /// Tell the next leaders that every input of a sealed proposal is here.
    SendReceipt {
        /// The proposal's tick.
        chain_time_ms: u64,
        /// Commits to its inputs, and thereby to its header.
        proposal_hash: Hash,
    },
    /// Vote for a block. It was built here, its signatures are valid, and it is durable.
    SendVote(Arc<Header>),
    /// Take externals from the mempool. Completed by `ExternalsTaken`, before any other event.
    TakeExternals(BlockSpace),
    /// Put the externals of abandoned blocks back at the head of the mempool, in this order.
    ReturnExternals {
        /// The externals.
        batches: Vec<Arc<B>>,
        /// Whether the committee failed to vote in time.
        is_timeout: bool,
    },
    /// Multicast the proposal with its last batch to the shard's other replicas.
    MulticastBatch(Proposal, Arc<B>),
    /// Send the proposal directly to these processes.
    SendProposal(Proposal, Vec<NodeId>),
    /// Submit a block to the master chain. It is durable here. It can then become final until
    /// another block is final at its height.
    SubmitHeader(Arc<Header>),
    /// Send a probe, or its reply, to this replica.
    SendProbe(NodeId, Probe),
    /// Find out whether a quorum of these verifiers, each with its validator, answers within a few
    /// seconds. Completed by `CommitteeProbed`.
    ProbeCommittee(BTreeMap<NodeId, u16>),
    /// Ask the verifiers for failover votes, and collect them. A quorum causes `FailoverCertified`.
    RequestFailoverVotes(OwnerFault),
    /// Sign a failover vote, and send it to this collator.
    SendFailoverVote(NodeId, OwnerFault),
    /// Offer the master chain to take over the shard.
    SubmitReadiness {
        /// The current owner's term.
        term: u64,
        /// The height of the local final block.
        height: u64,
        /// The inbound slices are here up to this master height.
        complete_master_height: u64,
        /// The verifiers' votes against the owner.
        certificate: Option<Certificate>,
    },
    /// Re-plan the last final block, and stop the process if its groups differ. Completed by `LastPlanChecked`.
    CheckLastPlan,
}

/// A run of consecutive inputs of one block.
#[derive(Debug)]
pub struct BuildJob<B> {
    /// The block's tick.
    pub chain_time_ms: u64,
    /// If present, the job first replaces the open block by a new one.
    pub start: Option<BlockStart>,
    /// The inputs. The job ends at the first one that fails.
    pub steps: Vec<BuildStep<B>>,
    /// Whether the job then finishes the block and appends it to the log.
    pub is_last: bool,
}

/// Where a block starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockStart {
    /// The number of unfinalized blocks that it builds on. Any others are undone.
    pub depth: usize,
    /// Its tick.
    pub chain_time_ms: u64,
}

/// An input with its data.
#[derive(Debug)]
pub enum BuildStep<B> {
    /// Execute these externals.
    Externals(Arc<B>),
    /// Execute the inbound messages.
    Queue(QueueAnnouncement, InboundQueue),
}

/// The block for which an owner takes externals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSpace {
    /// The `master_ref` of the block's parent, which selects the block's limits.
    pub parent_master_ref: u64,
    /// The block's tick. Externals that were admitted later must wait for the next block.
    pub chain_time_ms: u64,
    /// Whether the block is sealed after this flush.
    pub is_last_flush: bool,
    /// The remainder of `MAX_BLOCK_BATCHES`.
    pub batch_count: usize,
    /// What the announced queue leaves of `max_block_work`, for all of the block's externals.
    pub external_work: u64,
}
