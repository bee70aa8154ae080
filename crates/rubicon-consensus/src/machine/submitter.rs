//! Delivery of a collator's certificates and readiness statements to the validators, until they are
//! final or superseded.

use std::collections::{BTreeMap, VecDeque};

use rubicon_master::{CertifiedHeader, Readiness};
use rubicon_network::Channel;
use rubicon_types::{MonotonicMs, ShardId, TICK_MS};

use super::{
    context::Context,
    event::Now,
    routing::{Recipients, list_proposers},
};
use crate::message::Submission;

/// The oldest certificate is dropped beyond this. A process owns at most a few shards.
const MAX_PENDING_CERTIFICATES: usize = 256;

#[derive(Default)]
pub(super) struct Submitter {
    pending: VecDeque<PendingCertificate>,
    statements: BTreeMap<ShardId, PendingStatement>,
}

/// It goes to each new leader for a tick, after which its standby repeats it if that is needed.
struct PendingStatement {
    submission: Submission,
    recipients: Recipients,
    expires_at_ms: MonotonicMs,
}

struct PendingCertificate {
    certified: CertifiedHeader,
    /// The last leader to which it was sent.
    leader: Option<u16>,
    /// When it goes to the leader, on the monotonic clock. A tick later it goes to all validators.
    send_at_ms: MonotonicMs,
    /// When it last went to all validators.
    broadcast_at_ms: Option<MonotonicMs>,
}

impl PendingCertificate {
    fn get_broadcast_time_ms(&self) -> MonotonicMs {
        self.broadcast_at_ms.unwrap_or(self.send_at_ms) + TICK_MS
    }
}

impl Submitter {
    /// Until the next tick, the leader has the block's tick votes, and would verify the certificate in vain.
    pub fn insert_late_certificate(&mut self, certified: CertifiedHeader, now: Now) {
        let age_ms = now.chain_ms.saturating_sub(certified.header.chain_time_ms);
        self.insert_certificate(certified, now.monotonic_ms + TICK_MS.saturating_sub(age_ms));
    }

    pub fn insert_certificate(&mut self, certified: CertifiedHeader, send_at_ms: MonotonicMs) {
        if (self.pending.iter()).any(|entry| entry.certified == certified) {
            return;
        }
        if self.pending.len() == MAX_PENDING_CERTIFICATES {
            self.pending.pop_front();
        }
        self.pending.push_back(PendingCertificate {
            certified,
            leader: None,
            send_at_ms,
            broadcast_at_ms: None,
        });
    }

    pub fn insert_readiness(&mut self, readiness: Readiness, now_ms: MonotonicMs) {
        let shard = readiness.shard;
        let statement = PendingStatement {
            submission: Submission::Readiness(readiness),
            recipients: Recipients::default(),
            expires_at_ms: now_ms + TICK_MS,
        };
        self.statements.insert(shard, statement);
    }

    pub fn make_decisions(&mut self, context: &mut Context) {
        (self.statements).retain(|_, entry| context.now.monotonic_ms < entry.expires_at_ms);
        for entry in self.statements.values_mut() {
            let recipients = entry.recipients.take_new(&list_proposers(context));
            context.send(&recipients, Channel::Submission, &entry.submission);
        }
        self.send_certificates(context);
    }

    fn send_certificates(&mut self, context: &mut Context) {
        let (leader, now_ms) = (context.get_leader(), context.now.monotonic_ms);
        self.pending.retain(|entry| {
            let header = &entry.certified.header;
            let shard = context.head.state.shards.get(header.shard.index());
            shard.is_some_and(|shard| header.height > shard.header.height)
        });
        let (mut overdue, mut redirected) = (Vec::new(), Vec::new());
        for entry in &mut self.pending {
            // Once most shards have a final block of this tick, the owner's deadline does not wait, and
            // the inclusion duty must begin before it.
            let deadline_ms = entry.certified.header.chain_time_ms + 2 * TICK_MS;
            let is_omitted = entry.broadcast_at_ms.is_none()
                && !context.head.state.has_many_late_shards(deadline_ms);
            if is_omitted || now_ms >= entry.get_broadcast_time_ms() {
                (entry.broadcast_at_ms, entry.leader) = (Some(now_ms), Some(leader));
                overdue.push(entry.certified.clone());
            } else if context.poll_deadline(entry.send_at_ms)
                && entry.leader.replace(leader) != Some(leader)
            {
                redirected.push(entry.certified.clone());
            }
            context.poll_deadline(entry.get_broadcast_time_ms());
        }
        for submission in Submission::split_certificates(&overdue) {
            metrics::counter!("rubicon_master_overdue_submissions_total").increment(1);
            context.broadcast(Channel::Submission, &submission);
        }
        for submission in Submission::split_certificates(&redirected) {
            context.send(&list_proposers(context), Channel::Submission, &submission);
        }
    }
}
