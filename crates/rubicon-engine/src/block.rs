//! A block's inputs, the built block, and the hashes that commit to its externals.

use std::fmt;

use bytes::Bytes;
use rubicon_types::{
    Address, BounceList, Charge, Header, OutcomeLeaf, ProcessingPosition, QueueDiff, Slice,
    hash_outcome_leaves,
};

use crate::{
    Executor, ExternalList,
    diff::DiffBuilder,
    hashing::{ListRootHasher, StreamHasher},
    prefetch::{prefetch, prefetch_start},
    record::Results,
    sort::find_partition_points,
};

/// What a block depends on, besides its parent's state and the inbound queue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockInputs<X> {
    /// The block's tick. It must be above the parent's.
    pub chain_time_ms: u64,
    /// The last master height of the inbound queue. It must be at least the parent's.
    pub master_ref: u64,
    /// See [`QueueInputs::work_budget`](crate::QueueInputs::work_budget).
    pub inbound_work_budget: u64,
    /// The number of externals that run before the queue. The others run after it.
    pub leading_external_count: u32,
    /// The externals, whose signatures the caller has verified. Each gets an outcome in the block.
    pub externals: Vec<X>,
}

impl<X> BlockInputs<X> {
    /// The inputs of a block that runs all `externals` first, and gives the queue the work that is left.
    pub fn new(chain_time_ms: u64, master_ref: u64, externals: Vec<X>) -> Self {
        Self {
            chain_time_ms,
            master_ref,
            inbound_work_budget: u64::MAX,
            leading_external_count: externals.len() as u32,
            externals,
        }
    }

    /// The inputs from which the block with `header` and `externals` was built.
    pub fn from_header(header: &Header, externals: Vec<X>) -> Self {
        Self {
            chain_time_ms: header.chain_time_ms,
            master_ref: header.master_ref,
            inbound_work_budget: header.inbound_work_budget,
            leading_external_count: header.leading_external_count,
            externals,
        }
    }
}

/// A built or decoded block. Its `record` and `externals` suffice to decode it again.
pub struct Block<E: Executor> {
    /// The header.
    pub header: Header,
    /// The processing position after the block.
    pub position: ProcessingPosition,
    /// The externals in input order.
    pub externals: ExternalList<E::External>,
    /// The outcome code of each external.
    pub outcomes: Vec<u8>,
    /// The internal messages that were returned to their senders.
    pub bounces: BounceList,
    /// The outgoing messages.
    pub diff: QueueDiff,
    /// The commit record.
    pub record: Bytes,
    pub(crate) external_lts: Vec<u64>,
    pub(crate) charges: Vec<Charge>,
}

impl<E: Executor> Block<E> {
    /// For each message of `slice`, which must be one of this block's, the last external that ran before its emission.
    /// That is its emitter, unless an internal message emitted it.
    pub fn list_emitters(&self, slice: &Slice) -> Vec<Option<&E::External>> {
        const MAX_PREFETCHED_LTS: usize = 128;
        let offsets = slice.offsets();
        prefetch(offsets);
        // The searches would take one miss for each level.
        if self.external_lts.len() <= MAX_PREFETCHED_LTS * slice.len() {
            prefetch(&self.external_lts[..]);
        }
        (0..offsets.len()).for_each(|index| prefetch_start(slice.get_bytes_from(index)));
        let lts = Vec::from_iter(slice.iter().map(|message| message.lt));
        let get_emitter = |earlier_count: usize| {
            let emitter = self.externals.get_external(earlier_count.checked_sub(1)?);
            prefetch(emitter);
            Some(emitter)
        };
        let earlier_counts = find_partition_points(&self.external_lts, &lts);
        let emitters = Vec::from_iter(earlier_counts.into_iter().map(get_emitter));
        for bytes in emitters.iter().flatten().map(|external| external.as_ref()) {
            prefetch(&bytes[..bytes.len().min(96)]);
        }
        emitters
    }

    /// The leaf of the external at `index`, which must be in range.
    #[inline]
    pub fn get_outcome_leaf(&self, index: usize) -> OutcomeLeaf {
        self.get_leaves().get_leaf(index, None)
    }

    /// The leaves of all externals, in input order.
    pub fn list_outcome_leaves(&self) -> impl ExactSizeIterator<Item = OutcomeLeaf> {
        self.get_leaves().iter()
    }

    #[inline]
    fn get_leaves(&self) -> OutcomeLeaves<'_, E> {
        OutcomeLeaves {
            externals: &self.externals,
            outcomes: &self.outcomes,
            lts: &self.external_lts,
            charges: &self.charges,
        }
    }
}

impl<E: Executor> Clone for Block<E> {
    fn clone(&self) -> Self {
        Self {
            header: self.header.clone(),
            position: self.position.clone(),
            externals: self.externals.clone(),
            outcomes: self.outcomes.clone(),
            bounces: self.bounces.clone(),
            external_lts: self.external_lts.clone(),
            charges: self.charges.clone(),
            diff: self.diff.clone(),
            record: self.record.clone(),
        }
    }
}

impl<E: Executor> fmt::Debug for Block<E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Block")
            .field("header", &self.header)
            .finish_non_exhaustive()
    }
}

/// The columns of a block's outcome leaves, in input order.
struct OutcomeLeaves<'a, E: Executor> {
    pub externals: &'a [E::External],
    pub outcomes: &'a [u8],
    pub lts: &'a [u64],
    pub charges: &'a [Charge],
}

impl<'a, E: Executor> OutcomeLeaves<'a, E> {
    #[inline(always)]
    fn get_leaf(&self, index: usize, sequence_owners: Option<&[Address]>) -> OutcomeLeaf {
        let external = &self.externals[index];
        OutcomeLeaf::new(
            E::get_id(external),
            match sequence_owners {
                Some(owners) => owners[index],
                None => E::get_sequence_owner(external),
            },
            E::get_sequence(external),
            self.lts[index],
            self.outcomes[index],
            self.charges[index],
        )
    }

    pub fn iter(self) -> impl ExactSizeIterator<Item = OutcomeLeaf> + use<'a, E> {
        let owners = E::derive_sequence_owners(self.externals);
        (0..self.externals.len()).map(move |index| self.get_leaf(index, owners.as_deref()))
    }
}

/// Derives and hashes what the header says about a block's externals, one batch at a time. Building and decoding share it.
pub(crate) struct ExternalsRecorder {
    pub diff: DiffBuilder,
    /// Gives [`Header::externals_hash`].
    pub witness_hasher: StreamHasher,
    /// Gives [`Header::outcomes_root`].
    pub outcomes_hasher: ListRootHasher,
}

impl ExternalsRecorder {
    /// See [`DiffBuilder::new`].
    pub fn new(shard_count: u8, expected_count: usize, expected_bytes: &[usize]) -> Self {
        Self {
            diff: DiffBuilder::new(shard_count, expected_count, expected_bytes),
            witness_hasher: StreamHasher::with_capacity(80 * expected_count),
            outcomes_hasher: ListRootHasher::default(),
        }
    }

    /// Adds the next `externals`, whose results start at `first_index` of `results`.
    pub fn add_externals<E: Executor>(
        &mut self,
        executor: &E,
        externals: &[E::External],
        results: &Results,
        first_index: usize,
    ) {
        let leaves = OutcomeLeaves::<E> {
            externals,
            outcomes: &results.external_outcomes[first_index..],
            lts: &results.external_lts[first_index..],
            charges: &results.charges[first_index..],
        };
        let (outcomes, lts) = (leaves.outcomes, leaves.lts);
        (self.outcomes_hasher).add_leaves(hash_outcome_leaves(leaves.iter()));
        (self.diff).add_externals(executor, externals, outcomes, lts);
        for external in externals {
            self.witness_hasher.write(E::get_witness(external));
        }
    }
}
