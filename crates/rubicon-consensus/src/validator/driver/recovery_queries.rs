//! The driver's part in recovery queries: applying its own, and reporting for those of its peers.

use rubicon_master::QuorumCertificate;

use super::Driver;
use crate::{
    message::PeerReport,
    record::RecordKind,
    validator::rejoin::{RecoveryQuery, RecoveryQueryOutcome},
};

impl Driver {
    pub(super) fn handle_recovery_query(
        &mut self,
        query: RecoveryQuery,
        certificates: Vec<QuorumCertificate>,
    ) {
        if self.guard.is_voting() {
            return;
        }
        for vote in &query.votes {
            self.journal.append(RecordKind::Vote, vote.view(), vote);
        }
        let schedule = &self.validator.node().members.schedule;
        let outcome = query.update_guard(&mut self.guard, self.initial_status, schedule);
        for certificate in certificates {
            self.adopt_certificate(certificate);
        }
        if outcome != RecoveryQueryOutcome::Inconclusive && self.sync_target_view.is_none() {
            self.sync_target_view = Some(self.guard.finalized_view());
            let is_voting = self.guard.is_voting();
            tracing::info!(query.highest_view, is_voting, "validators queried");
        }
        // After a stall, the nullify vote is already due.
        if !query.is_stalled(self.validator.node().members.validator_nodes.len()) {
            self.pacemaker.restart_timeout(self.now_ms());
        }
        self.validator.set_query_outcome(outcome);
        self.retry_deferred_votes();
    }

    /// Acts on a certificate that was verified outside the engine.
    pub(super) fn adopt_certificate(&mut self, certificate: QuorumCertificate) {
        self.engine.deliver_certificate(&certificate);
        self.handle_certificate(certificate);
    }

    /// Marks the log complete once it has made up for what it had lost.
    pub(super) fn poll_completeness(&mut self) {
        let store = &self.validator.store;
        if store.is_incomplete()
            && self.guard.covers_forgotten_votes(self.pacemaker.view())
            && !std::mem::replace(&mut self.is_completion_requested, true)
        {
            let store = store.clone();
            let task = async move { drop(store.mark_complete().await) };
            (self.validator.node().runtime).spawn("master_completion", task);
        }
    }

    pub(super) fn create_report(&self) -> PeerReport {
        let is_leader = |view| self.get_leader(view) == self.validator.index;
        let voted_view = self.guard.find_last_notarized_view(is_leader);
        let certified_views = self.notarizations.keys().copied();
        PeerReport {
            is_log_complete: !self.validator.store.is_incomplete(),
            is_voting: self.guard.is_voting(),
            notarized_view: certified_views
                .fold(voted_view.max(self.pacemaker.view() - 1), u64::max),
            stalled_ms: self.pacemaker.get_stalled_ms(self.now_ms()),
        }
    }
}
