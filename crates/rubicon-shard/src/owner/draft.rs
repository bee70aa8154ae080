//! The block that an owner is filling: when it flushes, and when it announces the queue.

use std::sync::Arc;

use rubicon_engine::Segment;
use rubicon_types::{CREDIT_WORK, Hash, Header, TICK_MS};

use super::forecast::SliceForecast;
use crate::{
    action::{Action, BlockSpace},
    context::Context,
    event::{BatchSummary, Flush},
    proposal::{MAX_BLOCK_BATCHES, Proposal, QueueAnnouncement},
    window::list_flush_offsets_ms,
};

/// A shard that has missed this many ticks is not expected in the next master block.
const MAX_STRAGGLER_TICKS: u64 = 3;

pub(super) struct Draft<B> {
    pub proposal: Proposal,
    pub batches: Vec<Arc<B>>,
    /// The limit that ended the last flush.
    pub binding_limit: &'static str,
    pub parent_master_ref: u64,
    flushed_at_ms: u64,
    pub has_ready_externals: bool,
}

impl<B: BatchSummary> Draft<B> {
    pub fn new(term: u64, parent: &Header, parent_hash: Hash, chain_time_ms: u64) -> Self {
        Self {
            proposal: Proposal {
                shard: parent.shard,
                term,
                height: parent.height + 1,
                parent_hash,
                chain_time_ms,
                batch_hashes: Vec::new(),
                queue: None,
                is_sealed: false,
            },
            batches: Vec::new(),
            binding_limit: "",
            parent_master_ref: parent.master_ref,
            flushed_at_ms: 0,
            has_ready_externals: false,
        }
    }

    /// Moves a draft that has missed its tick. Its batches stay, and execute again.
    pub fn set_chain_time(&mut self, chain_time_ms: u64) {
        if self.proposal.chain_time_ms != chain_time_ms {
            (self.proposal.chain_time_ms, self.proposal.queue) = (chain_time_ms, None);
        }
    }

    /// Asks for externals if a flush is due. The flush at the tick waits until `may_seal`.
    pub fn request_flush(
        &mut self,
        context: &mut Context<B>,
        may_seal: bool,
        takes_externals: bool,
    ) {
        let chain_time_ms = self.proposal.chain_time_ms;
        let is_last_flush = context.poll_chain_time(chain_time_ms);
        let is_due = match is_last_flush {
            true => may_seal,
            false if self.has_ready_externals => true,
            false => {
                (self.find_next_flush_time()).is_some_and(|at_ms| context.poll_chain_time(at_ms))
            }
        };
        if is_due {
            self.proposal.is_sealed = is_last_flush;
            let max_block_work = context.get_limits(self.parent_master_ref).max_block_work;
            let queue_work = self.proposal.queue.map_or(0, |queue| queue.work_budget);
            context.push_action(Action::TakeExternals(BlockSpace {
                chain_time_ms,
                is_last_flush,
                parent_master_ref: self.parent_master_ref,
                batch_count: usize::from(takes_externals)
                    * (MAX_BLOCK_BATCHES - self.batches.len()),
                external_work: max_block_work.saturating_sub(queue_work),
            }));
        }
    }

    fn find_next_flush_time(&self) -> Option<u64> {
        let start_ms = self.proposal.chain_time_ms - TICK_MS;
        let scheduled =
            list_flush_offsets_ms(self.proposal.shard).map(|offset_ms| start_ms + offset_ms);
        scheduled
            .into_iter()
            .find(|at_ms| *at_ms > self.flushed_at_ms)
    }

    /// Adds the batches, and the queue if it is ready, and sends what is new. The proposal travels
    /// with the batches, or directly if there are none.
    pub fn handle_flush(
        &mut self,
        context: &mut Context<B>,
        flush: &Flush<B>,
        forecast: &SliceForecast,
    ) {
        (self.flushed_at_ms, self.has_ready_externals) = (context.now.chain_ms, false);
        self.binding_limit = flush.binding_limit;
        self.batches.extend(flush.batches.iter().cloned());
        let queue = self.choose_queue(context, flush, forecast);
        let (last_batch, other_batches) = flush.batches.split_last().unzip();
        for batch in other_batches.unwrap_or_default() {
            self.proposal.batch_hashes.push(batch.hash());
            let draft = Proposal {
                is_sealed: false,
                ..self.proposal.clone()
            };
            context.push_action(Action::MulticastBatch(draft, batch.clone()));
        }
        self.proposal.queue = queue.or(self.proposal.queue);
        if let Some(batch) = last_batch {
            self.proposal.batch_hashes.push(batch.hash());
            context.push_action(Action::MulticastBatch(self.proposal.clone(), batch.clone()));
        } else if self.proposal.is_sealed || (queue.is_some() && self.has_inbound_work(context)) {
            context.push_action(Action::SendProposal(
                self.proposal.clone(),
                context.config.list_peers(),
            ));
        }
    }

    fn has_inbound_work(&self, context: &Context<B>) -> bool {
        has_messages_above(context, self.parent_master_ref)
            || context.get_entry().header.progress.backlog_count > 0
    }

    /// A new announcement, which puts the queue after the batches so far. It is made once no further
    /// credits are expected before the tick, and replaced if some arrive nevertheless. The one at
    /// the tick also names the heights that `forecast` expects.
    fn choose_queue(
        &self,
        context: &Context<B>,
        flush: &Flush<B>,
        forecast: &SliceForecast,
    ) -> Option<QueueAnnouncement> {
        let limits = context.get_limits(self.parent_master_ref);
        if (self.proposal.queue).is_some_and(|queue| !has_messages_above(context, queue.master_ref))
        {
            return None;
        }
        let (master_ref, max_budget) = match self.proposal.is_sealed {
            true => (forecast.choose_master_ref(context), limits.max_block_work),
            false if self.expects_credits(context) => return None,
            false => (
                context.inbound.complete_master_height,
                self.find_early_budget(context, flush)?,
            ),
        };
        let min_budget = limits.get_min_inbound_work();
        (min_budget <= max_budget).then(|| QueueAnnouncement {
            master_ref: master_ref.max(self.parent_master_ref),
            work_budget: flush.inbound_work_budget.clamp(min_budget, max_budget),
            leading_batch_count: self.batches.len() as u16,
        })
    }

    /// The queue's limit before the tick. It leaves the externals all of `max_external_work`, unless the new
    /// messages need more and the window allows it. Both then get half of the block's spare work. `None` if
    /// there is none: at the tick, the queue gets what the externals did not use.
    fn find_early_budget(&self, context: &Context<B>, flush: &Flush<B>) -> Option<u64> {
        let limits = context.get_limits(self.parent_master_ref);
        let early_budget = (limits.max_block_work).saturating_sub(limits.max_external_work);
        let message_count: usize = iterate_segments_above(context, self.parent_master_ref)
            .map(Segment::count_messages)
            .sum();
        let min_work = (limits.message_overhead_work.saturating_add(CREDIT_WORK))
            .saturating_mul(message_count as u64);
        let compute_spare_work = |budget: u64| {
            (budget.saturating_sub(limits.get_reserved_range_work(budget))).checked_sub(min_work)
        };
        if compute_spare_work(early_budget).is_some() || flush.inbound_work_budget <= early_budget {
            return Some(early_budget);
        }
        let max_budget = (limits.max_block_work).saturating_sub(flush.expected_external_work);
        Some(max_budget - compute_spare_work(max_budget)? / 2)
    }

    /// Whether a final slice has not arrived, or a running shard's block of the last tick is not final.
    fn expects_credits(&self, context: &Context<B>) -> bool {
        let last_tick_ms = self.proposal.chain_time_ms - TICK_MS;
        let straggling_ms =
            last_tick_ms.saturating_sub(MAX_STRAGGLER_TICKS * TICK_MS)..last_tick_ms;
        context.inbound.complete_master_height < context.master.height
            || (context.master.shards.iter())
                .any(|entry| straggling_ms.contains(&entry.header.chain_time_ms))
    }
}

/// Whether the complete segments above `master_ref` have any messages.
fn has_messages_above<B>(context: &Context<B>, master_ref: u64) -> bool {
    iterate_segments_above(context, master_ref).any(|segment| !segment.slices.is_empty())
}

/// The complete segments above `master_ref`.
fn iterate_segments_above<B>(
    context: &Context<B>,
    master_ref: u64,
) -> impl Iterator<Item = &Segment> {
    (master_ref + 1..=context.inbound.complete_master_height)
        .filter_map(|height| context.inbound.queue.get(height).map(Arc::as_ref))
}
