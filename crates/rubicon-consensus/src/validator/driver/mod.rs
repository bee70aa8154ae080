//! The actor that signs, logs and routes votes, and answers other validators.

mod recovery_queries;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rubicon_master::{Finality, MasterBlock, Proposal, QuorumCertificate, VoteSubject};
use rubicon_network::{Channel, Responder};
use rubicon_types::{Hash, NodeId, SecretKey, decode, encode};
use tokio::sync::mpsc;

use super::{
    Event, Validator,
    engine::Engine,
    guard::{Verdict, VoteGuard},
    journal::{Journal, Recovery, compute_entered_view},
    outbox::{Outbox, Recipients},
    pacemaker::{Conditions, Pacemaker, Routing},
    recovery_query::MAX_REMEMBERED_VOTES,
    rejoin::{RecoveryQueryOutcome, VotingStatus},
    resignation::Resignation,
};
use crate::{
    message::{ConsensusMessage, PeerRequest, RecoveryQueryResponse, Vote},
    record::RecordKind,
    schedule::{TERM_LENGTH, compute_next_term_start},
};

/// How often the leader's reachability is checked.
const POLL_INTERVAL_MS: u64 = 50;
/// The number of upcoming leaders that collect nullify votes.
const NULLIFY_COLLECTOR_COUNT: usize = 3;

pub(super) struct Driver {
    validator: Arc<Validator>,
    key: SecretKey,
    engine: Engine,
    guard: VoteGuard,
    journal: Journal,
    outbox: Outbox,
    pacemaker: Pacemaker,
    resignation: Resignation,
    /// The certificate with which the current view was entered.
    entry_certificate: Option<QuorumCertificate>,
    /// The unfinalized notarizations whose blocks are not yet in the journal, by view.
    notarizations: BTreeMap<u64, QuorumCertificate>,
    /// The highest view whose entry certificate precedes a sync in the outbox.
    synced_view: u64,
    deferred_votes: BTreeSet<VoteSubject>,
    /// The (view, is nullify) pairs for which voters expect this validator to multicast certificates.
    collected_views: BTreeSet<(u64, bool)>,
    /// Each peer's latest votes, for its next recovery query.
    peer_votes: BTreeMap<u16, VecDeque<Vote>>,
    /// The finalized view that the head must reach for the chain to be synced.
    sync_target_view: Option<u64>,
    initial_status: VotingStatus,
    is_completion_requested: bool,
}

impl Driver {
    pub fn new(
        validator: Arc<Validator>,
        key: SecretKey,
        journal: Journal,
        recovery: Recovery,
    ) -> Self {
        for block in &recovery.blocks {
            validator.insert_proposal(block.hash(), Arc::clone(block));
        }
        let mut driver = Self {
            key,
            engine: Engine::start(&validator, recovery.find_finalization()),
            guard: VoteGuard::new(recovery.status.floors),
            outbox: Outbox::start(&validator),
            journal,
            pacemaker: Pacemaker::new(validator.node().monotonic_ms()),
            resignation: Resignation::default(),
            entry_certificate: None,
            notarizations: BTreeMap::new(),
            synced_view: 0,
            deferred_votes: BTreeSet::new(),
            collected_views: BTreeSet::new(),
            peer_votes: BTreeMap::new(),
            sync_target_view: None,
            initial_status: recovery.status,
            is_completion_requested: false,
            validator,
        };
        for vote in recovery.votes {
            driver.guard.restore_vote(vote);
        }
        for certificate in recovery.certificates {
            driver.engine.deliver_certificate(&certificate);
            driver.advance_view(certificate);
        }
        driver
    }

    pub fn start(mut self, mut events: mpsc::Receiver<Event>) {
        let validator = Arc::clone(&self.validator);
        let node = validator.node();
        let mut inbox = node.network.register(Channel::Consensus);
        let mut requests = node.network.serve(Channel::ValidatorRequest);
        let runtime = node.runtime.clone();
        node.runtime.spawn("master_driver", async move {
            let mut copies: FuturesUnordered<BoxFuture<Option<u64>>> = FuturesUnordered::new();
            while !self.validator.chain.is_halted() {
                // The timer comes last, so that a validator that was paused first reads what
                // has arrived meanwhile.
                let timer = runtime.sleep(self.get_timer_delay());
                tokio::select! {
                    biased;
                    Some(event) = events.recv() => self.handle_event(event),
                    Some((origin, payload)) = inbox.recv() => self.handle_message(origin, &payload),
                    Some((origin, payload, responder)) = requests.recv() => {
                        self.handle_request(origin, &payload, responder);
                    }
                    segment = self.journal.wait_for_pruning_request() => {
                        let copy = self.journal.copy_forward();
                        copies.push(copy.map(move |is_durable| is_durable.then_some(segment)).boxed());
                    }
                    Some(Some(segment)) = copies.next() => self.journal.release_segments(segment),
                    () = timer => {}
                }
                self.poll_head();
                self.poll_timeout();
                self.poll_completeness();
            }
        });
    }

    fn now_ms(&self) -> u64 {
        self.validator.node().monotonic_ms()
    }

    fn get_leader(&self, view: u64) -> u16 {
        self.validator.node().members.schedule.get_leader(view)
    }

    fn get_conditions(&self) -> Conditions {
        let leader = self.get_leader(self.pacemaker.view());
        Conditions {
            is_leader_suspected: self.validator.is_suspected(leader),
            slack_ms: self.validator.get_slack_ms(),
        }
    }

    fn get_timer_delay(&self) -> Duration {
        let deadline_ms = self.pacemaker.get_deadline_ms(self.get_conditions());
        let delay_ms = match self.guard.is_voting() {
            true => deadline_ms.saturating_sub(self.now_ms()),
            false => POLL_INTERVAL_MS,
        };
        Duration::from_millis(delay_ms.min(POLL_INTERVAL_MS))
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::VoteRequested(subject) => {
                if let VoteSubject::Finalize(proposal) = subject {
                    self.store_certified_branch(proposal);
                    // An upgrade relies on the notarization, whose event a full queue may have dropped.
                    if !(self.journal).has_record(RecordKind::Certificate, proposal.view) {
                        return;
                    }
                }
                self.cast_vote(subject);
            }
            Event::CertificateVerified(certificate) => self.handle_certificate(certificate),
            Event::Certified(proposal) => self.store_certified_branch(proposal),
            Event::ProposalRefused(view) => self.pacemaker.abandon_view(view),
            Event::FinalizationWitnessed(finalization) => {
                self.adopt_certificate(finalization);
                drop(self.validator.store.sync());
            }
            Event::RecoveryQueryCompleted(query, certificates) => {
                self.handle_recovery_query(query, certificates)
            }
        }
    }

    fn handle_certificate(&mut self, certificate: QuorumCertificate) {
        let (subject, view) = (certificate.subject, certificate.subject.view());
        if view <= self.guard.finalized_view() {
            return;
        }
        let is_nullify = matches!(subject, VoteSubject::Nullify(_));
        if self.collected_views.contains(&(view, is_nullify)) {
            self.validator.send_certificate(&certificate);
        }
        if let VoteSubject::Notarize(_) = subject {
            self.notarizations.insert(view, certificate);
        } else {
            (self.journal).append(RecordKind::Certificate, view, &certificate);
            self.advance_view(certificate);
        }
    }

    /// Logs the block, its unfinalized ancestors and its notarization, and enters the next view.
    fn store_certified_branch(&mut self, proposal: Proposal) {
        let ancestry = (self.validator.proposals.lock()).list_ancestry(proposal.block_hash);
        for entry in ancestry.iter().rev() {
            (self.journal).append(RecordKind::Proposal, entry.block.height, &entry.block);
        }
        if let Some(notarization) = self.notarizations.remove(&proposal.view) {
            if let Some(entry) = ancestry.first() {
                (self.validator.node()).record_block_step("notarized", &entry.block);
            }
            (self.journal).append(RecordKind::Certificate, proposal.view, &notarization);
            self.advance_view(notarization);
        }
    }

    /// Acts on a verified certificate that is in the log.
    fn advance_view(&mut self, certificate: QuorumCertificate) {
        let (subject, now_ms) = (certificate.subject, self.now_ms());
        let entered_view = compute_entered_view(&subject);
        if entered_view > self.pacemaker.view() {
            if let VoteSubject::Nullify(view) = subject {
                let (leader, next_leader) = (self.get_leader(view), self.get_leader(entered_view));
                tracing::info!(view, leader, next_leader, "master term nullified");
                metrics::counter!("rubicon_master_nullified_terms_total").increment(1);
                self.resignation.handle_nullification(now_ms);
                (self.pacemaker).handle_nullification(self.validator.is_suspected(leader), now_ms);
            }
            self.pacemaker.enter_view(entered_view);
            self.entry_certificate = Some(certificate.clone());
        }
        if let VoteSubject::Finalize(Proposal {
            view, block_hash, ..
        }) = subject
            && view > self.guard.finalized_view()
        {
            self.resign_if_slow(view, block_hash);
            *self.validator.finalization.lock() = Some(Arc::new(certificate));
            self.validator.chain.notify_change();
            self.guard.handle_finalization(view);
            self.pacemaker.handle_finalization(view, now_ms);
            self.notarizations = self.notarizations.split_off(&(view + 1));
            self.collected_views = self.collected_views.split_off(&(view + 1, false));
            self.retry_deferred_votes();
        }
    }

    /// Times the final block of `view` if it has most shards, and ends the own term if it was slow.
    fn resign_if_slow(&mut self, view: u64, block_hash: Hash) {
        let node = self.validator.node();
        let block = (self.validator.proposals.lock().get_block(&block_hash))
            .filter(|block| 2 * block.headers.len() > node.members.epoch.config.shards.len());
        let ticks_ms = block
            .iter()
            .flat_map(|block| &block.headers)
            .map(|entry| entry.header.chain_time_ms);
        let Some(tick_ms) = ticks_ms.max() else {
            return;
        };
        let latency_ms = node.runtime.now_ms().saturating_sub(tick_ms);
        let current_view = self.pacemaker.view();
        if self
            .resignation
            .record_latency(latency_ms, node.monotonic_ms())
            && [view, current_view].map(|view| self.get_leader(view)) == [self.validator.index; 2]
        {
            tracing::info!(view, latency_ms, "resigning as a slow leader");
            self.pacemaker.abandon_view(current_view);
        }
    }

    fn retry_deferred_votes(&mut self) {
        if self.guard.is_voting() && !self.validator.is_voting.swap(true, Ordering::Relaxed) {
            tracing::info!(view = self.pacemaker.view(), "master voting started");
            self.validator
                .set_query_outcome(RecoveryQueryOutcome::Rejoining);
            self.journal.record_voting_start(self.guard.floors());
            self.validator.chain.notify_change();
        }
        for subject in std::mem::take(&mut self.deferred_votes) {
            self.cast_vote(subject);
        }
    }

    /// Casts a notarize or finalize vote, if and when the guard allows it.
    fn cast_vote(&mut self, subject: VoteSubject) {
        let view = subject.view();
        let is_notarize = matches!(subject, VoteSubject::Notarize(_));
        if is_notarize && view != self.pacemaker.view() {
            return;
        }
        let leader = self.get_leader(view);
        let is_proposal = is_notarize && leader == self.validator.index;
        match (self.guard.check_vote(subject), subject) {
            (Verdict::Allowed, VoteSubject::Notarize(proposal)) if is_proposal => {
                let block = (self.validator.proposals.lock()).get_block(&proposal.block_hash);
                if let Some(block) = block {
                    let create_message = |vote| ConsensusMessage::Proposal(vote, block);
                    self.send_vote(subject, Recipients::All, create_message);
                }
            }
            (Verdict::Allowed, _) => {
                let recipients = Recipients::Validators(vec![leader]);
                self.send_vote(subject, recipients, ConsensusMessage::CollectedVote);
            }
            (Verdict::Deferred, _) => drop(self.deferred_votes.insert(subject)),
            (Verdict::Refused, _) if is_proposal => self.pacemaker.abandon_view(view),
            (Verdict::Refused, _) => {}
        }
    }

    /// Signs and sends a vote that the guard has allowed.
    fn send_vote(
        &mut self,
        subject: VoteSubject,
        recipients: Recipients,
        create_message: impl FnOnce(Vote) -> ConsensusMessage,
    ) {
        let view = subject.view();
        // A notarize vote needs no record, because a restart never notarizes in a view that the
        // log shows as entered. The previous finalize vote's sync usually covers that entry.
        let needs_sync = match subject {
            VoteSubject::Notarize(_) => view > self.synced_view,
            _ => {
                self.journal.append(RecordKind::Vote, view, &subject);
                true
            }
        };
        let signature = (self.validator.node().members.verifier).sign_vote(&self.key, &subject);
        let message = create_message(Vote { subject, signature });
        if self.outbox.enqueue(recipients, message, needs_sync) && needs_sync {
            self.synced_view = self.pacemaker.view();
        }
    }

    fn poll_timeout(&mut self) {
        if !self.guard.is_voting() {
            return;
        }
        let Some(routing) = (self.pacemaker).poll_nullify(self.get_conditions(), self.now_ms())
        else {
            return;
        };
        let view = self.pacemaker.view();
        let subject = VoteSubject::Nullify(view);
        if self.guard.check_vote(subject) != Verdict::Allowed {
            return;
        }
        tracing::debug!(view, ?routing, "master view timed out");
        let validator = Arc::clone(&self.validator);
        // The leader's own nullify vote ends everyone's wait.
        if routing == Routing::Broadcast || self.get_leader(view) == validator.index {
            self.send_vote(subject, Recipients::All, ConsensusMessage::BroadcastVote);
        }
        let collectors = (validator.node().members.schedule.list_next_leaders(view))
            .filter(|&leader| !validator.is_suspected(leader))
            .take(NULLIFY_COLLECTOR_COUNT);
        let recipients = Recipients::Validators(collectors.collect());
        self.send_vote(subject, recipients, ConsensusMessage::CollectedVote);
    }

    /// Catches up with a head that came from a peer, and releases what the head has made obsolete.
    fn poll_head(&mut self) {
        let head = self.validator.chain.get_head();
        self.journal.release_records(&head);
        if head.view > self.guard.finalized_view()
            && let Some(Ok(finality)) = head.block.map(|block| Finality::decode(&block.proof))
        {
            self.engine.deliver_certificate(&finality.finalization);
            self.advance_view(finality.finalization);
        }
        if self.sync_target_view.is_some_and(|view| head.view >= view) {
            self.validator.chain.mark_synced();
        }
    }

    fn handle_message(&mut self, origin: NodeId, payload: &[u8]) {
        let Some(peer) = self.validator.node().members.find_validator(origin) else {
            return;
        };
        match decode(payload) {
            Ok(ConsensusMessage::Proposal(vote, block)) => self.handle_proposal(peer, vote, block),
            Ok(ConsensusMessage::CompactProposal(vote, block)) => {
                let block = block.restore_block(&self.validator.chain.stored_blocks.lock());
                if let Some(block) = block {
                    self.handle_proposal(peer, vote, Arc::new(block));
                }
            }
            Ok(ConsensusMessage::CollectedVote(vote)) => self.handle_vote(peer, vote, true),
            Ok(ConsensusMessage::BroadcastVote(vote)) => self.handle_vote(peer, vote, false),
            Ok(ConsensusMessage::Certificate(certificate)) => {
                if certificate.subject.view() > self.guard.finalized_view() {
                    self.engine.deliver_peer_certificate(peer, &certificate);
                }
            }
            Err(error) => {
                (self.validator.node().network).mute(origin, Channel::Consensus, &error.to_string())
            }
        }
    }

    /// Whether state is kept for `view`. This bounds what a faulty peer can make a validator hold.
    fn is_in_window(&self, view: u64) -> bool {
        let end_view = compute_next_term_start(self.pacemaker.view()) + TERM_LENGTH;
        (self.guard.finalized_view() + 1..end_view).contains(&view)
    }

    fn handle_proposal(&mut self, peer: u16, vote: Vote, block: Arc<MasterBlock>) {
        let VoteSubject::Notarize(Proposal {
            view, block_hash, ..
        }) = vote.subject
        else {
            return;
        };
        // A block is held until the head reaches its height, so a faulty leader must not choose that freely.
        if peer == self.get_leader(view)
            && self.is_in_window(view)
            && block.height <= self.validator.chain.get_head().compute_max_height(view)
            && block.hash() == block_hash
            && self.pacemaker.handle_proposal(view, self.now_ms())
        {
            (self.validator.node()).record_block_step("proposal_received", &block);
            self.validator.insert_proposal(block_hash, block);
            self.handle_vote(peer, vote, peer == self.validator.index);
        }
    }

    fn handle_vote(&mut self, peer: u16, vote: Vote, is_collected: bool) {
        self.validator.suspects.lock().remove(&peer);
        let votes = self.peer_votes.entry(peer).or_default();
        let is_repeated = votes.contains(&vote);
        if !is_repeated {
            votes.push_front(vote);
            votes.truncate(MAX_REMEMBERED_VOTES);
        }
        let view = vote.subject.view();
        let is_nullify = matches!(vote.subject, VoteSubject::Nullify(_));
        if is_nullify && is_repeated && view < self.pacemaker.view() {
            for certificate in self.list_certificates_above(view, view.saturating_sub(1)) {
                let message = ConsensusMessage::Certificate(certificate);
                self.validator
                    .node()
                    .send(peer, Channel::Consensus, &message);
            }
        }
        if !self.is_in_window(view) {
            return;
        }
        if is_nullify && peer == self.get_leader(view) {
            self.pacemaker.abandon_view(view);
        }
        if is_collected && (is_nullify || self.get_leader(view) == self.validator.index) {
            self.collected_views.insert((view, is_nullify));
        }
        self.engine.deliver_vote(peer, vote);
    }

    /// The certificates that advance a peer which is in `view` and has finalized `finalized_view`.
    fn list_certificates_above(&self, view: u64, finalized_view: u64) -> Vec<QuorumCertificate> {
        let finalization = self.validator.finalization.lock().clone();
        let finalization = finalization.filter(|entry| entry.subject.view() > finalized_view);
        let entry = (self.entry_certificate.as_ref()).filter(|_| self.pacemaker.view() > view);
        let mut certificates: Vec<_> = finalization
            .as_deref()
            .into_iter()
            .chain(entry)
            .cloned()
            .collect();
        certificates.dedup_by_key(|certificate| certificate.subject);
        certificates
    }

    fn handle_request(&self, origin: NodeId, payload: &[u8], responder: Responder) {
        let Some(peer) = self.validator.node().members.find_validator(origin) else {
            return;
        };
        let epoch = self.validator.node().members.epoch.number();
        let request = decode::<(u32, PeerRequest)>(payload).ok();
        let Some((_, request)) = request.filter(|(peer_epoch, _)| *peer_epoch == epoch) else {
            return;
        };
        let response = match request {
            PeerRequest::Probe => encode(&self.guard.is_voting()),
            PeerRequest::RecoveryQuery {
                view,
                finalized_view,
            } => encode(&RecoveryQueryResponse {
                certificates: self.list_certificates_above(view, finalized_view),
                votes: self
                    .peer_votes
                    .get(&peer)
                    .into_iter()
                    .flatten()
                    .copied()
                    .collect(),
                report: self.create_report(),
            }),
            PeerRequest::GetProposal(hash) => {
                encode(&self.validator.proposals.lock().get_block(&hash))
            }
        };
        responder.respond(response.into());
    }
}
