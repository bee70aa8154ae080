//! Signs, logs and routes a validator's votes, and tracks the view that it is in.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rubicon_master::{Finality, MasterBlock, Proposal, QuorumCertificate, VoteSubject};
use rubicon_network::Channel;
use rubicon_types::SecretKey;

use super::{
    outbox::{Audience, Outbox, Route, send_certificate},
    pacemaker::{Conditions, Pacemaker, Routing},
    prober::Prober,
    proposals::Proposals,
};
use crate::{
    machine::{
        action::{ConsensusAction, JournalRecord},
        context::Context,
        event::{Now, ProbeResult},
        final_chain::FinalChain,
        guard::{Verdict, VoteGuard},
        rejoin::{
            MAX_REMEMBERED_VOTES, Recovery, RecoveryQuery, RecoveryQueryOutcome, VotingStatus,
        },
        routing::{list_nullify_collectors, list_site_collectors, select_site_collectors},
    },
    message::{ConsensusMessage, PeerReport, RecoveryQueryResponse, Vote},
    schedule::{compute_entered_view, compute_window_end},
    waiting::WaitReason,
};

pub(super) struct Voting {
    key: SecretKey,
    guard: VoteGuard,
    pub proposals: Proposals,
    pub outbox: Outbox,
    pub prober: Prober,
    pacemaker: Pacemaker,
    /// The highest finalization.
    finalization: Option<Arc<QuorumCertificate>>,
    /// The certificate with which the current view was entered.
    entry_certificate: Option<QuorumCertificate>,
    /// The unfinalized notarizations whose blocks are not yet in the journal, by view.
    notarizations: BTreeMap<u64, QuorumCertificate>,
    /// The unfinalized views whose notarizations are in the journal.
    notarized_views: BTreeSet<u64>,
    /// The highest view whose entry certificate precedes a sync in the outbox.
    synced_view: u64,
    deferred_votes: BTreeSet<VoteSubject>,
    /// The (view, is nullify) pairs for which voters expect this validator to multicast certificates.
    collected_views: BTreeSet<(u64, bool)>,
    /// The recipients of this run's notarize and finalize votes in each unfinalized view: the proposer,
    /// and the site collectors that it names. An entry never changes, so a recovery query can rely on it.
    collectors: BTreeMap<u64, Vec<u16>>,
    /// Each peer's latest votes, for its next recovery query.
    peer_votes: BTreeMap<u16, VecDeque<Vote>>,
    /// The finalized view that the head must reach for the chain to be synced.
    sync_target_view: Option<u64>,
    /// The highest view of the first conclusive recovery query.
    queried_view: u64,
    initial_status: VotingStatus,
    has_started_voting: bool,
    is_completion_requested: bool,
}

fn append_record(context: &mut Context, record: JournalRecord) {
    context.push_action(ConsensusAction::AppendRecord(record));
}

/// Hands the engine a certificate that this process has verified before.
fn deliver_certificate(context: &mut Context, certificate: &QuorumCertificate) {
    let index = context.members.get_local_validator();
    context.push_action(ConsensusAction::DeliverCertificate(
        index,
        certificate.clone(),
    ));
}

/// This leader and its site collectors. There are none of those while no quorum is reachable, because
/// a validator that returns without its disk may then need the leader's denial of a notarization.
fn name_collectors(context: &Context, view: u64) -> Vec<u16> {
    let mut collectors = vec![context.members.get_local_validator()];
    if context.count_reachable() >= context.members.verifier.quorum() {
        collectors.extend(list_site_collectors(context, view));
    }
    collectors
}

fn has_nullified(peer_votes: &BTreeMap<u16, VecDeque<Vote>>, peer: u16, view: u64) -> bool {
    let mut votes = peer_votes.get(&peer).into_iter().flatten();
    votes.any(|vote| vote.subject == VoteSubject::Nullify(view))
}

impl Voting {
    pub fn new(context: &mut Context, key: SecretKey, recovery: Recovery) -> Self {
        let mut voting = Self {
            key,
            guard: VoteGuard::new(recovery.status.floors),
            proposals: Proposals::default(),
            outbox: Outbox::default(),
            prober: Prober::default(),
            pacemaker: Pacemaker::new(context.now.monotonic_ms),
            finalization: None,
            entry_certificate: None,
            notarizations: BTreeMap::new(),
            notarized_views: BTreeSet::new(),
            synced_view: 0,
            deferred_votes: BTreeSet::new(),
            collected_views: BTreeSet::new(),
            collectors: BTreeMap::new(),
            peer_votes: BTreeMap::new(),
            sync_target_view: None,
            queried_view: 0,
            initial_status: recovery.status,
            has_started_voting: false,
            is_completion_requested: false,
        };
        for block in recovery.blocks {
            voting.proposals.insert(block.hash(), block, None);
        }
        for vote in recovery.votes {
            voting.guard.restore_vote(vote);
        }
        for certificate in recovery.certificates {
            deliver_certificate(context, &certificate);
            voting.advance_view(context, certificate);
        }
        voting.pacemaker.reset_failure_score();
        voting
    }

    pub fn is_voting(&self) -> bool {
        self.guard.is_voting()
    }

    /// What slow disks add to a timeout.
    pub fn get_disk_allowance_ms(&self) -> u64 {
        self.pacemaker.disk.get_allowance_ms()
    }

    /// Whether this validator's proposal may have optimistic headers now.
    pub fn allows_optimistic_proposal(&self) -> bool {
        !self.pacemaker.backoff.is_suspended(self.pacemaker.view())
    }

    pub fn handle_sync(&mut self, context: &Context, number: u64) {
        if let Some(started_at_ms) = self.outbox.handle_sync(number) {
            (self.pacemaker.disk).record_sync(context.now.monotonic_ms - started_at_ms);
        }
    }

    pub fn handle_probe_results(&mut self, context: &mut Context, results: &[ProbeResult]) {
        self.prober.handle_results(context, results);
        // A slow disk delays no probe.
        if self.prober.has_quorum_timed_out() {
            self.pacemaker.disk.discard_vote_delays();
        }
    }

    /// Makes the nullify vote due, if `view` is the current one.
    pub fn abandon_view(&mut self, view: u64) {
        self.pacemaker.abandon_view(view);
    }

    pub fn handle_vote_request(&mut self, context: &mut Context, subject: VoteSubject) {
        if let VoteSubject::Finalize(proposal) = subject {
            self.store_certified_branch(context, proposal);
            // An upgrade relies on the notarization, whose event a full queue may have dropped.
            if !self.notarized_views.contains(&proposal.view) {
                return;
            }
        }
        self.cast_vote(context, subject);
    }

    /// Acts on a certificate that was verified outside the engine.
    pub fn adopt_certificate(&mut self, context: &mut Context, certificate: QuorumCertificate) {
        deliver_certificate(context, &certificate);
        self.handle_certificate(context, certificate);
    }

    /// Acts on a verified certificate.
    pub fn handle_certificate(&mut self, context: &mut Context, certificate: QuorumCertificate) {
        let (subject, view) = (certificate.subject, certificate.subject.view());
        if view <= self.guard.finalized_view() {
            return;
        }
        let is_nullify = matches!(subject, VoteSubject::Nullify(_));
        if self.collected_views.contains(&(view, is_nullify)) {
            send_certificate(context, &certificate, Audience::All);
        } else if (self.collectors.get(&view).into_iter().flatten())
            .any(|&collector| context.members.is_local(collector) && !is_nullify)
        {
            send_certificate(context, &certificate, Audience::Site);
        }
        if let VoteSubject::Notarize(_) = subject {
            self.notarizations.insert(view, certificate);
        } else {
            append_record(context, JournalRecord::Certificate(certificate.clone()));
            self.advance_view(context, certificate);
        }
    }

    /// Logs the block, its unfinalized ancestors and its notarization, and enters the next view.
    pub fn store_certified_branch(&mut self, context: &mut Context, proposal: Proposal) {
        let ancestry = self.proposals.list_ancestry(proposal.block_hash);
        for entry in ancestry.iter().rev() {
            append_record(context, JournalRecord::Block(Arc::clone(&entry.block)));
        }
        if let Some(notarization) = self.notarizations.remove(&proposal.view) {
            if let Some(entry) = ancestry.first() {
                context.record_block_step("notarized", &entry.block);
            }
            append_record(context, JournalRecord::Certificate(notarization.clone()));
            self.advance_view(context, notarization);
        }
    }

    /// Advances the head to the highest finalization, and the view to a head that came from a peer.
    pub fn commit_blocks(&mut self, context: &mut Context, chain: &mut FinalChain) {
        if context.head.view > self.guard.finalized_view()
            && let Some(block) = &context.head.block
            && let Ok(Finality { finalization, .. }) = Finality::decode(&block.proof)
        {
            deliver_certificate(context, &finalization);
            self.advance_view(context, finalization);
        }
        (self.proposals).commit_blocks(context, chain, self.finalization.as_ref());
        if (self.sync_target_view).is_some_and(|view| context.head.view >= view) {
            chain.mark_synced(context);
        }
    }

    /// Acts on a verified certificate that is in the log.
    fn advance_view(&mut self, context: &mut Context, certificate: QuorumCertificate) {
        let (subject, now_ms) = (certificate.subject, context.now.monotonic_ms);
        if let VoteSubject::Notarize(proposal) = subject {
            self.notarized_views.insert(proposal.view);
        }
        let entered_view = compute_entered_view(&subject);
        if entered_view > self.pacemaker.view() {
            let leader = context.schedule.get_leader(subject.view());
            (self.pacemaker).enter_view(&subject, context.is_suspected(leader), now_ms);
            if let VoteSubject::Nullify(view) = subject {
                let next_leader = context.schedule.get_leader(entered_view);
                tracing::info!(view, leader, next_leader, "master view nullified");
                metrics::counter!("rubicon_master_nullified_terms_total").increment(1);
                // This sync then overlaps the one that the new leader's proposal waits for.
                if self.has_started_voting {
                    self.outbox.start_sync(context);
                    self.synced_view = entered_view;
                }
            }
            context.entered_view = entered_view;
            self.entry_certificate = Some(certificate.clone());
        }
        if let VoteSubject::Finalize(Proposal { view, .. }) = subject
            && view > self.guard.finalized_view()
        {
            self.finalization = Some(Arc::new(certificate));
            self.guard.handle_finalization(view);
            self.pacemaker.handle_finalization(view, now_ms);
            self.notarizations = self.notarizations.split_off(&(view + 1));
            self.notarized_views = self.notarized_views.split_off(&(view + 1));
            self.collected_views = self.collected_views.split_off(&(view + 1, false));
            self.collectors = self.collectors.split_off(&(view + 1));
            self.retry_deferred_votes(context);
        }
    }

    fn retry_deferred_votes(&mut self, context: &mut Context) {
        if self.guard.is_voting() && !std::mem::replace(&mut self.has_started_voting, true) {
            tracing::info!(view = self.pacemaker.view(), "master voting started");
            context.push_action(ConsensusAction::SetWaitReason(None));
            context.push_action(ConsensusAction::StartVoting(self.guard.floors()));
        }
        for subject in std::mem::take(&mut self.deferred_votes) {
            self.cast_vote(context, subject);
        }
    }

    /// Casts a notarize or finalize vote, if and when the guard allows it.
    fn cast_vote(&mut self, context: &mut Context, subject: VoteSubject) {
        let view = subject.view();
        let is_notarize = matches!(subject, VoteSubject::Notarize(_));
        if is_notarize && view != self.pacemaker.view() {
            return;
        }
        let is_proposal = is_notarize && context.leads_view(view);
        match (self.guard.check_vote(subject), subject) {
            (Verdict::Allowed, VoteSubject::Notarize(proposal)) if is_proposal => {
                if let Some(block) = self.proposals.get_block(&proposal.block_hash) {
                    let collectors = (self.collectors.entry(view))
                        .or_insert_with(|| name_collectors(context, view));
                    let route = Route::Proposal(block, collectors[1..].to_vec());
                    self.send_vote(context, subject, route);
                }
            }
            (Verdict::Allowed, _) => {
                let collectors = (self.collectors.entry(view))
                    .or_insert_with(|| vec![context.schedule.get_leader(view)]);
                let route = Route::Collectors(collectors.clone());
                self.send_vote(context, subject, route);
            }
            (Verdict::Deferred, _) => drop(self.deferred_votes.insert(subject)),
            (Verdict::Refused, _) if is_proposal => self.pacemaker.abandon_view(view),
            (Verdict::Refused, _) => {}
        }
    }

    /// Signs and sends a vote that the guard has allowed.
    fn send_vote(&mut self, context: &mut Context, subject: VoteSubject, route: Route) {
        // A notarize vote needs no record, because a restart never notarizes in a view that the
        // log shows as entered. The previous finalize vote's sync usually covers that entry.
        let needs_sync = match subject {
            VoteSubject::Notarize(_) => subject.view() > self.synced_view,
            _ => {
                append_record(context, JournalRecord::Vote(subject));
                true
            }
        };
        let signature = context.members.verifier.sign_vote(&self.key, &subject);
        let vote = Vote { subject, signature };
        if self.outbox.enqueue(context, vote, route, needs_sync) && needs_sync {
            self.synced_view = self.pacemaker.view();
        }
    }

    pub fn make_decisions(&mut self, context: &mut Context) {
        self.prober.make_decisions(context, self.guard.is_voting());
        if self.guard.is_voting() {
            self.nullify_if_due(context);
        }
        if !context.is_log_complete
            && self.guard.covers_forgotten_votes(self.pacemaker.view())
            && self.excludes_votes_in_next_epoch(context)
            && !std::mem::replace(&mut self.is_completion_requested, true)
        {
            context.push_action(ConsensusAction::MarkLogComplete);
        }
    }

    /// Whether the epoch cannot have ended before this run. Otherwise a lost log may have had votes
    /// of the next epoch, which no view of this one makes up for.
    fn excludes_votes_in_next_epoch(&self, context: &Context) -> bool {
        let head = &context.head;
        let is_unprepared =
            head.view >= self.guard.finalized_view() && head.state.handover.pending.is_none();
        !head.has_final_descendant() && (head.view > self.queried_view || is_unprepared)
    }

    /// See [`Conditions::lacks_quorum`].
    fn lacks_quorum(&self, context: &Context, view: u64) -> bool {
        let members = &context.members;
        let can_finalize = |&peer: &u16| {
            members.is_local(peer)
                || (context.is_reachable(peer) && !has_nullified(&self.peer_votes, peer, view))
        };
        let peers = 0..members.validator_nodes.len() as u16;
        peers.filter(can_finalize).count() < members.verifier.quorum()
    }

    fn get_conditions(&self, context: &Context) -> Conditions {
        let (members, view) = (&context.members, self.pacemaker.view());
        let (leader, validator_count) = (
            context.schedule.get_leader(view),
            members.validator_nodes.len(),
        );
        Conditions {
            is_leader_suspected: context.is_suspected(leader),
            lacks_quorum: self.get_disk_allowance_ms() > 0 && self.lacks_quorum(context, view),
            has_bare_quorum: !context.unreachable_validators.is_empty()
                && context.count_reachable()
                    < members.verifier.quorum() + validator_count.div_ceil(15),
            round_trip: context.round_trip,
            // A leader's nullify vote ends everyone's wait, and its own vote may be the earliest.
            voted_tick: context.voted_tick.filter(|_| !members.is_local(leader)),
        }
    }

    fn nullify_if_due(&mut self, context: &mut Context) {
        let (view, conditions) = (self.pacemaker.view(), self.get_conditions(context));
        let routing = (self.pacemaker).poll_nullify(conditions, context.now.monotonic_ms);
        context.poll_deadline(self.pacemaker.get_deadline_ms(conditions));
        let subject = VoteSubject::Nullify(view);
        if routing.is_none() || self.guard.check_vote(subject) != Verdict::Allowed {
            return;
        }
        tracing::debug!(view, ?routing, "master view timed out");
        // The leader's own nullify vote ends everyone's wait.
        if routing == Some(Routing::Broadcast) || context.leads_view(view) {
            self.send_vote(context, subject, Route::Broadcast);
        }
        let collectors = list_nullify_collectors(context, view);
        self.send_vote(context, subject, Route::Collectors(collectors));
    }

    /// Whether state is kept for `view`.
    fn is_in_window(&self, view: u64) -> bool {
        (self.guard.finalized_view() + 1..compute_window_end(self.pacemaker.view())).contains(&view)
    }

    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        peer: u16,
        vote: Vote,
        block: Arc<MasterBlock>,
        collectors: Vec<u16>,
    ) {
        let VoteSubject::Notarize(proposal @ Proposal { view, .. }) = vote.subject else {
            return;
        };
        let conditions = self.get_conditions(context);
        // A block is held until the head reaches its height, so a faulty leader must not choose that freely.
        if peer == context.schedule.get_leader(view)
            && self.is_in_window(view)
            && block.height <= context.head.compute_max_height(view)
            && block.hash() == proposal.block_hash
            && (self.pacemaker).handle_proposal(view, &block, conditions, context.now.monotonic_ms)
        {
            context.record_block_step("proposal_received", &block);
            let named = select_site_collectors(context, view, collectors.into_iter());
            (self.collectors.entry(view)).or_insert([vec![peer], named].concat());
            (self.proposals).insert_unverified(proposal, block, self.pacemaker.view());
            self.handle_vote(context, peer, vote, context.members.is_local(peer));
        }
    }

    pub fn handle_vote(
        &mut self,
        context: &mut Context,
        peer: u16,
        vote: Vote,
        is_collected: bool,
    ) {
        self.prober.clear_suspicion(context, peer);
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
                context.send(&[peer], Channel::Consensus, &message);
            }
        }
        if !self.is_in_window(view) {
            return;
        }
        if is_nullify && peer == context.schedule.get_leader(view) {
            self.pacemaker.abandon_view(view);
        }
        if is_collected && (is_nullify || context.leads_view(view)) {
            self.collected_views.insert((view, is_nullify));
        }
        context.push_action(ConsensusAction::DeliverVote(peer, vote));
    }

    pub fn handle_peer_certificate(
        &self,
        context: &mut Context,
        peer: u16,
        certificate: QuorumCertificate,
    ) {
        if certificate.subject.view() > self.guard.finalized_view() {
            context.push_action(ConsensusAction::DeliverCertificate(peer, certificate));
        }
    }

    /// The certificates that advance a peer which is in `view` and has finalized `finalized_view`.
    fn list_certificates_above(&self, view: u64, finalized_view: u64) -> Vec<QuorumCertificate> {
        let finalization =
            (self.finalization.as_deref()).filter(|entry| entry.subject.view() > finalized_view);
        let entry = (self.entry_certificate.as_ref()).filter(|_| self.pacemaker.view() > view);
        let mut certificates = Vec::from_iter(finalization.into_iter().chain(entry).cloned());
        certificates.dedup_by_key(|certificate| certificate.subject);
        certificates
    }

    /// Starts voting without a recovery query, because no earlier run has entered the epoch.
    pub fn handle_first_run(&mut self, context: &mut Context) {
        self.guard.resume_voting();
        self.sync_target_view = Some(0);
        self.retry_deferred_votes(context);
    }

    /// Applies this validator's own recovery query.
    pub fn handle_recovery_query(
        &mut self,
        context: &mut Context,
        query: &RecoveryQuery,
        certificates: Vec<QuorumCertificate>,
    ) {
        if self.guard.is_voting() {
            return;
        }
        for &vote in &query.votes {
            append_record(context, JournalRecord::Vote(vote));
        }
        let validator_count = context.members.validator_nodes.len();
        let is_nullifier = |peer, view| has_nullified(&self.peer_votes, peer, view);
        let outcome = query.update_guard(
            &mut self.guard,
            self.initial_status,
            validator_count,
            is_nullifier,
        );
        for certificate in certificates {
            self.adopt_certificate(context, certificate);
        }
        if outcome != RecoveryQueryOutcome::Inconclusive && self.sync_target_view.is_none() {
            self.sync_target_view = Some(self.guard.finalized_view());
            self.queried_view = query.highest_view;
            let is_voting = self.guard.is_voting();
            tracing::info!(query.highest_view, is_voting, "validators queried");
        }
        // After a stall, the nullify vote is already due.
        if !query.is_stalled(validator_count) {
            self.pacemaker.restart_timeout(context.now.monotonic_ms);
        }
        context.push_action(ConsensusAction::SetWaitReason(match outcome {
            RecoveryQueryOutcome::Inconclusive => Some(WaitReason::IncompleteQuorum),
            RecoveryQueryOutcome::Blocked => Some(WaitReason::LostVote),
            RecoveryQueryOutcome::Rejoining => None,
        }));
        self.retry_deferred_votes(context);
    }

    /// Answers `peer`, which is in `view` and has finalized `finalized_view`.
    pub fn answer_recovery_query(
        &self,
        context: &Context,
        now: Now,
        peer: u16,
        view: u64,
        finalized_view: u64,
    ) -> RecoveryQueryResponse {
        let current_view = self.pacemaker.view();
        let sole_collector = match self.collectors.get(&current_view).map(Vec::as_slice) {
            Some(&[collector]) => Some((current_view, collector)),
            _ => None,
        };
        let voted_view =
            (self.guard).find_last_notarized_view(sole_collector.map(|(view, _)| view));
        let certified_views = self.notarizations.keys().copied();
        RecoveryQueryResponse {
            certificates: self.list_certificates_above(view, finalized_view),
            votes: Vec::from_iter(self.peer_votes.get(&peer).into_iter().flatten().copied()),
            report: PeerReport {
                is_log_complete: context.is_log_complete,
                is_voting: self.guard.is_voting(),
                notarized_view: certified_views.fold(voted_view.max(current_view - 1), u64::max),
                sole_collector,
                stalled_ms: self.pacemaker.get_stalled_ms(now.monotonic_ms),
            },
        }
    }
}
