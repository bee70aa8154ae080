//! One machine with a manual clock, and the keys of all its peers.

use std::{collections::VecDeque, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{
    FinalMasterBlock, Finality, FinalityVerifier, MasterBlock, MasterState, Mempool, Proposal,
    QuorumCertificate, TickVote, VoteSigner, VoteSubject, derive_validator_keys,
};
use rubicon_network::Channel;
use rubicon_types::{
    EpochConfig, Genesis, GenesisShard, Hash, Header, MAX_SHARDS, MonotonicMs, NodeEntry, NodeId,
    Role, SecretKey, ShardAssignment, ShardId, ShardSet, TICK_MS, Topology, VoteScheme, decode,
    encode,
};

use crate::{
    head::Head,
    machine::{
        Action, CallId, ConsensusAction, ConsensusEvent, Event, MasterMachine, Now, ProbeResult,
        Recovery, RecoveryQuery, Reply, VotingStatus,
    },
    members::Members,
    message::{Checkpoint, ConsensusMessage, PeerReport, ProbeResponse, Vote},
};

pub const START_MS: u64 = 1_000_000 * TICK_MS;
pub const SHARD_COUNT: usize = 4;
pub const CALL: CallId = CallId(1);
pub const HEALTHY_REPORT: PeerReport = PeerReport {
    is_log_complete: true,
    is_voting: true,
    notarized_view: 0,
    sole_collector: None,
    stalled_ms: 0,
};
pub const VOTING_RESPONSE: ProbeResponse = ProbeResponse {
    is_voting: true,
    vote_delay_ms: 0,
};

/// The process that a fixture runs.
#[derive(Clone, Copy)]
pub enum Process {
    /// The consensus process of the validator that leads the term with this index.
    Leader(u64),
    /// The owner of the even shards, and the standby of the others.
    Collator,
    /// A process of validator 0 that verifies shard 3, and does not run consensus.
    Verifier,
}

pub struct Fixture {
    pub machine: MasterMachine,
    pub members: Arc<Members>,
    /// The time since the start, which is a tick.
    pub elapsed_ms: u64,
    /// The actions that no test has taken yet.
    pub actions: Vec<Action>,
    /// Whether jobs stay in `actions`. Otherwise they end at once.
    pub holds_jobs: bool,
    /// The same for log syncs.
    pub holds_syncs: bool,
}

pub fn derive_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&Hash::of(&index.to_le_bytes()).0)
}

/// Validator `i` is node `i`. The two collators and the extra verifier follow. Node `i` is in site
/// `i` modulo `site_count`.
fn create_chain(validator_count: u16, site_count: u16) -> (Genesis, Topology) {
    let create_shard = |shard: u16| ShardAssignment {
        collators: vec![shard % 2, 1 - shard % 2],
        committee: (0..validator_count).collect(),
    };
    let keys = (0..validator_count).map(derive_key);
    let genesis = Genesis {
        name: "machine".into(),
        is_test_chain: true,
        config: EpochConfig {
            validators: keys.map(|key| derive_validator_keys(&key)).collect(),
            collators: [0, 1]
                .map(|index| derive_key(validator_count + index).public_key())
                .into(),
            shards: (0..SHARD_COUNT as u16).map(create_shard).collect(),
            vote_scheme: VoteScheme::Ed25519,
            ..EpochConfig::new(0)
        },
        shards: vec![GenesisShard::default(); SHARD_COUNT],
    };
    let create_verifier = |validator, runs_consensus| Role::Verifier {
        validator,
        shards: match (validator, runs_consensus) {
            (0, true) => ShardSet(0b0111),
            _ => ShardSet::all(MAX_SHARDS),
        },
        runs_consensus,
    };
    let roles = ((0..validator_count).map(|validator| create_verifier(validator, true)))
        .chain([0, 1].map(|index| Role::Collator { index }))
        .chain([create_verifier(0, false)]);
    let create_entry = |(index, role): (u16, _)| NodeEntry {
        site: Some(format!("site-{}", index % site_count)),
        ..NodeEntry::new(
            format!("node-{index}"),
            role,
            derive_key(index).public_key(),
        )
    };
    let topology = Topology::new((0..).zip(roles).map(create_entry).collect());
    (genesis, topology)
}

impl Fixture {
    /// Creates a machine at the genesis. A validator has not started.
    pub fn new(process: Process, validator_count: u16) -> Self {
        Self::new_in_sites(process, validator_count, 1)
    }

    pub fn new_in_sites(process: Process, validator_count: u16, site_count: u16) -> Self {
        let (genesis, topology) = create_chain(validator_count, site_count);
        let (finality, genesis) = (FinalityVerifier::new(&genesis), Arc::new(genesis));
        let create_members = |node| {
            Members::new(
                NodeId(node),
                Arc::clone(&genesis),
                finality.clone(),
                &topology,
            )
        };
        let members = Arc::new(create_members(match process {
            Process::Leader(term) => (create_members(0)
                .get_schedule(&MasterState::genesis(&genesis)))
            .get_leader(term + 1),
            Process::Collator => validator_count,
            Process::Verifier => validator_count + 2,
        }));
        let head = Head::before_epoch(
            &members.epoch,
            None,
            Arc::new(MasterState::genesis(&genesis)),
        );
        let mut fixture = Self {
            machine: MasterMachine::new(Arc::clone(&members), head, convert_time(0), 2, 0),
            members,
            elapsed_ms: 0,
            actions: Vec::new(),
            holds_jobs: false,
            holds_syncs: false,
        };
        fixture.handle_event(Event::ClockSet);
        fixture
    }

    /// Starts one of four validators, which votes in view 1 and leads the term with index `term`.
    pub fn start_voting(term: u64) -> Self {
        Self::start_voting_among(term, 4)
    }

    pub fn start_voting_among(term: u64, validator_count: u16) -> Self {
        Self::start_voting_in_sites(term, validator_count, 1)
    }

    pub fn start_voting_in_sites(term: u64, validator_count: u16, site_count: u16) -> Self {
        let mut fixture = Self::new_in_sites(Process::Leader(term), validator_count, site_count);
        fixture.start_validator(Vec::new(), true);
        fixture.complete_query(1, HEALTHY_REPORT, true);
        fixture.actions.clear();
        fixture
    }

    /// Starts the validator from a log with `certificates`, in ascending order.
    pub fn start_validator(&mut self, certificates: Vec<QuorumCertificate>, is_log_complete: bool) {
        let entered_view = certificates
            .last()
            .map_or(0, |entry| entry.subject.view() + 1);
        let recovery = Recovery {
            certificates,
            votes: Vec::new(),
            blocks: Vec::new(),
            entered_view,
            status: VotingStatus::default().begin_run(entered_view, false),
        };
        self.handle_event(Event::LogCompletenessChanged(is_log_complete));
        let key = derive_key(self.members.local_id.0);
        self.handle_event(Event::ValidatorStarted(Box::new((key, recovery))));
    }

    /// Ends a recovery query that every peer has answered with `report`.
    pub fn complete_query(&mut self, highest_view: u64, report: PeerReport, is_log_complete: bool) {
        let query = RecoveryQuery {
            highest_view,
            votes: Vec::new(),
            reports: self
                .list_peers()
                .into_iter()
                .map(|peer| (peer, report))
                .collect(),
            is_log_complete,
        };
        self.handle_event(ConsensusEvent::RecoveryQueryCompleted(query, Vec::new()));
    }

    pub fn get_now(&self) -> Now {
        convert_time(self.elapsed_ms)
    }

    pub fn get_state(&self) -> Arc<MasterState> {
        Arc::clone(&self.machine.context.head.state)
    }

    pub fn get_term_leader(&self, term: u64) -> u16 {
        self.machine.context.schedule.get_leader(term + 1)
    }

    pub fn get_collator(&self, index: usize) -> u16 {
        self.members.collator_nodes[index].0
    }

    pub fn list_validators(&self) -> Vec<u16> {
        (0..self.members.validator_nodes.len() as u16).collect()
    }

    pub fn list_peers(&self) -> Vec<u16> {
        let validators = self.list_validators().into_iter();
        validators
            .filter(|&peer| !self.members.is_local(peer))
            .collect()
    }

    pub fn handle_event(&mut self, event: impl Into<Event>) {
        let mut events = VecDeque::from([event.into()]);
        while let Some(event) = events.pop_front() {
            self.machine.handle_event(self.get_now(), event);
            while let Some(action) = self.machine.poll_action() {
                match action {
                    Action::Compute(_, job) if !self.holds_jobs => events.push_back(job()),
                    Action::Consensus(ConsensusAction::SyncLog(number)) if !self.holds_syncs => {
                        events.push_back(ConsensusEvent::LogSynced(number).into());
                    }
                    action => self.actions.push(action),
                }
            }
        }
    }

    pub fn receive_message(
        &mut self,
        channel: Channel,
        origin: u16,
        message: &impl BorshSerialize,
    ) {
        assert!(self.machine.is_reading(channel), "{channel:?} is suspended");
        let payload = encode(message).into();
        self.handle_event(Event::MessageReceived(channel, NodeId(origin), payload));
    }

    /// Ends the held jobs, and returns their number.
    pub fn run_jobs(&mut self) -> usize {
        self.holds_jobs = false;
        let is_job = |action: &mut Action| matches!(action, Action::Compute(..));
        let jobs = Vec::from_iter(self.actions.extract_if(.., is_job));
        let job_count = jobs.len();
        for job in jobs {
            if let Action::Compute(_, job) = job {
                self.handle_event(job());
            }
        }
        job_count
    }

    /// Advances the clocks to `elapsed_ms`. The machine runs only at the deadlines that it sets.
    pub fn advance_to(&mut self, elapsed_ms: u64) {
        while let Some(deadline_ms) = self
            .machine
            .get_deadline_ms()
            .filter(|ms| *ms <= MonotonicMs::from_origin(elapsed_ms))
        {
            assert!(
                deadline_ms > MonotonicMs::from_origin(self.elapsed_ms),
                "deadline {deadline_ms:?} has passed"
            );
            self.elapsed_ms = deadline_ms.since_origin();
            self.handle_event(Event::Timeout);
        }
        self.elapsed_ms = elapsed_ms;
    }

    /// Advances the clocks until `take` returns something. Returns `elapsed_ms` and that result.
    pub fn wait_until<T>(&mut self, take: impl Fn(&mut Self) -> Vec<T>) -> (u64, Vec<T>) {
        let end_ms = self.elapsed_ms + 20_000;
        loop {
            let values = take(self);
            if !values.is_empty() {
                return (self.elapsed_ms, values);
            }
            let deadline_ms = self
                .machine
                .get_deadline_ms()
                .filter(|ms| *ms < MonotonicMs::from_origin(end_ms));
            self.advance_to(
                deadline_ms
                    .expect("the expected action is due within 20 s")
                    .since_origin(),
            );
        }
    }

    /// Removes the actions for which `select` returns a value, and returns those values.
    pub fn take_actions<T>(&mut self, select: impl Fn(&Action) -> Option<T>) -> Vec<T> {
        let mut values = Vec::new();
        self.actions
            .retain(|action| select(action).map(|value| values.push(value)).is_none());
        values
    }

    /// Takes the messages of `channel`, each with its recipients.
    pub fn take_messages<T: BorshDeserialize>(&mut self, channel: Channel) -> Vec<(Vec<u16>, T)> {
        self.take_actions(|action| match action {
            Action::Send(used, recipients, payload)
            | Action::Multicast(used, recipients, payload)
                if *used == channel =>
            {
                let recipients = recipients.iter().map(|node| node.0).collect();
                Some((recipients, decode(payload).unwrap()))
            }
            _ => None,
        })
    }

    /// Takes the consensus messages, and returns the votes among them.
    pub fn take_votes(&mut self) -> Vec<(Vec<u16>, VoteSubject)> {
        let select_vote = |(recipients, message)| match message {
            ConsensusMessage::Proposal(vote, ..)
            | ConsensusMessage::CompactProposal(vote, ..)
            | ConsensusMessage::CollectedVote(vote)
            | ConsensusMessage::BroadcastVote(vote) => Some((recipients, vote.subject)),
            ConsensusMessage::Certificate(_)
            | ConsensusMessage::LatenessReport(..)
            | ConsensusMessage::Receipts(_) => None,
        };
        self.take_messages(Channel::Consensus)
            .into_iter()
            .filter_map(select_vote)
            .collect()
    }

    pub fn take_replies(&mut self) -> Vec<Reply> {
        self.take_actions(|action| match action {
            Action::Reply(_, reply) => Some(*reply),
            _ => None,
        })
    }

    pub fn take_mutes(&mut self) -> Vec<(Channel, u16)> {
        self.take_actions(|action| match action {
            Action::Mute(channel, origin, _) => Some((*channel, origin.0)),
            _ => None,
        })
    }

    pub fn set_unreachable(&mut self, validators: &[u16]) {
        self.handle_event(Event::ReachabilityChanged(
            validators.iter().copied().collect(),
        ));
    }

    /// Ends a probe of `leaders`. A round trip of `None` is a failure.
    pub fn answer_probes(&mut self, leaders: &[(u16, Option<u64>)]) {
        let create_result = |&(leader, round_trip_ms): &(u16, Option<u64>)| ProbeResult {
            leader,
            response: round_trip_ms.map(|_| VOTING_RESPONSE),
            round_trip_ms: round_trip_ms.unwrap_or(400),
            was_connected: true,
        };
        self.handle_event(ConsensusEvent::LeadersProbed(
            leaders.iter().map(create_result).collect(),
        ));
    }

    pub fn create_signer(&self, validator: u16) -> VoteSigner {
        VoteSigner::new(&self.members.epoch, &derive_key(validator))
    }

    /// Creates a child of the final header of `shard`, for the latest tick.
    pub fn create_header(&self, shard: usize) -> Header {
        let state = self.get_state();
        Header {
            epoch: self.members.epoch.number(),
            shard: ShardId(shard as u8),
            height: state.shards[shard].header.height + 1,
            parent_hash: state.shards[shard].header_hash,
            chain_time_ms: START_MS + self.elapsed_ms / TICK_MS * TICK_MS,
            master_ref: state.height,
            ..Header::default()
        }
    }

    pub fn sign_tick_vote(&self, validator: u16, headers: &[Header]) -> TickVote {
        let blocks = headers.iter().map(|header| (header.shard, header.hash()));
        (self.create_signer(validator)).sign_tick_vote(validator, blocks.collect())
    }

    pub fn sign_vote(&self, validator: u16, subject: VoteSubject) -> Vote {
        let signature = (self.members.verifier).sign_vote(&derive_key(validator), &subject);
        Vote { subject, signature }
    }

    pub fn create_certificate(&self, subject: VoteSubject) -> QuorumCertificate {
        let sign = |validator| (validator, self.sign_vote(validator, subject).signature);
        let signatures = self.list_validators().into_iter().map(sign).collect();
        QuorumCertificate {
            subject,
            signatures,
        }
    }

    /// Plays the engine's report of a certificate.
    pub fn report_certificate(&mut self, subject: VoteSubject) {
        self.handle_event(ConsensusEvent::CertificateVerified(
            self.create_certificate(subject),
        ));
    }

    /// Creates the child of `parent` at `time_ms`, with a finalization in `view`.
    pub fn create_block_at(
        &self,
        parent: &MasterState,
        view: u64,
        time_ms: u64,
        headers: Vec<Header>,
    ) -> Checkpoint {
        let (config, mut mempool) = (
            &self.members.epoch.config,
            Mempool::new(&self.members.genesis),
        );
        for validator in self.list_validators() {
            let times_ms =
                std::iter::repeat(headers.first().map_or(0, |header| header.chain_time_ms + 7));
            mempool.insert_tick_vote(
                config,
                self.sign_tick_vote(validator, &headers),
                times_ms,
                u64::MAX,
            );
        }
        for header in &headers {
            mempool.insert_header(config, 0, header.clone(), 0);
        }
        let (block, state) = mempool.build_block(config, parent, time_ms);
        assert_eq!(block.headers.len(), headers.len());
        let finality = Finality {
            descendants: Vec::new(),
            finalization: self
                .create_certificate(VoteSubject::Finalize(create_proposal(view, &block))),
        };
        let proof = finality.encode();
        Checkpoint {
            block: Arc::new(FinalMasterBlock { block, proof }),
            state: Arc::new(state),
        }
    }

    /// Creates the child of the head at the current time, with a block of each of `shards`.
    pub fn create_block(&self, view: u64, shards: &[usize]) -> Checkpoint {
        let headers = shards
            .iter()
            .map(|&shard| self.create_header(shard))
            .collect();
        self.create_block_at(&self.get_state(), view, self.get_now().chain_ms, headers)
    }

    /// Makes [`Self::create_block`] the head.
    pub fn commit_block(&mut self, view: u64, shards: &[usize]) {
        self.handle_event(Event::BlockAdopted(self.create_block(view, shards)));
    }

    /// Delivers `block` from the leader of `view`.
    pub fn receive_proposal(&mut self, view: u64, block: &MasterBlock) -> Proposal {
        self.receive_proposal_naming(view, block, Vec::new())
    }

    /// The same with the site `collectors`.
    pub fn receive_proposal_naming(
        &mut self,
        view: u64,
        block: &MasterBlock,
        collectors: Vec<u16>,
    ) -> Proposal {
        let (leader, proposal) = (
            self.machine.context.schedule.get_leader(view),
            create_proposal(view, block),
        );
        let vote = self.sign_vote(leader, VoteSubject::Notarize(proposal));
        let message = ConsensusMessage::Proposal(vote, Arc::new(block.clone()), collectors);
        self.receive_message(Channel::Consensus, leader, &message);
        proposal
    }

    /// Delivers `block`, and plays the engine's request to verify it.
    pub fn request_verification(&mut self, view: u64, block: &MasterBlock) {
        self.receive_proposal(view, block);
        self.handle_event(ConsensusEvent::VerificationRequested {
            call: CALL,
            view,
            parent_hash: block.parent_hash,
            block_hash: block.hash(),
        });
    }

    /// Returns the verdict on `block`, and the time at which it came.
    pub fn verify_proposal(&mut self, view: u64, block: &MasterBlock) -> (u64, bool) {
        self.request_verification(view, block);
        let (elapsed_ms, replies) = self.wait_until(Self::take_replies);
        (elapsed_ms, replies == [Reply::Verdict(true)])
    }
}

fn convert_time(elapsed_ms: u64) -> Now {
    Now {
        chain_ms: START_MS + elapsed_ms,
        monotonic_ms: MonotonicMs::from_origin(elapsed_ms),
    }
}

pub fn create_proposal(view: u64, block: &MasterBlock) -> Proposal {
    Proposal {
        view,
        parent_view: view - 1,
        block_hash: block.hash(),
    }
}
