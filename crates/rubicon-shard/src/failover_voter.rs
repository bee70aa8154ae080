//! When a verifier votes to replace the owner. It relies on its own link to the owner and on the
//! blocks that it has stored, because a faulty leader can delay any block, and a faulty standby can report anything.

use std::collections::{BTreeSet, VecDeque};

use rubicon_master::{OwnerFault, RoundTripEstimator, STALE_MASTER_REF_MS, TIMING};
use rubicon_types::{MAX_UNFINALIZED_BLOCKS, MonotonicMs, NodeId, TICK_MS};

use crate::{
    action::Action,
    context::Context,
    event::Probe,
    probe::{Prober, probe_owner},
    proposal::Proposal,
};

/// A standby judges a block's `master_ref` about a tick after the proposal has arrived here.
const MAX_FRESH_AGE_MS: u64 = STALE_MASTER_REF_MS - TICK_MS;
/// Covers the unfinalized blocks, the final one, and abandoned attempts.
const MAX_FRESH_BLOCKS: usize = 2 * MAX_UNFINALIZED_BLOCKS;
/// The least time of such an owner on the local clock, because leaders can advance the live time.
const MIN_STORED_BLOCK_TIMEOUT_MS: u64 = 6 * TICK_MS + TICK_MS / 2;

#[derive(Default)]
pub(crate) struct FailoverVoter {
    /// The subject of `requesters` and of the prober's silence.
    fault: Option<OwnerFault>,
    /// The standbys that wait for a vote.
    requesters: BTreeSet<NodeId>,
    /// Whether the owner has not answered since the last request. Silence counts only then.
    is_probing: bool,
    /// The (term, height) of the last block for which this verifier has voted.
    stored_block: Option<(u64, u64)>,
    /// The subject of a vote now, and since when it has been that.
    current_fault: Option<(OwnerFault, MonotonicMs)>,
    /// The live time at which the owner was first seen to be overdue.
    overdue_since_ms: Option<u64>,
    prober: Prober,
    round_trip: RoundTripEstimator,
    /// The ownership term and the arrival time of the last reply.
    last_reply: Option<(u64, MonotonicMs)>,
    /// The (height, `master_ref`) of the last sealed proposals whose `master_ref` was recent on arrival.
    fresh_blocks: VecDeque<(u64, u64)>,
}

impl FailoverVoter {
    pub fn handle_request<B>(&mut self, context: &Context<B>, standby: NodeId, fault: OwnerFault) {
        if fault != get_current_fault(context) {
            return;
        }
        if self.fault.replace(fault) != Some(fault) {
            self.end_silence();
            self.requesters.clear();
        }
        self.requesters.insert(standby);
        self.is_probing = true;
    }

    /// This verifier has voted for the block of `proposal`.
    pub fn record_stored_block(&mut self, proposal: &Proposal) {
        self.stored_block = Some((proposal.term, proposal.height));
    }

    /// The owner has answered a probe.
    pub fn handle_reply<B>(&mut self, context: &Context<B>, reply: Probe) {
        let now_ms = context.now.monotonic_ms;
        self.last_reply = Some((context.get_entry().term, now_ms));
        (self.round_trip).record_sample(now_ms.saturating_sub(reply.sent_at_ms));
        self.end_silence();
    }

    /// When the owner of the current term last answered a probe.
    fn get_reply_time_ms<B>(&self, context: &Context<B>) -> Option<MonotonicMs> {
        let (term, time_ms) = self.last_reply?;
        (term == context.get_entry().term).then_some(time_ms)
    }

    /// The round trip, if a reply would otherwise come too late to prevent a vote. The limit bounds what an
    /// owner gains by delaying its replies.
    fn get_timeout_extension_ms<B>(&self, context: &Context<B>) -> u64 {
        let round_trip_ms = match self.get_reply_time_ms(context) {
            Some(_) => (self.round_trip.get_allowance_ms(1)).min(TIMING.max_round_trip_ms),
            None => TIMING.max_round_trip_ms,
        };
        let vote_time_ms = (TIMING.owner_silence_timeout_ms)
            .next_multiple_of(TIMING.owner_probe_retry_interval_ms);
        u64::from(round_trip_ms >= vote_time_ms) * round_trip_ms
    }

    fn end_silence(&mut self) {
        (self.prober.silence_ms, self.is_probing) = (0, false);
    }

    pub fn handle_proposal<B>(&mut self, context: &mut Context<B>, proposal: &Proposal) {
        let Some(queue) = proposal.queue.filter(|_| proposal.is_sealed) else {
            return;
        };
        if (self.get_reply_time_ms(context)).is_none_or(|time_ms| {
            context.now.monotonic_ms >= time_ms + TIMING.owner_measurement_interval_ms
        }) {
            probe_owner(context);
        }
        let block = (proposal.height, queue.master_ref);
        if !(context.master.clock).is_older_than(queue.master_ref, MAX_FRESH_AGE_MS)
            && !self.fresh_blocks.contains(&block)
        {
            if self.fresh_blocks.len() == MAX_FRESH_BLOCKS {
                self.fresh_blocks.pop_front();
            }
            self.fresh_blocks.push_back(block);
        }
    }

    /// Takes every step that is due. It votes at most once per probe interval and standby.
    pub fn advance<B>(&mut self, context: &mut Context<B>) {
        let fault = get_current_fault(context);
        let is_idle = self.check_idleness(context, fault);
        if self.requesters.is_empty()
            || self.fault != Some(fault)
            || !(self.is_probing || is_idle)
            || !context.poll_deadline(self.prober.probe_at_ms)
        {
            return;
        }
        if is_idle
            || self.prober.silence_ms
                >= TIMING.owner_silence_timeout_ms + self.get_timeout_extension_ms(context)
            || self.is_owner_stale(context)
        {
            for standby in std::mem::take(&mut self.requesters) {
                context.push_action(Action::SendFailoverVote(standby, fault));
            }
        }
        self.prober
            .send_probe(context, TIMING.owner_probe_retry_interval_ms);
    }

    /// Whether the owner is overdue, and has no stored block that explains that.
    fn check_idleness<B>(&mut self, context: &mut Context<B>, fault: OwnerFault) -> bool {
        let is_new = (self.current_fault.take_if(|(subject, _)| *subject != fault)).is_some();
        let (_, current_since_ms) =
            *(self.current_fault).get_or_insert((fault, context.now.monotonic_ms));
        let is_overdue = context.master.is_owner_overdue(fault.shard);
        self.overdue_since_ms.take_if(|_| is_new || !is_overdue);
        if !is_overdue {
            return false;
        }
        let live_ms = context.master.clock.now_ms();
        let overdue_ms = live_ms.saturating_sub(*self.overdue_since_ms.get_or_insert(live_ms));
        let has_block = (self.stored_block)
            .is_some_and(|(term, height)| term == fault.term && height > fault.height);
        !has_block
            || (overdue_ms >= TIMING.stored_block_allowance_ms
                && context.poll_deadline(current_since_ms + MIN_STORED_BLOCK_TIMEOUT_MS))
    }

    /// Whether the final block has a stale `master_ref`, and not because it was slow to become final.
    fn is_owner_stale<B>(&self, context: &Context<B>) -> bool {
        let header = &context.get_entry().header;
        (context.master.clock).is_older_than(header.master_ref, STALE_MASTER_REF_MS)
            && !(self.fresh_blocks).contains(&(header.height, header.master_ref))
    }
}

fn get_current_fault<B>(context: &Context<B>) -> OwnerFault {
    context.create_owner_fault(context.get_entry().header.height)
}
