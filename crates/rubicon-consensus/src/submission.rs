//! Delivery of a collator's certificates to the leader, until they are final or superseded.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_master::{CertifiedHeader, Readiness};
use rubicon_network::Channel;
use rubicon_types::TICK_MS;

use crate::{chain::Chain, message::Submission};

/// The oldest certificate is dropped beyond this. A process owns at most a few shards.
const MAX_PENDING_CERTIFICATES: usize = 256;

#[derive(Clone)]
pub(crate) struct Submitter {
    chain: Arc<Chain>,
    pending: Arc<Mutex<VecDeque<PendingCertificate>>>,
}

struct PendingCertificate {
    certified: CertifiedHeader,
    /// The last leader to which it was sent.
    leader: u16,
    /// When it goes to all validators, on the monotonic clock.
    broadcast_at_ms: u64,
}

impl Submitter {
    pub fn start(chain: &Arc<Chain>) -> Self {
        let submitter = Self {
            chain: Arc::clone(chain),
            pending: Arc::default(),
        };
        let task = submitter.clone().run_retries();
        chain.node.runtime.spawn("master_submission", task);
        submitter
    }

    pub fn submit_certificate(&self, certified: CertifiedHeader) {
        let (node, leader) = (&self.chain.node, self.chain.get_leader());
        let submission = Submission::Certificates(vec![certified.clone()]);
        node.send_to_each(&self.chain.list_leaders(), Channel::Submission, &submission);
        let mut pending = self.pending.lock();
        if pending.iter().any(|entry| entry.certified == certified) {
            return;
        }
        if pending.len() == MAX_PENDING_CERTIFICATES {
            pending.pop_front();
        }
        pending.push_back(PendingCertificate {
            certified,
            leader,
            broadcast_at_ms: node.monotonic_ms() + TICK_MS,
        });
    }

    pub fn submit_readiness(&self, readiness: Readiness) {
        let (leader, submission) = (self.chain.get_leader(), Submission::Readiness(readiness));
        self.chain
            .node
            .send(leader, Channel::Submission, &submission);
    }

    async fn run_retries(self) {
        loop {
            let height = self.chain.get_height();
            let delay_ms = self.resend_certificates();
            let next_head = self.chain.wait_for_height(height + 1);
            let runtime = &self.chain.node.runtime;
            runtime
                .timeout(Duration::from_millis(delay_ms), next_head)
                .await;
        }
    }

    /// Returns the time until the next broadcast may be due.
    fn resend_certificates(&self) -> u64 {
        let (node, leader) = (&self.chain.node, self.chain.get_leader());
        let (state, now_ms) = (self.chain.get_head().state, node.monotonic_ms());
        let mut pending = self.pending.lock();
        pending.retain(|entry| {
            let header = &entry.certified.header;
            let shard = state.shards.get(header.shard.index());
            shard.is_some_and(|shard| header.height > shard.header.height)
        });
        let (mut overdue, mut redirected) = (Vec::new(), Vec::new());
        for entry in pending.iter_mut() {
            if now_ms >= entry.broadcast_at_ms {
                entry.broadcast_at_ms = now_ms + TICK_MS;
                overdue.push(entry.certified.clone());
            } else if entry.leader != leader {
                redirected.push(entry.certified.clone());
            }
            entry.leader = leader;
        }
        if !overdue.is_empty() {
            metrics::counter!("rubicon_master_overdue_submissions_total").increment(1);
            node.broadcast(Channel::Submission, &Submission::Certificates(overdue));
        }
        if !redirected.is_empty() {
            let submission = Submission::Certificates(redirected);
            node.send(leader, Channel::Submission, &submission);
        }
        let delays_ms = pending.iter().map(|entry| entry.broadcast_at_ms - now_ms);
        delays_ms.min().unwrap_or(TICK_MS)
    }
}
