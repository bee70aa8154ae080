//! When a tick vote or a header is sent again.

use std::collections::BTreeSet;

use rubicon_master::TIMING;
use rubicon_types::MonotonicMs;

use super::{context::Context, routing::list_proposers};

/// A leader proposes as soon as its view begins if the chain is late, so its successor needs the
/// messages before then.
const NEXT_LEADER_COUNT: usize = 2;

/// The next unsuspected leaders from `open_view`, in their order.
pub(super) fn list_next_leaders(context: &Context, open_view: u64) -> Vec<u16> {
    let leaders = context.schedule.list_next_leaders(open_view - 1);
    let leaders = leaders.filter(|&leader| !context.is_suspected(leader));
    leaders.take(NEXT_LEADER_COUNT).collect()
}

/// The validators that need a message now: the next unsuspected leaders from `open_view`, in their order,
/// and then the other proposers. `open_view` is the first view that has no proposal yet.
pub(super) fn list_recipients(context: &Context, open_view: u64) -> Vec<u16> {
    let mut recipients = list_next_leaders(context, open_view);
    let mut proposers = list_proposers(context);
    proposers.retain(|proposer| !recipients.contains(proposer));
    recipients.append(&mut proposers);
    recipients
}

/// The progress of one message that the next master block needs.
#[derive(Default)]
pub(super) struct Delivery {
    served: BTreeSet<u16>,
    resend_at_ms: MonotonicMs,
    /// When the message goes to the recipients that lack it.
    extend_at_ms: Option<MonotonicMs>,
}

impl Delivery {
    /// Those of the current [`recipients`](list_recipients) to which the message goes now. That is all of
    /// them at first, and after each longest gap between master blocks. In between, a new first
    /// recipient is served at once. The others wait for the finalization of the view that has just ended,
    /// which usually makes the message obsolete.
    pub fn poll_recipients(&mut self, context: &mut Context, recipients: &[u16]) -> Vec<u16> {
        if context.poll_deadline(self.resend_at_ms) {
            self.resend_at_ms = context.schedule_timeout(TIMING.max_block_gap_ms);
            self.extend_at_ms = None;
            self.served.extend(recipients);
            return recipients.to_vec();
        }
        let delay_ms = TIMING.parent_finality_timeout_ms + context.round_trip.get_allowance_ms(1);
        let is_new = |recipient: &u16| !self.served.contains(recipient);
        self.extend_at_ms = (recipients.iter().skip(1).any(is_new))
            .then(|| (self.extend_at_ms).unwrap_or(context.now.monotonic_ms + delay_ms));
        let due_count = match self
            .extend_at_ms
            .take_if(|at_ms| context.poll_deadline(*at_ms))
        {
            Some(_) => recipients.len(),
            None => 1,
        };
        let due = recipients.iter().copied().take(due_count);
        due.filter(|&recipient| self.served.insert(recipient))
            .collect()
    }

    pub fn has_recipient(&self, validator: u16) -> bool {
        self.served.contains(&validator)
    }
}
