//! Builds a block in pieces, as its inputs arrive.
//!
//! A block runs its leading externals, then the queue, then its trailing externals. An external's
//! logical time depends only on what precedes it, and its result only on its sender's earlier
//! messages. So each piece is executed, stored and hashed when it is added, and where one piece ends
//! never changes the block (`journal/decisions/engine/building-in-pieces.md`).

mod open_block;

use rubicon_types::Header;

pub(crate) use self::open_block::OpenBlock;
use crate::{
    Block, BlockInputs, BuildError, Engine, Executor, ExternalBatch, InboundQueue, PlanError,
    ShardState, SlotPool,
    error::{check_limit, check_minimum},
    planner::{ExternalsPlan, PlanInputs, plan_externals, plan_queue},
};

/// The inputs that select a block's internal messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueInputs {
    /// The last master height of the inbound queue. It must be at least the parent's.
    pub master_ref: u64,
    /// The work that the queue may use, at least
    /// [`Limits::get_min_inbound_work`](rubicon_types::Limits::get_min_inbound_work). The queue
    /// never gets more than the leading externals leave of `max_block_work`.
    pub work_budget: u64,
}

/// What an open block holds so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BuildStatus {
    /// The block's tick.
    pub chain_time_ms: u64,
    /// The number of externals.
    pub external_count: u32,
    /// Their declared work.
    pub external_work: u64,
    /// Their encoded size.
    pub external_bytes: u64,
    /// The inputs of the queue, once it has been added.
    pub queue: Option<QueueInputs>,
    /// The work that the queue used. Its last step may exceed the budget.
    pub inbound_work: u64,
    /// The [opening work](Executor::declare_opening_work) of the messages so far, which no limit counts.
    pub opening_work: u64,
    /// Whether the queue left more messages unexecuted than it executed.
    pub is_congested: bool,
    /// The declared work that further externals may have.
    pub remaining_external_work: u64,
}

impl<E: Executor> Engine<E> {
    /// Opens the block after the tip of `state`, in place of any that is open.
    ///
    /// Then call [`add_batch`](Self::add_batch) any number of times, with one
    /// [`add_queue`](Self::add_queue) before, between or after those calls. End with
    /// [`finish_block`](Self::finish_block) or [`ShardState::abort_block`]. A call that fails
    /// changes nothing, and can be repeated.
    ///
    /// # Errors
    ///
    /// Fails unless `chain_time_ms` is above the tip's.
    pub fn start_block(
        &self,
        state: &mut ShardState<E>,
        chain_time_ms: u64,
    ) -> Result<(), BuildError> {
        let parent = state.tip_header();
        let min_time_ms = parent.chain_time_ms.saturating_add(1);
        check_minimum("chain_time_ms", chain_time_ms, min_time_ms)?;
        let header = Header {
            epoch: self.epoch,
            shard: self.shard,
            height: parent.height + 1,
            parent_hash: parent.hash(),
            chain_time_ms,
            retain_from_master_height: state.tip_position().oldest_master_height(),
            end_lt: parent.end_lt.saturating_add(1),
            account_count: parent.account_count,
            total_fees: parent.total_fees,
            last_bounce_master_height: parent.last_bounce_master_height,
            ..Header::default()
        };
        let status = BuildStatus {
            chain_time_ms,
            remaining_external_work: self.limits.max_external_work,
            ..BuildStatus::default()
        };
        let block = OpenBlock::new(
            header,
            status,
            self.shard_count,
            parent,
            state.get_slice_sizes(),
        );
        state.replace_open_block(block);
        Ok(())
    }

    /// Like [`add_batch`](Self::add_batch), for a copy of `externals`.
    pub fn add_externals(
        &self,
        state: &mut ShardState<E>,
        externals: &[E::External],
        pool: Option<&SlotPool>,
    ) -> Result<(), BuildError> {
        self.add_batch(state, &externals.to_vec().into(), pool)
    }

    /// Executes the next externals of the open block. Their signatures are not verified.
    ///
    /// # Errors
    ///
    /// Fails if the block's externals would exceed a limit.
    pub fn add_batch(
        &self,
        state: &mut ShardState<E>,
        batch: &ExternalBatch<E::External>,
        pool: Option<&SlotPool>,
    ) -> Result<(), BuildError> {
        let (block, accounts) = state.require_open_block_mut()?;
        let plan = plan_externals(&self.executor, batch, block.header.end_lt);
        block.status = self.count_externals(block.status, &plan)?;
        block.add_batch(self, accounts, plan.schedule, batch, pool);
        Ok(())
    }

    /// Plans and executes the open block's internal messages. The externals so far are its
    /// leading externals.
    ///
    /// # Errors
    ///
    /// Fails if one of `inputs` is too low, or if the plan needs a segment or slice that is not
    /// in `queue`.
    pub fn add_queue(
        &self,
        state: &mut ShardState<E>,
        inputs: QueueInputs,
        queue: &InboundQueue,
        pool: Option<&SlotPool>,
    ) -> Result<(), BuildError> {
        let (block, parent) = (state.require_open_block()?, state.tip_header());
        if block.status.queue.is_some() {
            return Err(BuildError::CallOrder("the open block already has a queue"));
        }
        check_minimum("master_ref", inputs.master_ref, parent.master_ref)?;
        let minimum = self.limits.get_min_inbound_work();
        if inputs.work_budget < minimum {
            let value = inputs.work_budget;
            return Err(BuildError::BudgetTooLow { value, minimum });
        }
        let mut status = block.status;
        let queue_work = self.get_queue_work(inputs.work_budget, status.external_work);
        let plan = plan_queue(&PlanInputs {
            executor: &self.executor,
            limits: &self.limits,
            parent,
            position: state.tip_position(),
            queue,
            master_ref: inputs.master_ref,
            queue_work,
            reserved_range_work: self.limits.get_reserved_range_work(inputs.work_budget),
            start_lt: block.header.end_lt,
        })?;

        let unused_work =
            self.get_queue_work(u64::MAX, status.external_work) - plan.used_work.min(queue_work);
        status.remaining_external_work = status.remaining_external_work.min(unused_work);
        (status.queue, status.inbound_work) = (Some(inputs), plan.used_work);
        status.is_congested = plan.progress.backlog_count > u64::from(plan.internal_count);
        let (block, accounts) = state.require_open_block_mut()?;
        block.header.leading_external_count = block.status.external_count;
        block.header.master_ref = inputs.master_ref;
        block.header.inbound_work_budget = inputs.work_budget.min(self.limits.max_block_work);
        block.status = status;
        block.add_queue(self, accounts, plan, pool);
        Ok(())
    }

    /// Completes the open block, and makes it the tip of `state`.
    ///
    /// # Errors
    ///
    /// Fails if no block is open, if its queue has not been added, or if a stored address is damaged.
    pub fn finish_block(
        &self,
        state: &mut ShardState<E>,
        pool: Option<&SlotPool>,
    ) -> Result<Block<E>, BuildError> {
        if state.require_open_block()?.status.queue.is_none() {
            return Err(BuildError::CallOrder("the open block has no queue yet"));
        }
        Ok(state.push_open_block(|block, accounts| block.finish(accounts, pool))?)
    }

    /// Builds the block after the tip of `state` in one call, and makes it the new tip.
    ///
    /// The block's bytes depend only on the state, `inputs` and the queue's messages up to
    /// `master_ref`; never on `pool`. Signatures are not verified. An open block is aborted first.
    ///
    /// # Errors
    ///
    /// Fails, without changing the tip, if the inputs break a limit or do not follow the tip, or if
    /// the plan needs a segment or slice that is not in `queue`.
    pub fn build_block(
        &self,
        state: &mut ShardState<E>,
        inputs: &BlockInputs<E::External>,
        queue: &InboundQueue,
        pool: Option<&SlotPool>,
    ) -> Result<Block<E>, BuildError> {
        let mut build = || {
            let (leading, trailing) =
                split_externals(&inputs.externals, inputs.leading_external_count)?;
            let queue_inputs = QueueInputs {
                master_ref: inputs.master_ref,
                work_budget: inputs.inbound_work_budget,
            };
            self.start_block(state, inputs.chain_time_ms)?;
            self.add_externals(state, leading, pool)?;
            self.add_queue(state, queue_inputs, queue, pool)?;
            self.add_externals(state, trailing, pool)?;
            self.finish_block(state, pool)
        };
        build().inspect_err(|_| state.abort_block())
    }

    /// The work that the queue gets of `work_budget`, after externals with `external_work`.
    pub(crate) fn get_queue_work(&self, work_budget: u64, external_work: u64) -> u64 {
        work_budget.min(self.limits.max_block_work.saturating_sub(external_work))
    }

    /// Adds the externals of `plan` to the totals in `status`, and checks these against the limits.
    fn count_externals(
        &self,
        mut status: BuildStatus,
        plan: &ExternalsPlan,
    ) -> Result<BuildStatus, BuildError> {
        let (limits, work) = (&self.limits, plan.work);
        status.external_bytes += plan.byte_count;
        status.external_count += plan.schedule.steps.len() as u32;
        status.external_work = status.external_work.saturating_add(work);
        let (total_work, total_bytes) = (status.external_work, status.external_bytes);
        check_limit("max_external_work", total_work, limits.max_external_work)?;
        check_limit("max_external_bytes", total_bytes, limits.max_external_bytes)?;
        let remaining_work = status.remaining_external_work;
        check_limit("the rest of max_block_work", work, remaining_work)?;
        status.remaining_external_work -= work;
        Ok(status)
    }
}

/// The externals that run before the queue, and those after it.
pub(crate) fn split_externals<X>(
    externals: &[X],
    leading_count: u32,
) -> Result<(&[X], &[X]), PlanError> {
    (externals.split_at_checked(leading_count as usize)).ok_or(PlanError::TooFewExternals {
        leading_count,
        external_count: externals.len(),
    })
}
