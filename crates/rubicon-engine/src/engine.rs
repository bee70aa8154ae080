//! Builds, decodes, applies and re-plans the blocks of one shard.

use bytes::Bytes;
use rubicon_types::{EpochConfig, Hash, Header, Limits, MAX_SHARDS, ProcessingPosition, ShardId};

use crate::{
    Block, BlockError, BlockInputs, BlockPlan, BuildError, Executor, InboundQueue, ShardState,
    Speculation,
    block::{OutcomeLeaves, hash_externals},
    diff::derive_diff,
    error::{check_field, check_parent},
    execution::Execution,
    executor::BlockContext,
    planner::{PlanInputs, plan_block},
    record::{Record, Results, encode_record},
    trace::encode_trace,
    v1,
    workers::{SlotPool, Workers},
};

/// Slots run in parallel if their work beyond the per-message overhead reaches this value (2 ms).
const MIN_PARALLEL_WORK: u64 = 20_000;
/// Hashing and sorting run beside the state update from this many accounts plus emissions of externals.
/// Further credits to a loaded account are too cheap to count (`journal/block_build.md`).
const MIN_PARALLEL_ITEMS: usize = 24_000;

/// The rules of one shard. It holds no state, so one value can serve any number of threads.
#[derive(Clone, Debug)]
pub struct Engine<E> {
    executor: E,
    epoch: u32,
    shard: ShardId,
    shard_count: u8,
    limits: Limits,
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
            executor,
            epoch: config.epoch,
            shard,
            shard_count,
            limits: config.limits.clone(),
        }
    }

    /// The executor.
    pub fn executor(&self) -> &E {
        &self.executor
    }

    /// The block limits.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Builds the block after the tip of `state`, and makes it the new tip.
    ///
    /// The block's bytes depend only on the state, `inputs` and the queue's messages up to
    /// `master_ref`; never on `pool`. Signatures are not verified.
    ///
    /// # Errors
    ///
    /// Fails, without changing `state`, if the inputs break a limit or do not follow the tip, or if
    /// the plan needs a segment or slice that is not in `queue`.
    pub fn build_block(
        &self,
        state: &mut ShardState<E>,
        inputs: &BlockInputs<E::External>,
        queue: &InboundQueue,
        pool: Option<&SlotPool>,
    ) -> Result<Block<E>, BuildError> {
        self.build_speculated_block(state, inputs, queue, pool, None)
    }

    /// Plans a guess at the next block's `inputs`, to be executed before they are certain. It keeps
    /// the results of `previous` that still apply, and fails like [`build_block`](Self::build_block).
    pub fn speculate(
        &self,
        state: &ShardState<E>,
        inputs: BlockInputs<E::External>,
        queue: &InboundQueue,
        previous: Option<&Speculation<E>>,
    ) -> Result<Speculation<E>, BuildError> {
        let plan = self.plan_next_block(state, &inputs, queue)?;
        let accounts = state.load_accounts(&plan.accounts).accounts;
        Ok(Speculation::new(
            plan,
            inputs.externals,
            self.create_context(state.tip_header(), inputs.chain_time_ms),
            accounts,
            previous,
        ))
    }

    /// Builds the same bytes as [`build_block`](Self::build_block), without running again the
    /// messages that `speculation` has run on the same account state.
    pub fn build_speculated_block(
        &self,
        state: &mut ShardState<E>,
        inputs: &BlockInputs<E::External>,
        queue: &InboundQueue,
        pool: Option<&SlotPool>,
        speculation: Option<&Speculation<E>>,
    ) -> Result<Block<E>, BuildError> {
        let (parent, externals) = (state.tip_header(), &inputs.externals);
        let (plan, (externals_hash, owned_externals)) =
            Workers::new(pool, 2 * externals.len() >= MIN_PARALLEL_ITEMS).join(
                || self.plan_next_block(state, inputs, queue),
                || (hash_externals(externals), externals.clone()),
            );
        let mut plan = plan?;
        let block = self.create_context(parent, inputs.chain_time_ms);
        let mut header = Header {
            epoch: self.epoch,
            shard: self.shard,
            height: parent.height + 1,
            parent_hash: parent.hash(),
            chain_time_ms: inputs.chain_time_ms,
            master_ref: inputs.master_ref,
            retain_from_master_height: state.tip_position().oldest_master_height(),
            end_lt: plan.end_lt,
            external_count: externals.len() as u32,
            internal_count: plan.internal_count,
            externals_hash,
            position_hash: plan.position.hash(),
            progress: std::mem::take(&mut plan.progress),
            last_bounce_master_height: parent.get_bounce_bound(),
            ..Header::default()
        };

        let workers = Workers::new(
            pool,
            plan.accounts.len() + plan.external_emission_count >= MIN_PARALLEL_ITEMS,
        );
        let mut loaded = state.load_accounts(&plan.accounts);
        let execution = Execution {
            plan: &plan,
            externals,
            block,
        };
        let effects = execution.run(
            &self.executor,
            &mut loaded.accounts,
            speculation,
            Workers::new(pool, self.is_costly(&plan)),
        );
        header.fees = effects.fees;
        header.progress.forwarding_edges = effects.list_forwarding_edges();
        let mut results = Results::collect::<E>(&plan, effects, &mut header);

        let leaves = OutcomeLeaves::<E> {
            epoch: header.epoch,
            externals,
            outcomes: &results.external_outcomes,
            lts: &results.external_lts,
            charges: &results.charges,
        };
        let hash_plan = || (plan.compute_groups_hash(), leaves.build_tree().root());
        let build_diff = || {
            derive_diff(
                &self.executor,
                self.shard_count,
                externals,
                &results,
                workers,
            )
        };
        let (((diff, credits), hashes), update) = workers.join(
            || workers.join(build_diff, hash_plan),
            || state.store_accounts(&plan.accounts, loaded),
        );
        let body = results.encode_body(&header, &update.changes);
        (header.groups_hash, header.outcomes_root) = hashes;
        (header.state_root, header.account_count) = (update.state_root, update.account_count);
        (header.diff_root, header.destinations) = (diff.root(), diff.destinations());
        (header.addresses_root, header.record_hash) = (update.addresses_root, Hash::of(&body));
        if header.epoch == v1::EPOCH {
            v1::clear_added_fields(&mut header, &mut results);
        }
        state.push_block(header.clone(), plan.position.clone(), update.undo);
        Ok(Block {
            record: encode_record(&header, &plan.position, &body),
            header,
            position: plan.position,
            externals: owned_externals,
            outcomes: results.external_outcomes,
            bounces: results.bounces,
            external_lts: results.external_lts,
            charges: results.charges,
            diff,
            credits,
        })
    }

    /// Decodes a commit record and its `externals`, both untrusted, and checks them against the
    /// header in the record. The caller must check that this header is the one it expects.
    pub fn decode_block(
        &self,
        record: Bytes,
        externals: Vec<E::External>,
    ) -> Result<Block<E>, BlockError> {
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
        check_field(
            "externals_hash",
            height,
            header.externals_hash,
            hash_externals(&externals),
        )?;
        let (diff, credits) = derive_diff(
            &self.executor,
            self.shard_count,
            &externals,
            &results,
            Workers::default(),
        );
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
            credits,
        };
        let outcomes_root = block.get_leaves().build_tree().root();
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
    /// On an error `state` is unchanged.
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
    /// checks it against the block's header.
    pub fn replan(
        &self,
        parent_header: &Header,
        parent_position: &ProcessingPosition,
        block: &Block<E>,
        queue: &InboundQueue,
    ) -> Result<BlockPlan, BlockError> {
        let header = &block.header;
        check_parent(header, parent_header.hash())?;
        let plan = plan_block(&PlanInputs {
            executor: &self.executor,
            limits: &self.limits,
            parent: parent_header,
            position: parent_position,
            queue,
            master_ref: header.master_ref,
            externals: &block.externals,
        })?;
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

    fn create_context(&self, parent: &Header, chain_time_ms: u64) -> BlockContext {
        BlockContext {
            epoch: self.epoch,
            chain_time_ms,
            parent_account_count: parent.account_count,
        }
    }

    /// Checks `inputs` against the tip of `state`, and plans their block.
    fn plan_next_block(
        &self,
        state: &ShardState<E>,
        inputs: &BlockInputs<E::External>,
        queue: &InboundQueue,
    ) -> Result<BlockPlan, BuildError> {
        self.check_inputs(state.tip_header(), inputs)?;
        Ok(plan_block(&PlanInputs {
            executor: &self.executor,
            limits: &self.limits,
            parent: state.tip_header(),
            position: state.tip_position(),
            queue,
            master_ref: inputs.master_ref,
            externals: &inputs.externals,
        })?)
    }

    fn check_inputs(
        &self,
        parent: &Header,
        inputs: &BlockInputs<E::External>,
    ) -> Result<(), BuildError> {
        let minimums = [
            (
                "chain_time_ms",
                inputs.chain_time_ms,
                parent.chain_time_ms.saturating_add(1),
            ),
            ("master_ref", inputs.master_ref, parent.master_ref),
        ];
        if let Some(&(name, value, minimum)) =
            minimums.iter().find(|(_, value, minimum)| value < minimum)
        {
            return Err(BuildError::InputTooLow {
                name,
                value,
                minimum,
            });
        }
        let (mut work, mut byte_count) = (0u64, 0);
        for external in &inputs.externals {
            work = work.saturating_add(self.executor.declare_external(external).work);
            byte_count += external.as_ref().len() as u64;
        }
        let totals = [
            ("max_external_work", work, self.limits.max_external_work),
            (
                "max_external_bytes",
                byte_count,
                self.limits.max_external_bytes,
            ),
        ];
        match totals.iter().find(|(_, value, limit)| value > limit) {
            Some(&(name, value, limit)) => Err(BuildError::LimitExceeded { name, value, limit }),
            None => Ok(()),
        }
    }

    /// Whether the slots of `plan` hold enough work to pay for waking other threads.
    fn is_costly(&self, plan: &BlockPlan) -> bool {
        plan.sum_work_beyond(self.limits.message_overhead_work) >= MIN_PARALLEL_WORK
    }
}
