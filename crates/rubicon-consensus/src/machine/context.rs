//! What every part of the machine reads, and the queue to which it writes.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use borsh::BorshSerialize;
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{TICK_MS, encode};

use super::{
    action::Action,
    event::{Event, Now},
};
use crate::{head::Head, members::Members};

pub(super) struct Context {
    pub members: Arc<Members>,
    pub now: Now,
    pub head: Head,
    pub unreachable_validators: BTreeSet<u16>,
    pub actions: VecDeque<Action>,
    /// The earliest monotonic time that a pending decision waits for.
    pub deadline_ms: Option<u64>,
}

impl Context {
    pub fn is_reachable(&self, validator: u16) -> bool {
        !self.unreachable_validators.contains(&validator)
    }

    /// The leader of the view after the head's.
    pub fn get_leader(&self) -> u16 {
        self.members.schedule.get_leader(self.head.view + 1)
    }

    /// See [`Members::list_leaders`].
    pub fn list_leaders(&self) -> Vec<u16> {
        (self.members).list_leaders(self.head.view + 1, |leader| self.is_reachable(leader))
    }

    /// Returns whether the monotonic clock has reached `deadline_ms`. If not, requests a timeout then.
    pub fn poll_deadline(&mut self, deadline_ms: u64) -> bool {
        let is_pending = self.now.monotonic_ms < deadline_ms;
        if is_pending && self.deadline_ms.is_none_or(|next_ms| deadline_ms < next_ms) {
            self.deadline_ms = Some(deadline_ms);
        }
        !is_pending
    }

    /// Like [`Self::poll_deadline`], for the chain clock. A step of that clock is noticed within a tick.
    pub fn poll_chain_time(&mut self, time_ms: u64) -> bool {
        let delay_ms = time_ms.saturating_sub(self.now.chain_ms).min(TICK_MS);
        self.poll_deadline(self.now.monotonic_ms + delay_ms)
    }

    pub fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn send(&mut self, validators: &[u16], channel: Channel, message: &impl BorshSerialize) {
        let recipients = validators.iter().map(|&index| self.members.get_node(index));
        let action = Action::Send(channel, recipients.collect(), encode(message).into());
        self.push_action(action);
    }

    /// Sends `message` to every validator, the local one included.
    pub fn broadcast(&mut self, channel: Channel, message: &impl BorshSerialize) {
        let (recipients, payload) = (self.members.validator_nodes.clone(), encode(message));
        self.push_action(Action::Multicast(channel, recipients, payload.into()));
    }

    pub fn start_job(&mut self, priority: Priority, job: impl FnOnce() -> Event + Send + 'static) {
        self.push_action(Action::Compute(priority, Box::new(job)));
    }
}
