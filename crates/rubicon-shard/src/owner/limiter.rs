//! Stops an owner's attempts while its committee has no quorum.
//!
//! Every replica keeps each attempt until its height is final, because late votes can certify any of them.

use crate::{action::Action, context::Context};

/// After this many sealed proposals without a final block, each needs a quorum's answer to a probe.
const MAX_UNPROBED_ATTEMPTS: u32 = 6;

/// It outlives an ownership term, because a shard without blocks changes its owner every few seconds.
#[derive(Default)]
pub(crate) struct AttemptLimiter {
    /// The sealed proposals since the last final block.
    attempt_count: u32,
    is_probing: bool,
}

impl AttemptLimiter {
    pub fn allows_attempt(&self) -> bool {
        !self.is_probing || self.attempt_count < MAX_UNPROBED_ATTEMPTS
    }

    pub fn handle_attempt<B>(&mut self, context: &mut Context<B>) {
        self.attempt_count = self.attempt_count.saturating_add(1);
        if !self.is_probing {
            self.start_probe_if_needed(context);
        }
    }

    pub fn handle_probe_result<B>(&mut self, context: &mut Context<B>, has_quorum: bool) {
        self.is_probing = false;
        if !has_quorum {
            self.start_probe_if_needed(context);
        }
    }

    pub fn handle_final_block(&mut self) {
        self.attempt_count = 0;
    }

    fn start_probe_if_needed<B>(&mut self, context: &mut Context<B>) {
        if self.attempt_count >= MAX_UNPROBED_ATTEMPTS {
            self.is_probing = true;
            context.push_action(Action::ProbeCommittee(context.config.verifiers.clone()));
        }
    }
}
