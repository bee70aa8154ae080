//! Collects and verifies the peers' responses from which the machine decides when to vote.
//! They reach it only once the witnesses allow the start.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rubicon_master::{Finality, QuorumCertificate, TIMING, VoteSubject};
use rubicon_store::Store;

use crate::{
    chain::Chain,
    machine::{ConsensusEvent, MAX_REMEMBERED_VOTES, Recovery, RecoveryQuery},
    message::{PeerRequest, RecoveryQueryResponse},
    schedule::compute_entered_view,
    witness::{Decision, StartGate},
};

const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
const WITNESS_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct QueryTask {
    chain: Arc<Chain>,
    store: Store,
    gate: Arc<StartGate>,
    /// The views that the log had entered and finalized at the start.
    view: u64,
    finalized_view: u64,
}

/// Starts querying the peers, until the validator votes.
pub(super) fn start_recovery_query(chain: &Arc<Chain>, store: Store, recovery: &Recovery) {
    let task = QueryTask {
        chain: Arc::clone(chain),
        store,
        gate: StartGate::start(chain),
        view: recovery.entered_view.max(1),
        finalized_view: (recovery.find_finalization()).map_or(0, |entry| entry.subject.view()),
    };
    chain
        .node
        .runtime
        .spawn("master_recovery_query", task.run());
}

impl QueryTask {
    async fn run(self) {
        let mut grace_period = Duration::from_millis(TIMING.query_grace_period_ms);
        while !self.chain.is_voting() {
            let mut interval = self.chain.node.runtime.sleep(SURVEY_INTERVAL);
            let (mut query, candidates) = self.collect_responses(grace_period).await;
            grace_period =
                (2 * grace_period).min(Duration::from_millis(TIMING.max_query_grace_period_ms));
            let certificates = self.select_certificates(candidates);
            let views = (certificates.iter()).map(|entry| compute_entered_view(&entry.subject));
            query.highest_view = views.fold(self.view, u64::max);
            // A view is durable before any vote in it, so this shows a rollback of the device.
            if query.is_log_complete
                && !self.chain.is_voting()
                && query.votes.iter().any(|vote| vote.view() > self.view)
            {
                tracing::warn!(self.view, "a peer holds a vote that the log lacks");
                if self.store.mark_incomplete().await.is_err() {
                    return;
                }
                query.is_log_complete = !self.store.is_incomplete();
            }
            // The interval includes the waits for the witnesses and the clock, and for a silent peer.
            if query.reports.len() + 1 == self.chain.node.members.validator_nodes.len() {
                interval = self.chain.node.runtime.sleep(SURVEY_INTERVAL);
            }
            if self.check_witnesses(&query).await {
                self.chain
                    .node
                    .mailbox
                    .send_event(ConsensusEvent::RecoveryQueryCompleted(query, certificates));
            }
            interval.await;
        }
        // A witness's finalization also ends an abstention, although its block may be missing.
        while self.gate.get_later_block().is_some() && !self.chain.is_halted() {
            self.wait_for_decision(true).await;
            self.chain.node.runtime.sleep(SURVEY_INTERVAL).await;
        }
        self.chain.wait_reasons.lock().set_own_reason(None);
    }

    /// Returns whether the driver may act on `query`.
    async fn check_witnesses(&self, query: &RecoveryQuery) -> bool {
        let (chain, node) = (&self.chain, &self.chain.node);
        let validator_count = node.members.validator_nodes.len();
        let are_peers_voting = query.has_voting_peer(validator_count);
        // Voting ends the polling of witnesses, so their last decision must follow the wait for the time.
        if query.is_conclusive(validator_count) && !chain.is_clock_set() {
            self.wait_for_decision(are_peers_voting).await;
            let mut states = chain.watch_state();
            let clock = async { states.wait_for(|_| chain.is_clock_set()).await.is_ok() };
            if (node.runtime.timeout(SURVEY_INTERVAL, clock).await).is_none() {
                return false;
            }
        }
        self.wait_for_decision(are_peers_voting).await
    }

    /// Returns whether the witnesses allow the start.
    ///
    /// A witness's finalization is adopted like a peer's. The head then reaches it if this or any
    /// reachable validator has the block. Otherwise the logged certificate excludes a fork, even
    /// after a restart without that witness.
    async fn wait_for_decision(&self, are_peers_voting: bool) -> bool {
        let (chain, node) = (&self.chain, &self.chain.node);
        let mut adopted_height = 0;
        while !chain.is_halted() {
            if let Some(block) = self.gate.get_later_block()
                && std::mem::replace(&mut adopted_height, block.summary.height) < adopted_height
                && let Ok(Finality { finalization, .. }) = Finality::decode(&block.finality)
                && node.members.verifier.verify_certificate(&finalization)
            {
                self.chain
                    .node
                    .mailbox
                    .send_event(ConsensusEvent::FinalizationWitnessed(finalization));
            }
            match self.gate.decide_start(are_peers_voting, |_| false) {
                Decision::Resume => {
                    chain.wait_reasons.lock().clear_witness_reason();
                    return true;
                }
                Decision::Pending => node.runtime.sleep(WITNESS_POLL_INTERVAL).await,
                Decision::Wait(reason) => {
                    chain.wait_reasons.lock().set_own_reason(Some(reason));
                    break;
                }
            }
        }
        false
    }

    /// Retries until the responders and this validator are a quorum. Also returns their unverified
    /// certificates.
    async fn collect_responses(
        &self,
        grace_period: Duration,
    ) -> (RecoveryQuery, Vec<QuorumCertificate>) {
        let node = &self.chain.node;
        let validator_count = node.members.validator_nodes.len();
        let mut requests: FuturesUnordered<_> = (0..validator_count as u16)
            .filter(|&peer| peer != self.chain.node.members.get_local_validator())
            .map(|peer| self.request_response(peer, Duration::ZERO))
            .collect();
        let mut query = RecoveryQuery {
            highest_view: self.view,
            votes: Vec::new(),
            reports: BTreeMap::new(),
            is_log_complete: false,
        };
        let mut candidates = Vec::new();
        while query.reports.len() + 1 < node.members.verifier.quorum()
            && let Some((peer, response)) = requests.next().await
        {
            match response {
                Some(response) => self.add_response(&mut query, &mut candidates, peer, response),
                None => {
                    requests.push(self.request_response(
                        peer,
                        Duration::from_millis(TIMING.query_retry_interval_ms),
                    ))
                }
            }
        }
        query.is_log_complete = !self.store.is_incomplete();
        let timeout = match query.is_conclusive(validator_count) {
            true => grace_period,
            false => Duration::from_millis(TIMING.query_timeout_ms),
        };
        let collect_remaining = async {
            while let Some((peer, response)) = requests.next().await {
                if let Some(response) = response {
                    self.add_response(&mut query, &mut candidates, peer, response);
                }
            }
        };
        node.runtime.timeout(timeout, collect_remaining).await;
        (query, candidates)
    }

    async fn request_response(
        &self,
        peer: u16,
        delay: Duration,
    ) -> (u16, Option<RecoveryQueryResponse>) {
        self.chain.node.runtime.sleep(delay).await;
        let request = PeerRequest::RecoveryQuery {
            view: self.view,
            finalized_view: self.finalized_view,
        };
        let response = self.chain.node.request_peer(
            peer,
            request,
            Duration::from_millis(TIMING.query_timeout_ms),
        );
        (peer, response.await)
    }

    fn add_response(
        &self,
        query: &mut RecoveryQuery,
        candidates: &mut Vec<QuorumCertificate>,
        peer: u16,
        response: RecoveryQueryResponse,
    ) {
        let (verifier, index) = (
            &self.chain.node.members.verifier,
            self.chain.node.members.get_local_validator(),
        );
        query.reports.insert(peer, response.report);
        candidates.extend(response.certificates.into_iter().take(2));
        for vote in response.votes.iter().take(MAX_REMEMBERED_VOTES) {
            if !query.votes.contains(&vote.subject)
                && verifier.verify_votes(&vote.subject, &[(index, vote.signature)])
            {
                query.votes.push(vote.subject);
            }
        }
    }

    /// The highest valid finalization, and the valid certificate that enters the highest view.
    fn select_certificates(
        &self,
        mut candidates: Vec<QuorumCertificate>,
    ) -> Vec<QuorumCertificate> {
        let verifier = &self.chain.node.members.verifier;
        candidates.sort_by_key(|certificate| Reverse(compute_entered_view(&certificate.subject)));
        let is_valid = |certificate: &&QuorumCertificate| verifier.verify_certificate(certificate);
        let entry = candidates.iter().find(is_valid);
        let finalization = (candidates.iter())
            .filter(|certificate| matches!(certificate.subject, VoteSubject::Finalize(_)))
            .find(is_valid);
        finalization.into_iter().chain(entry).cloned().collect()
    }
}
