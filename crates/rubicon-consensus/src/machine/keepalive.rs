//! Keeps a consensus process or a collator connected to every validator, so that no change of the
//! leader or of a collector waits for a handshake, and failed validators are known ahead of need.

use std::collections::VecDeque;

use rubicon_master::TIMING;
use rubicon_types::{MonotonicMs, TICK_MS};

use super::{action::Action, context::Context};

/// The unreachable ones among this many upcoming leaders are dialed each tick, because the network
/// forgets a failure after 2 s.
const REDIALED_LEADER_COUNT: usize = 6;

#[derive(Default)]
pub(super) struct Keepalive {
    /// The rest of the current round, next leaders first.
    pending_validators: VecDeque<u16>,
    next_round_at_ms: MonotonicMs,
    send_at_ms: MonotonicMs,
}

impl Keepalive {
    pub fn make_decisions(&mut self, context: &mut Context) {
        if !context.poll_deadline(self.send_at_ms) {
            return;
        }
        self.send_at_ms = context.schedule_timeout(TICK_MS);
        let (members, now_ms) = (&context.members, context.now.monotonic_ms);
        let list_leaders = || context.schedule.list_next_leaders(context.get_view());
        if self.pending_validators.is_empty() && now_ms >= self.next_round_at_ms {
            self.pending_validators = list_leaders().collect();
            self.next_round_at_ms = now_ms + TIMING.keepalive_interval_ms;
        }
        let batch_size = (members.validator_nodes.len())
            .div_ceil((TIMING.keepalive_interval_ms / TICK_MS) as usize)
            .min(self.pending_validators.len());
        let failed_leaders = (list_leaders().take(REDIALED_LEADER_COUNT))
            .filter(|&leader| !context.is_reachable(leader));
        let actions = (self.pending_validators.drain(..batch_size))
            .chain(failed_leaders)
            .filter(|&validator| !members.is_local(validator))
            .map(|validator| Action::Connect(members.get_node(validator)));
        let actions = Vec::from_iter(actions);
        context.actions.extend(actions);
    }
}
