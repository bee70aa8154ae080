//! Delivery of a collator's certificates to the validators, until they are final or superseded.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use rubicon_master::{CertifiedHeader, Readiness};
use rubicon_network::Channel;
use rubicon_types::TICK_MS;
use tokio::sync::Notify;

use crate::{chain::Chain, message::Submission};

/// The oldest certificate is dropped beyond this. A process owns at most a few shards.
const MAX_PENDING_CERTIFICATES: usize = 256;

#[derive(Clone)]
pub(crate) struct Submitter {
    chain: Arc<Chain>,
    pending: Arc<Mutex<VecDeque<PendingCertificate>>>,
    change: Arc<Notify>,
}

struct PendingCertificate {
    certified: CertifiedHeader,
    /// The last leader to which it was sent.
    leader: Option<u16>,
    /// When it goes to the leader, on the monotonic clock. A tick later it goes to all validators.
    send_at_ms: u64,
    /// When it last went to all validators.
    broadcast_at_ms: Option<u64>,
}

impl PendingCertificate {
    fn get_broadcast_time_ms(&self) -> u64 {
        self.broadcast_at_ms.unwrap_or(self.send_at_ms) + TICK_MS
    }
}

impl Submitter {
    pub fn start(chain: &Arc<Chain>) -> Self {
        let submitter = Self {
            chain: Arc::clone(chain),
            pending: Arc::default(),
            change: Arc::default(),
        };
        let task = submitter.clone().run_retries();
        chain.node.runtime.spawn("master_submission", task);
        submitter
    }

    pub fn submit_certificate(&self, certified: CertifiedHeader) {
        self.insert_certificate(certified, 0);
    }

    /// Until the next tick, the leader has the block's tick votes, and would verify the certificate in vain.
    pub fn submit_late_certificate(&self, certified: CertifiedHeader) {
        let age_ms =
            (self.chain.node.runtime.now_ms()).saturating_sub(certified.header.chain_time_ms);
        self.insert_certificate(certified, TICK_MS.saturating_sub(age_ms));
    }

    fn insert_certificate(&self, certified: CertifiedHeader, delay_ms: u64) {
        let mut pending = self.pending.lock();
        if pending.iter().any(|entry| entry.certified == certified) {
            return;
        }
        if pending.len() == MAX_PENDING_CERTIFICATES {
            pending.pop_front();
        }
        pending.push_back(PendingCertificate {
            certified,
            leader: None,
            send_at_ms: self.chain.node.monotonic_ms() + delay_ms,
            broadcast_at_ms: None,
        });
        self.change.notify_one();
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
            tokio::select! {
                biased;
                () = self.change.notified() => {}
                _ = self.chain.wait_for_height(height + 1) => {}
                () = self.chain.node.sleep_ms(delay_ms) => {}
            }
        }
    }

    /// Returns the time until the next transmission may be due.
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
            // Once most shards have a final block of this tick, the owner's deadline does not wait, and
            // the inclusion duty must begin before it.
            let deadline_ms = entry.certified.header.chain_time_ms + 2 * TICK_MS;
            let is_omitted =
                entry.broadcast_at_ms.is_none() && !state.has_many_late_shards(deadline_ms);
            if is_omitted || now_ms >= entry.get_broadcast_time_ms() {
                (entry.broadcast_at_ms, entry.leader) = (Some(now_ms), Some(leader));
                overdue.push(entry.certified.clone());
            } else if now_ms >= entry.send_at_ms && entry.leader.replace(leader) != Some(leader) {
                redirected.push(entry.certified.clone());
            }
        }
        for submission in Submission::split_certificates(&overdue) {
            metrics::counter!("rubicon_master_overdue_submissions_total").increment(1);
            node.broadcast(Channel::Submission, &submission);
        }
        for submission in Submission::split_certificates(&redirected) {
            node.send_to_each(&self.chain.list_leaders(), Channel::Submission, &submission);
        }
        let delays_ms = pending.iter().map(|entry| match entry.leader {
            Some(_) => entry.get_broadcast_time_ms() - now_ms,
            None => entry.send_at_ms - now_ms,
        });
        delays_ms.min().unwrap_or(TICK_MS)
    }
}
