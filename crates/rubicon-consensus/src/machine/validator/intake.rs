//! Verifies readiness statements and configuration changes, and keeps the mempool.

use std::sync::Arc;

use rubicon_master::{Committees, Mempool, Readiness};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{NodeId, Role, SignedConfigChange, decode};

use crate::machine::{context::Context, event::ConsensusEvent};

pub(super) struct Intake {
    pub mempool: Mempool,
    pub committees: Committees,
    is_verifying_readiness: bool,
    is_verifying_change: bool,
    /// The height of the state with which the mempool was last pruned.
    pruned_height: Option<u64>,
}

impl Intake {
    pub fn new(context: &Context) -> Self {
        Self {
            mempool: Mempool::new(&context.members.genesis),
            committees: Committees::new(&context.members.epoch),
            is_verifying_readiness: false,
            is_verifying_change: false,
            pruned_height: None,
        }
    }

    pub fn is_reading(&self, channel: Channel) -> bool {
        match channel {
            Channel::Submission => !self.is_verifying_readiness,
            Channel::ConfigChange => !self.is_verifying_change,
            _ => true,
        }
    }

    /// One statement at a time delays the check of a proposal by at most one certificate.
    pub fn handle_readiness(&mut self, context: &mut Context, origin: NodeId, payload: &[u8]) {
        let Ok(readiness) = decode::<Readiness>(payload) else {
            return context.mute(Channel::Submission, origin, "malformed readiness statement");
        };
        if !self.mempool.needs_readiness(&readiness) {
            return;
        }
        let index = readiness.collator;
        if context.members.get_role(origin) != Some(Role::Collator { index }) {
            let reason = "readiness statement of another collator";
            return context.mute(Channel::Submission, origin, reason);
        }
        self.is_verifying_readiness = true;
        let committees = self.committees.clone();
        context.start_job(Priority::Consensus, move || {
            let is_valid = committees.verify_readiness(&readiness).is_ok();
            ConsensusEvent::ReadinessChecked(origin, is_valid.then(|| Box::new(readiness)))
        });
    }

    pub fn handle_checked_readiness(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        readiness: Option<Box<Readiness>>,
    ) {
        self.is_verifying_readiness = false;
        match readiness {
            Some(readiness) => self.mempool.insert_readiness(*readiness),
            None => context.mute(Channel::Submission, origin, "invalid readiness statement"),
        }
    }

    pub fn handle_config_change(&mut self, context: &mut Context, payload: &[u8]) {
        let Ok(signed) = decode::<Arc<SignedConfigChange>>(payload) else {
            return;
        };
        self.is_verifying_change = true;
        let (members, state) = (
            Arc::clone(&context.members),
            Arc::clone(&context.head.state),
        );
        context.start_job(Priority::Background, move || {
            let result = (state.verify_change(&members.genesis, &members.epoch, &signed))
                // A resubmission often arrives after the change has become final.
                .inspect_err(|error| tracing::debug!(%error, "configuration change refused"));
            ConsensusEvent::ConfigChangeChecked(result.is_ok().then_some(signed))
        });
    }

    pub fn handle_checked_change(&mut self, signed: Option<Arc<SignedConfigChange>>) {
        self.is_verifying_change = false;
        if let Some(signed) = signed {
            self.mempool.insert_config_change(signed);
        }
    }

    /// Drops what the head has made obsolete.
    pub fn prune_mempool(&mut self, context: &Context) {
        if self.pruned_height.replace(context.get_height()) != self.pruned_height {
            self.mempool.prune(&context.head.state);
        }
    }
}
