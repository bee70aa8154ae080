//! The exchange of a fork's evidence between processes.

use bytes::Bytes;
use rubicon_master::{ForkEvidence, TIMING};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::MonotonicMs;

use super::{action::Action, context::Context, event::Event};

#[derive(Default)]
pub(super) struct ForkExchange {
    /// Whether a job checks a peer's evidence.
    pub is_verifying: bool,
    /// `None` until the evidence has gone to all validators.
    announce_at_ms: Option<MonotonicMs>,
}

impl ForkExchange {
    pub fn verify_evidence(&mut self, context: &mut Context, payload: Bytes) {
        self.is_verifying = true;
        let verifier = context.members.finality.clone();
        context.start_job(Priority::Background, move || {
            let evidence = ForkEvidence::decode(&payload).ok().map(Box::new);
            Event::EvidenceChecked(evidence.filter(|evidence| evidence.verify(&verifier)))
        });
    }

    /// Sends `evidence` to all validators at first, and then to a random one in each interval.
    pub fn announce_evidence(&mut self, context: &mut Context, evidence: &ForkEvidence) {
        let recipients = match self.announce_at_ms {
            None => context.members.validator_nodes.clone(),
            Some(time_ms) if context.poll_deadline(time_ms) => {
                let peer = context.select_peer(None);
                vec![context.members.get_node(peer)]
            }
            Some(_) => return,
        };
        let payload = evidence.encode().into();
        context.push_action(Action::Multicast(Channel::Fork, recipients, payload));
        self.announce_at_ms = Some(context.schedule_timeout(TIMING.fork_announcement_interval_ms));
    }
}
