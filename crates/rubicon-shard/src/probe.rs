//! How a standby or a verifier learns whether the owner is alive.

use rubicon_types::MonotonicMs;

use crate::{action::Action, context::Context, event::Probe};

#[derive(Default)]
pub(crate) struct Prober {
    /// When the next probe is due.
    pub probe_at_ms: MonotonicMs,
    /// The planned intervals since the first unanswered probe. A pause of this process adds nothing.
    pub silence_ms: u64,
}

impl Prober {
    /// Probes the owner, and plans the next probe after `interval_ms`.
    pub fn send_probe<B>(&mut self, context: &mut Context<B>, interval_ms: u64) {
        self.probe_at_ms = context.now.monotonic_ms + interval_ms;
        self.silence_ms += interval_ms;
        context.poll_deadline(self.probe_at_ms);
        probe_owner(context);
    }
}

pub(crate) fn probe_owner<B>(context: &mut Context<B>) {
    if let Some(&(owner, _)) =
        (context.config.collators.iter()).find(|(node, _)| context.is_owner(*node))
    {
        let probe = Probe {
            shard: context.config.shard,
            sent_at_ms: context.now.monotonic_ms,
            is_reply: false,
        };
        context.push_action(Action::SendProbe(owner, probe));
    }
}
