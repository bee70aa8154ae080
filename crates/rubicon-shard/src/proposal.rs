//! What an owner announces about a block, before its tick and at it.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::TIMING;
use rubicon_types::{Hash, ShardId, TICK_MS};

/// The maximum number of batches in one block.
pub const MAX_BLOCK_BATCHES: usize = 1024;

/// Whether the chain clock has stepped back since a proposal for `chain_time_ms` was made or accepted.
pub(crate) fn has_clock_stepped_back(chain_time_ms: u64, now_ms: u64) -> bool {
    chain_time_ms > now_ms + TIMING.max_proposal_clock_difference_ms
}

/// A block's inputs so far. The network authenticates the owner as their origin.
///
/// An unsealed proposal is a *draft*. Each proposal repeats what the earlier drafts of its tick
/// said, so any of them may be lost or reordered.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The shard.
    pub shard: ShardId,
    /// The ownership term under which the sender proposes.
    pub term: u64,
    /// The height of the block.
    pub height: u64,
    /// The block to build on.
    pub parent_hash: Hash,
    /// The tick.
    pub chain_time_ms: u64,
    /// The externals are the concatenation of these batches.
    pub batch_hashes: Vec<Hash>,
    /// How the block reads the inbound queue. A sealed proposal must have it.
    pub queue: Option<QueueAnnouncement>,
    /// Whether the inputs are complete.
    pub is_sealed: bool,
}

/// The inputs that decide which inbound messages a block executes, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QueueAnnouncement {
    /// The end of the inbound queue.
    pub master_ref: u64,
    /// The work that the inbound messages may take.
    pub work_budget: u64,
    /// The number of batches that execute before the queue.
    pub leading_batch_count: u16,
}

/// Orders a shard's proposals. A replica votes for at most one block per id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProposalId {
    /// The ownership term.
    pub term: u64,
    /// The tick.
    pub chain_time_ms: u64,
}

/// One step of a block's execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Input {
    Batch(Hash),
    Queue(QueueAnnouncement),
}

/// Why a replica does not vote for a proposal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error(
        "chain_time_ms {chain_time_ms} is not a tick within {} ms of the local clock, {now_ms}",
        TIMING.max_proposal_clock_difference_ms
    )]
    ChainTime { chain_time_ms: u64, now_ms: u64 },
    #[error("the proposal has {0} batches; the limit is {MAX_BLOCK_BATCHES}")]
    TooManyBatches(usize),
    #[error("the queue is not announced, or leading_batch_count exceeds the number of batches")]
    InvalidQueue,
    #[error("the owner sent different inputs for the same term and tick")]
    Equivocation,
    #[error("the batches exceed max_external_bytes, {0}")]
    TooLarge(u64),
    #[error("an external has an invalid signature")]
    InvalidSignature,
    #[error("the proposal's batches, parent or slices did not arrive in {0} ms")]
    Timeout(u64),
    #[error(transparent)]
    Build(#[from] rubicon_engine::BuildError),
}

impl Proposal {
    /// The term and the tick.
    pub fn id(&self) -> ProposalId {
        ProposalId {
            term: self.term,
            chain_time_ms: self.chain_time_ms,
        }
    }

    /// Rises with each draft that an honest owner sends for one tick.
    pub(crate) fn get_revision(&self) -> (usize, Option<u64>) {
        (
            self.batch_hashes.len(),
            self.queue.map(|queue| queue.master_ref),
        )
    }

    /// Checks what needs no state. `now_ms` is the chain clock.
    pub(crate) fn validate(&self, now_ms: u64) -> Result<(), Refusal> {
        let (chain_time_ms, batch_count) = (self.chain_time_ms, self.batch_hashes.len());
        if !chain_time_ms.is_multiple_of(TICK_MS)
            || chain_time_ms.abs_diff(now_ms) > TIMING.max_proposal_clock_difference_ms
        {
            return Err(Refusal::ChainTime {
                chain_time_ms,
                now_ms,
            });
        }
        if batch_count > MAX_BLOCK_BATCHES {
            return Err(Refusal::TooManyBatches(batch_count));
        }
        match self.queue {
            Some(queue) if usize::from(queue.leading_batch_count) <= batch_count => Ok(()),
            None if !self.is_sealed => Ok(()),
            _ => Err(Refusal::InvalidQueue),
        }
    }

    /// The inputs of a validated proposal, in execution order.
    pub(crate) fn list_inputs(&self) -> Vec<Input> {
        let mut inputs: Vec<_> = self
            .batch_hashes
            .iter()
            .copied()
            .map(Input::Batch)
            .collect();
        if let Some(queue) = self.queue {
            inputs.insert(queue.leading_batch_count.into(), Input::Queue(queue));
        }
        inputs
    }

    /// Logs the refusal of a sealed proposal. A draft asks for no vote, so its refusal is silent.
    pub(crate) fn log_refusal(&self, reason: &Refusal) {
        if self.is_sealed {
            metrics::counter!("rubicon_proposals_refused_total").increment(1);
            tracing::warn!(shard = self.shard.0, height = self.height, term = self.term, %reason, "refused a proposal");
        }
    }
}
