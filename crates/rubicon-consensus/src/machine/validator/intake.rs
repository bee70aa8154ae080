//! Verifies submitted certificates in batches, and fills the mempool.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_master::{CertifiedHeader, Committees, MasterBlock, MasterState, Mempool, Readiness};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Hash, NodeId, Role, ShardSet, SignedConfigChange, decode};

use super::{forwarder::Forwarder, shard_certificates::verify_certificates};
use crate::{
    machine::{context::Context, event::ConsensusEvent},
    message::Submission,
};

/// A batch takes no further message once it has this many certificates.
const MAX_BATCH_SIZE: usize = 64;

pub(super) struct Intake {
    pub mempool: Mempool,
    pub committees: Committees,
    batch: Batch,
    is_verifying_readiness: bool,
    is_verifying_change: bool,
    /// The height of the state with which the mempool was last pruned.
    pruned_height: Option<u64>,
    pub forwarder: Forwarder,
}

#[derive(Default)]
struct Batch {
    certificates: Vec<CertifiedHeader>,
    /// The origin of each of `certificates`.
    origins: Vec<NodeId>,
    /// The hashes of `certificates`, since every validator may forward the same one.
    hashes: BTreeSet<Hash>,
    /// The number of running jobs, and the results of those that have ended.
    job_count: usize,
    valid: Vec<CertifiedHeader>,
}

impl Intake {
    pub fn new(context: &Context) -> Self {
        Self {
            mempool: Mempool::new(&context.members.genesis),
            committees: Committees::new(&context.members.epoch),
            batch: Batch::default(),
            is_verifying_readiness: false,
            is_verifying_change: false,
            pruned_height: None,
            forwarder: Forwarder::new(context),
        }
    }

    pub fn is_reading(&self, channel: Channel) -> bool {
        match channel {
            Channel::Submission => {
                !self.is_verifying_readiness
                    && self.batch.job_count == 0
                    && self.batch.certificates.len() < MAX_BATCH_SIZE
            }
            Channel::ConfigChange => !self.is_verifying_change,
            _ => true,
        }
    }

    pub fn handle_submission(&mut self, context: &mut Context, origin: NodeId, payload: &[u8]) {
        if let Err(reason) = self.insert_submission(context, origin, payload) {
            context.mute(Channel::Submission, origin, reason);
        }
    }

    /// Verifies a readiness statement, or adds the needed certificates to the batch. Returns an error
    /// for a message that no honest process sends.
    fn insert_submission(
        &mut self,
        context: &mut Context,
        origin: NodeId,
        payload: &[u8],
    ) -> Result<(), &'static str> {
        let collator = match context.members.get_role(origin) {
            Some(Role::Collator { index }) => Some(index),
            _ => None,
        };
        match decode(payload).map_err(|_| "malformed submission")? {
            Submission::Certificates(certificates) => {
                if certificates.len() > Submission::MAX_CERTIFICATES {
                    return Err("too many certificates in one submission");
                }
                let config = &context.members.epoch.config;
                let shards = collator.map(|index| config.list_collator_shards(index));
                for certified in certificates {
                    if !self.mempool.needs_certificate(&certified.header) {
                        continue;
                    }
                    if shards.is_some_and(|shards| !shards.contains(certified.header.shard)) {
                        return Err("certificate of another collator's shard");
                    }
                    if self.batch.hashes.insert(Hash::of_value("", &certified)) {
                        self.batch.certificates.push(certified);
                        self.batch.origins.push(origin);
                    }
                }
            }
            Submission::Readiness(readiness) if !self.mempool.needs_readiness(&readiness) => {}
            Submission::Readiness(readiness) if collator != Some(readiness.collator) => {
                return Err("readiness statement of another collator");
            }
            // One statement at a time delays the check of a proposal by at most one certificate.
            Submission::Readiness(readiness) => {
                self.is_verifying_readiness = true;
                let committees = self.committees.clone();
                context.start_job(Priority::Consensus, move || {
                    let is_valid = committees.verify_readiness(&readiness).is_ok();
                    ConsensusEvent::ReadinessChecked(origin, is_valid.then(|| Box::new(readiness)))
                });
            }
        }
        Ok(())
    }

    pub fn handle_valid_certificates(
        &mut self,
        context: &mut Context,
        valid: Vec<CertifiedHeader>,
    ) {
        self.batch.valid.extend(valid);
        self.batch.job_count -= 1;
        if self.batch.job_count > 0 {
            return;
        }
        let (batch, mut new_certificates) = (std::mem::take(&mut self.batch), Vec::new());
        for (certified, origin) in batch.certificates.into_iter().zip(batch.origins) {
            if !batch.valid.contains(&certified) {
                context.mute(Channel::Submission, origin, "invalid shard certificate");
            } else if (self.mempool).insert_certificate(certified.clone(), context.now.chain_ms) {
                new_certificates.push(certified);
            }
        }
        (self.forwarder).forward_certificates(context, &self.mempool, new_certificates);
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

    /// Drops what the head has made obsolete, forwards the rest to a new leader, and starts a batch.
    pub fn make_decisions(&mut self, context: &mut Context) {
        let has_new_head = self.pruned_height.replace(context.get_height()) != self.pruned_height;
        if has_new_head {
            self.mempool.prune(&context.head.state);
        }
        if has_new_head || self.forwarder.leader.0 != context.get_leader() {
            (self.forwarder).forward_certificates(context, &self.mempool, Vec::new());
        }
        if self.batch.job_count == 0 {
            // The leader's certificates arrive at a tick, so they would wait for all of that tick's builds.
            // Elsewhere, the check of the next proposal must not queue behind what any peer can submit.
            let priority = match context.members.is_local(context.get_leader()) {
                true => Priority::Consensus,
                false => Priority::Critical,
            };
            self.batch.job_count = verify_certificates(
                context,
                &self.committees,
                priority,
                &self.batch.certificates,
                |valid, _| ConsensusEvent::CertificatesChecked(valid),
            );
        }
    }

    /// The shards that `block` omits, although this validator has held their certificates for
    /// `timeout_ms` of the term of `view`.
    pub fn list_omitted_shards(
        &self,
        context: &Context,
        view: u64,
        parent: &MasterState,
        block: &MasterBlock,
        timeout_ms: u64,
    ) -> ShardSet {
        let (leader, leads_since_ms) = self.forwarder.leader;
        if leader != context.members.schedule.get_leader(view)
            || context.now.monotonic_ms < leads_since_ms + timeout_ms
        {
            return ShardSet::default();
        }
        let held_since_ms = context.now.chain_ms.saturating_sub(timeout_ms);
        (self.mempool).list_omitted_shards(parent, block, held_since_ms)
    }
}
