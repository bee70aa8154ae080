//! The rules of one shard. Decodes, applies, re-plans and traces its blocks, without executing them.

use bytes::Bytes;
use rubicon_types::{EpochConfig, Hash, Header, Limits, MAX_SHARDS, ProcessingPosition, ShardId};

use crate::{
    Block, BlockError, Executor, ExternalList, InboundQueue, PlanError, ShardState,
    block::ExternalsRecorder,
    builder::split_externals,
    conversion::is_conversion,
    error::{check_field, check_parent},
    hashing::StreamHasher,
    planner::{PlanInputs, Schedule, plan_externals, plan_queue},
    record::Record,
    trace::encode_trace,
    workers::Workers,
};

/// The order in which a block runs its messages, and the position after them.
#[derive(Clone, Debug)]
pub struct BlockPlan {
    /// The processing position after the block.
    pub position: ProcessingPosition,
    /// An exclusive upper bound on the block's logical times.
    pub end_lt: u64,
    /// The number of internal messages.
    pub internal_count: u32,
    pub(crate) leading: Schedule,
    pub(crate) queue: Schedule,
    pub(crate) trailing: Schedule,
}

impl BlockPlan {
    /// The master heights of the segments that planning needed.
    pub fn list_master_heights(&self) -> impl ExactSizeIterator<Item = u64> {
        self.queue.list_master_heights()
    }

    /// The value of [`Header::groups_hash`].
    fn compute_groups_hash(&self) -> Hash {
        let mut hasher = StreamHasher::default();
        self.queue.hash_groups(&mut hasher);
        Schedule::finish_groups_hash(hasher, self.end_lt)
    }
}

/// The rules of one shard. It holds no state, so one value can serve any number of threads.
#[derive(Clone, Debug)]
pub struct Engine<E> {
    pub(crate) executor: E,
    pub(crate) epoch: u32,
    pub(crate) shard: ShardId,
    pub(crate) shard_count: u8,
    pub(crate) limits: Limits,
}

impl<E: Executor> Engine<E> {
    /// Creates the engine of `shard`, for the epoch with `config`.
    pub fn new(executor: E, shard: ShardId, config: &EpochConfig) -> Self {
        let shard_count = config.shard_count();
        assert!(
            shard.0 < shard_count && shard_count <= MAX_SHARDS,
            "shard {shard} of {shard_count} is out of range"
        );
        Self {
            limits: executor.get_size_bounds().fit_limits(&config.limits),
            executor,
            epoch: config.epoch,
            shard,
            shard_count,
        }
    }

    /// The executor.
    pub fn executor(&self) -> &E {
        &self.executor
    }

    /// The block limits: the configured ones, fitted to [`Executor::get_size_bounds`].
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Decodes a commit record and its `externals`, both untrusted, and checks them against the
    /// header in the record. The caller must check that this header is the one it expects.
    pub fn decode_block(
        &self,
        record: Bytes,
        externals: impl Into<ExternalList<E::External>>,
    ) -> Result<Block<E>, BlockError> {
        let externals = externals.into();
        let Record {
            header,
            position,
            results,
            ..
        } = Record::decode(&record)?;
        let height = header.height;
        check_field("shard", height, header.shard, self.shard)?;
        check_field(
            "external_count",
            height,
            header.external_count as usize,
            externals.len(),
        )?;
        let mut recorder = ExternalsRecorder::new(self.shard_count, externals.len(), &[]);
        for (first_index, batch) in externals.list_batches() {
            // Each part stays in the cache for all of its passes.
            const PART_LENGTH: usize = 1024;
            for (first_index, part) in (*first_index..)
                .step_by(PART_LENGTH)
                .zip(batch.chunks(PART_LENGTH))
            {
                recorder.add_externals(&self.executor, part, &results, first_index);
            }
        }
        check_field(
            "externals_hash",
            height,
            header.externals_hash,
            recorder.witness_hasher.finish(),
        )?;
        let diff = recorder.diff.finish(&results.emitted, Workers::default());
        check_field("diff_root", height, header.diff_root, diff.root())?;
        check_field(
            "destinations",
            height,
            header.destinations.0,
            diff.destinations().0,
        )?;
        let block = Block {
            header,
            position,
            externals,
            outcomes: results.external_outcomes,
            bounces: results.bounces,
            external_lts: results.external_lts,
            charges: results.charges,
            diff,
            record,
        };
        let outcomes_root = recorder.outcomes_hasher.finish();
        check_field(
            "outcomes_root",
            height,
            block.header.outcomes_root,
            outcomes_root,
        )?;
        check_field(
            "bounces_root",
            height,
            block.header.bounces_root,
            block.bounces.root(),
        )?;
        Ok(block)
    }

    /// Makes `block` the tip of `state` from its recorded account changes, without executing it.
    /// An open block is aborted first. On an error the tip is unchanged.
    pub fn apply_block(
        &self,
        state: &mut ShardState<E>,
        block: &Block<E>,
    ) -> Result<(), BlockError> {
        self.apply_record(state, &block.record)
    }

    /// Like [`apply_block`](Self::apply_block), from the commit record alone. It is several times
    /// faster than decoding the block first, and needs no externals.
    pub fn apply_record(
        &self,
        state: &mut ShardState<E>,
        record: &Bytes,
    ) -> Result<(), BlockError> {
        let Record {
            header,
            position,
            changes,
            ..
        } = Record::decode(record)?;
        check_parent(&header, state.tip_header().hash())?;
        state.apply_changes(header, position, &changes)
    }

    /// Derives the plan of `block` again from its parent's position, without executing it, and
    /// checks it against the block's header. The engine must be that of the block's epoch and revision.
    pub fn replan(
        &self,
        parent_header: &Header,
        parent_position: &ProcessingPosition,
        block: &Block<E>,
        queue: &InboundQueue,
    ) -> Result<BlockPlan, BlockError> {
        let header = &block.header;
        check_parent(header, parent_header.hash())?;
        let plan = self.plan_block(parent_header, parent_position, block, queue)?;
        check_field(
            "groups_hash",
            header.height,
            header.groups_hash,
            plan.compute_groups_hash(),
        )?;
        check_field(
            "position_hash",
            header.height,
            header.position_hash,
            plan.position.hash(),
        )?;
        check_field(
            "internal_count",
            header.height,
            header.internal_count,
            plan.internal_count,
        )?;
        Ok(plan)
    }

    /// Encodes the [`BlockTrace`](rubicon_types::BlockTrace) of `block`, without executing it.
    pub fn trace_block(
        &self,
        parent_header: &Header,
        parent_position: &ProcessingPosition,
        block: &Block<E>,
        queue: &InboundQueue,
    ) -> Result<Bytes, BlockError> {
        let plan = self.replan(parent_header, parent_position, block, queue)?;
        Ok(encode_trace(
            &self.executor,
            block,
            &plan,
            &Record::decode(&block.record)?.results,
        ))
    }

    fn plan_block(
        &self,
        parent: &Header,
        position: &ProcessingPosition,
        block: &Block<E>,
        queue: &InboundQueue,
    ) -> Result<BlockPlan, PlanError> {
        let (executor, limits, header) = (&self.executor, &self.limits, &block.header);
        if is_conversion(header, parent) {
            return Ok(BlockPlan {
                position: position.clone(),
                end_lt: header.end_lt,
                internal_count: 0,
                leading: Schedule::default(),
                queue: Schedule::default(),
                trailing: Schedule::default(),
            });
        }
        let (leading, trailing) = split_externals(&block.externals, header.leading_external_count)?;
        let leading = plan_externals(executor, leading, parent.end_lt.saturating_add(1));
        let (external_work, leading) = (leading.work, leading.schedule.pack_externals(limits));
        let plan = plan_queue(&PlanInputs {
            executor,
            limits,
            parent,
            position,
            queue,
            master_ref: header.master_ref,
            queue_work: self.get_queue_work(header.inbound_work_budget, external_work),
            reserved_range_work: limits.get_reserved_range_work(header.inbound_work_budget),
            start_lt: leading.end_lt,
        })?;
        let trailing = plan_externals(executor, trailing, plan.schedule.end_lt);
        let trailing = trailing.schedule.pack_externals(limits);
        Ok(BlockPlan {
            position: plan.position,
            end_lt: trailing.end_lt,
            internal_count: plan.internal_count,
            leading,
            queue: plan.schedule,
            trailing,
        })
    }
}
