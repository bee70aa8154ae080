//! What every part of the machine reads, and the queue to which it writes.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use borsh::BorshSerialize;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rubicon_master::{MasterBlock, RoundTripEstimator, TIMING};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{MonotonicMs, NodeId, TICK_MS, encode};

use super::{
    action::Action,
    event::{Event, Now},
};
use crate::{head::Head, members::Members, schedule::Schedule};

pub(super) struct Context {
    pub members: Arc<Members>,
    pub now: Now,
    /// Only [`FinalChain`](super::final_chain::FinalChain) changes it.
    pub head: Head,
    /// The leaders according to `head`.
    pub schedule: Schedule,
    pub is_clock_set: bool,
    pub is_log_complete: bool,
    pub unreachable_validators: BTreeSet<u16>,
    /// The validators that failed their last probe. Only validators probe.
    pub suspects: BTreeSet<u16>,
    /// The view that the last notarization or nullification has begun.
    pub entered_view: u64,
    pub round_trip: RoundTripEstimator,
    /// The last tick of which this validator has stored most blocks, and when it first voted for them.
    pub voted_tick: Option<(u64, MonotonicMs)>,
    /// The number of jobs that can run in parallel.
    pub thread_count: usize,
    pub actions: VecDeque<Action>,
    /// The earliest monotonic time that a pending decision waits for.
    pub deadline_ms: Option<MonotonicMs>,
    pub random: StdRng,
}

impl Context {
    pub fn new(
        members: Arc<Members>,
        head: Head,
        now: Now,
        thread_count: usize,
        seed: u64,
    ) -> Self {
        Self {
            schedule: members.get_schedule(&head.state),
            members,
            now,
            head,
            is_clock_set: false,
            is_log_complete: false,
            unreachable_validators: BTreeSet::new(),
            suspects: BTreeSet::new(),
            entered_view: 0,
            round_trip: RoundTripEstimator::default(),
            voted_tick: None,
            thread_count,
            actions: VecDeque::new(),
            deadline_ms: None,
            random: StdRng::seed_from_u64(seed),
        }
    }

    pub fn get_height(&self) -> u64 {
        self.head.state.height
    }

    /// Whether the head is the last block of the machine's epoch.
    pub fn has_epoch_ended(&self) -> bool {
        (self.head.block.iter()).any(|last| {
            last.block.epoch_end.is_some() && last.block.epoch == self.members.epoch.number()
        })
    }

    /// Selects a random validator, preferring a reachable one other than the local process and
    /// `failed_peer`, which may still count as reachable.
    pub fn select_peer(&mut self, failed_peer: Option<u16>) -> u16 {
        let random_value = self.random.next_u64();
        let is_usable = |peer| Some(peer) != failed_peer && self.is_reachable(peer);
        self.members.select_peer(random_value, is_usable)
    }

    pub fn is_reachable(&self, validator: u16) -> bool {
        !self.unreachable_validators.contains(&validator)
    }

    /// The number of reachable validators, the local one included.
    pub fn count_reachable(&self) -> usize {
        self.members.validator_nodes.len() - self.unreachable_validators.len()
    }

    /// Whether `validator` is probably unable to lead or to collect votes.
    pub fn is_suspected(&self, validator: u16) -> bool {
        // The network's timeout for silence is fixed. At longer round trips, only the probes count.
        let is_disconnected = !self.is_reachable(validator)
            && self.round_trip.get_allowance_ms(1) <= TIMING.max_round_trip_ms;
        !self.members.is_local(validator) && (is_disconnected || self.suspects.contains(&validator))
    }

    /// The highest view that a verified certificate shows to be entered.
    pub fn get_view(&self) -> u64 {
        self.entered_view.max(self.head.view + 1)
    }

    /// The leader of [`Self::get_view`].
    pub fn get_leader(&self) -> u16 {
        self.schedule.get_leader(self.get_view())
    }

    /// Whether the local process is the leader of `view`.
    pub fn leads_view(&self, view: u64) -> bool {
        self.members.is_local(self.schedule.get_leader(view))
    }

    /// Returns whether the monotonic clock has reached `deadline_ms`. If not, requests a timeout then.
    pub fn poll_deadline(&mut self, deadline_ms: MonotonicMs) -> bool {
        let is_pending = self.now.monotonic_ms < deadline_ms;
        if is_pending && self.deadline_ms.is_none_or(|next_ms| deadline_ms < next_ms) {
            self.deadline_ms = Some(deadline_ms);
        }
        !is_pending
    }

    /// Requests a timeout after `delay_ms`, and returns its monotonic time.
    pub fn schedule_timeout(&mut self, delay_ms: u64) -> MonotonicMs {
        let deadline_ms = self.now.monotonic_ms + delay_ms;
        self.poll_deadline(deadline_ms);
        deadline_ms
    }

    /// Like [`Self::poll_deadline`], for the chain clock. A step of that clock is noticed within a tick.
    pub fn poll_chain_time(&mut self, time_ms: u64) -> bool {
        let delay_ms = time_ms.saturating_sub(self.now.chain_ms).min(TICK_MS);
        self.poll_deadline(self.now.monotonic_ms + delay_ms)
    }

    pub fn push_action(&mut self, action: impl Into<Action>) {
        self.actions.push_back(action.into());
    }

    pub fn mute(&mut self, channel: Channel, origin: NodeId, reason: impl ToString) {
        self.push_action(Action::Mute(channel, origin, reason.to_string()));
    }

    /// Records `step` once for each header of `block`, so that a block for stragglers weighs less.
    pub fn record_block_step(&mut self, step: &'static str, block: &MasterBlock) {
        let ticks_ms = block.headers.iter().map(|entry| entry.header.chain_time_ms);
        self.push_action(Action::RecordStep(step, ticks_ms.collect()));
    }

    pub fn send(&mut self, validators: &[u16], channel: Channel, message: &impl BorshSerialize) {
        if validators.is_empty() {
            return;
        }
        let recipients = validators.iter().map(|&index| self.members.get_node(index));
        let action = Action::Send(channel, recipients.collect(), encode(message).into());
        self.push_action(action);
    }

    /// Sends `message` to every validator, the local one included.
    pub fn broadcast(&mut self, channel: Channel, message: &impl BorshSerialize) {
        let (recipients, payload) = (self.members.validator_nodes.clone(), encode(message));
        self.push_action(Action::Multicast(channel, recipients, payload.into()));
    }

    pub fn start_job<E: Into<Event>>(
        &mut self,
        priority: Priority,
        job: impl FnOnce() -> E + Send + 'static,
    ) {
        self.push_action(Action::Compute(priority, Box::new(|| job().into())));
    }
}
