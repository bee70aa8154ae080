use rand::{RngExt, SeedableRng, rngs::StdRng};
use rubicon_master::{MasterBlock, Proposal, QuorumCertificate, VoteSubject};
use rubicon_types::{EpochConfig, MonotonicMs, ValidatorKeys};

use super::*;

/// Validator 3 is absent or Byzantine.
const HONEST_COUNT: usize = 3;
const FAULTY_INDEX: u16 = 3;

/// Four validators at height 0. Conflicting blocks are notarized in views 1 to 4.
struct Cluster {
    epoch: Epoch,
    head: MasterState,
    branches: Vec<Branch>,
    validators: Vec<Agreement>,
    /// Every vote and approval that an honest validator has published.
    votes: Vec<(u16, Vote)>,
    approved_tips: Vec<Tip>,
    now_ms: MonotonicMs,
}

fn create_key(index: u16) -> SecretKey {
    SecretKey::from_seed(&[index as u8; 32])
}

fn create_branch(epoch: &Epoch, view: u64, signer_count: u16) -> Branch {
    let block = MasterBlock {
        height: 1,
        parent_hash: epoch.id,
        time_ms: view,
        ..MasterBlock::default()
    };
    let subject = VoteSubject::Notarize(Proposal {
        view,
        parent_view: 0,
        block_hash: block.hash(),
    });
    let verifier = ConsensusVerifier::new(epoch);
    let sign = |index| (index, verifier.sign_vote(&create_key(index), &subject));
    let signatures = (0..signer_count).map(sign).collect();
    Branch {
        certificate: Some(QuorumCertificate {
            subject,
            signatures,
        }),
        blocks: vec![Arc::new(block)],
    }
}

impl Cluster {
    /// `views` has the highest notarization in the log of each honest validator.
    fn new(views: [u64; HONEST_COUNT]) -> Self {
        let create_keys = |index| ValidatorKeys {
            signing_key: create_key(index).public_key(),
            bls_key: [0; 96],
            bls_proof: [0; 48],
        };
        let config = Arc::new(EpochConfig {
            epoch: 0,
            validators: (0..=FAULTY_INDEX).map(create_keys).collect(),
            ..EpochConfig::new(1)
        });
        let epoch = Epoch {
            id: Hash::ZERO,
            config: Arc::new(config.as_ref().into()),
            parent_height: 0,
            parent_hash: Hash::ZERO,
        };
        let head = MasterState {
            height: 0,
            block_hash: epoch.id,
            time_ms: 0,
            clock: Default::default(),
            shards: Vec::new(),
            congested_forwarders: BTreeMap::new(),
            outages: Default::default(),
            revisions: Default::default(),
            handover: Default::default(),
            config: Arc::new(config.as_ref().into()),
        };
        let mut cluster = Self {
            branches: (1..=4).map(|view| create_branch(&epoch, view, 3)).collect(),
            epoch,
            head,
            validators: Vec::new(),
            votes: Vec::new(),
            approved_tips: Vec::new(),
            now_ms: MonotonicMs::ZERO,
        };
        let start = |(index, view)| cluster.start_validator(index, view, DurableState::default());
        cluster.validators = (0..).zip(views).map(start).collect();
        cluster
    }

    fn start_validator(&self, index: u16, view: u64, state: DurableState) -> Agreement {
        let mut validator =
            Agreement::new(self.epoch.clone(), index, create_key(index), view, state);
        validator.handle_branch(self.branches[view as usize - 1].clone(), &self.head);
        validator
    }

    fn restart_validator(&mut self, index: usize) {
        let Agreement {
            min_view, state, ..
        } = &self.validators[index];
        self.validators[index] = self.start_validator(index as u16, *min_view, state.clone());
    }

    fn request_status(&self, requester: usize, peer: usize) -> Status {
        self.validators[peer].create_status(self.validators[requester].create_request())
    }

    fn deliver_status(&mut self, recipient: usize, sender: u16, status: Status) {
        let validator = &mut self.validators[recipient];
        validator.handle_status(sender, status, &self.head);
        validator.advance(self.now_ms);
        let vote = validator.state.vote.map(|vote| (validator.index, vote));
        self.votes
            .extend(vote.filter(|vote| !self.votes.contains(vote)));
        if validator.approval.is_some() {
            self.approved_tips
                .push(validator.state.get_locked_candidate().unwrap().tip);
            self.approved_tips.dedup();
        }
    }

    /// A status that votes for, commits to and approves the block of `view` in `round`. It has a
    /// lock if the honest votes allow one.
    fn create_byzantine_status(&self, view: u64, round: u32) -> Status {
        let mut faulty = self.start_validator(FAULTY_INDEX, view, DurableState::default());
        let tip = faulty.choose_candidate().unwrap().tip;
        let own_vote = faulty.sign_vote(round, tip.hash);
        let votes = self.votes.iter().copied().chain([(FAULTY_INDEX, own_vote)]);
        for (validator, vote) in votes.filter(|(_, vote)| vote.round == round) {
            faulty.peers.entry(validator).or_default().vote = Some(vote);
        }
        faulty.state.vote = Some(own_vote);
        Status {
            branch: None,
            lock: faulty.assemble_lock(),
            vote: Some(own_vote),
            committed_round: Some(round),
            approval: Some(faulty.create_start(tip).approve(FAULTY_INDEX, &faulty.key)),
        }
    }

    /// Delays, reorders and loses statuses, restarts validators and lets the faulty one equivocate.
    fn run_adversary(&mut self, random: &mut StdRng) {
        let mut in_flight = Vec::new();
        for _ in 0..300 {
            self.now_ms += random.random_range(0..400);
            let index = random.random_range(0..HONEST_COUNT);
            match random.random_range(0..10) {
                0 => self.restart_validator(index),
                1..=3 if !self.votes.is_empty() => {
                    let (_, vote) = self.votes
                        [random.random_range(self.votes.len().saturating_sub(6)..self.votes.len())];
                    let mut status =
                        self.create_byzantine_status(self.find_view(vote.block_hash), vote.round);
                    status.lock = status.lock.filter(|_| random.random());
                    status.branch = self.branches.get(random.random_range(0..20)).cloned();
                    self.deliver_status(index, FAULTY_INDEX, status);
                }
                _ => {
                    let peer = random.random_range(0..HONEST_COUNT);
                    in_flight.push((index, peer as u16, self.request_status(index, peer)));
                }
            }
            if in_flight.len() > 5 {
                let (recipient, sender, status) = in_flight.swap_remove(random.random_range(0..6));
                self.deliver_status(recipient, sender, status);
            }
        }
    }

    /// Lets the honest validators poll each other until all have the start, and returns its view.
    fn run_to_completion(&mut self) -> u64 {
        for _ in 0..1_000 {
            self.now_ms += 100;
            for pair in 0..HONEST_COUNT * HONEST_COUNT {
                let (index, peer) = (pair / HONEST_COUNT, pair % HONEST_COUNT);
                self.deliver_status(index, peer as u16, self.request_status(index, peer));
            }
            let starts: Option<Vec<_>> = self
                .validators
                .iter()
                .map(Agreement::assemble_start)
                .collect();
            if let Some(starts) = starts {
                assert!(starts.iter().all(|other| other.start == starts[0].start));
                return self.find_view(starts[0].start.parent_hash);
            }
        }
        panic!("the honest validators did not agree");
    }

    fn find_view(&self, block_hash: Hash) -> u64 {
        let mut branches = self.branches.iter();
        branches
            .find(|branch| branch.blocks[0].hash() == block_hash)
            .unwrap()
            .view()
    }
}

#[test]
fn quorum_starts_after_its_highest_notarization() {
    assert_eq!(Cluster::new([1, 3, 2]).run_to_completion(), 3);
}

#[test]
fn crashes_delays_and_equivocation_approve_one_start_and_lose_no_final_block() {
    let (mut views, mut max_round) = (Vec::new(), None);
    for seed in 0..300 {
        // With the faulty validator, a quorum may have voted to finalize the block of view 3.
        let mut cluster = Cluster::new([1, 3, 3]);
        cluster.run_adversary(&mut StdRng::seed_from_u64(seed));
        views.push(cluster.run_to_completion());
        assert_eq!(cluster.approved_tips.len(), 1, "seed {seed}");
        max_round = max_round.max(cluster.validators[0].state.get_lock_round());
    }
    views.sort_unstable();
    views.dedup();
    assert_eq!(views, [3, 4]);
    assert!(max_round > Some(1));
}

#[test]
fn validator_votes_for_no_view_below_that_of_its_log() {
    let mut cluster = Cluster::new([1, 1, 1]);
    cluster.validators[0].min_view = 2;
    for peer in 0..=FAULTY_INDEX {
        cluster.deliver_status(0, peer, Status::default());
    }
    assert_eq!(cluster.votes, []);
    let status = Status {
        branch: Some(cluster.branches[1].clone()),
        ..Status::default()
    };
    cluster.deliver_status(0, 1, status);
    assert_eq!(cluster.find_view(cluster.votes[0].1.block_hash), 2);
}

#[test]
fn branch_or_lock_without_a_quorum_or_its_blocks_is_ignored() {
    let mut cluster = Cluster::new([1, 1, 1]);
    let valid = cluster.branches[3].clone();
    let replace_blocks = |blocks| Branch {
        blocks,
        ..valid.clone()
    };
    for branch in [
        create_branch(&cluster.epoch, 4, 2),
        replace_blocks(Vec::new()),
        replace_blocks(cluster.branches[2].blocks.clone()),
    ] {
        cluster.validators[0].handle_branch(branch, &cluster.head);
        assert_eq!(cluster.validators[0].get_candidate_view(), Some(1));
    }

    let faulty = cluster.start_validator(FAULTY_INDEX, 4, DurableState::default());
    let candidate = faulty.candidate.clone().unwrap();
    let signature = faulty.sign_vote(0, candidate.tip.hash).signature;
    for signers in [3..4, 1..4] {
        let signatures = signers.map(|signer| (signer, signature)).collect();
        let lock = Lock {
            round: 0,
            candidate: candidate.clone(),
            signatures,
        };
        cluster.validators[0].handle_lock(lock, &cluster.head);
        assert_eq!(cluster.validators[0].state.lock, None);
    }
}

#[test]
fn durable_state_matches_golden_bytes() {
    let (hash, signature) = (Hash([7; 32]), Signature([5; 64]));
    let candidate = Candidate {
        branch: Branch::default(),
        tip: Tip { height: 9, hash },
    };
    let state = DurableState {
        vote: Some(Vote {
            round: 3,
            block_hash: hash,
            signature,
        }),
        lock: Some(Lock {
            round: 2,
            candidate,
            signatures: [(4, signature)].into(),
        }),
    };
    let vote = [&[1, 3, 0, 0, 0][..], &[7; 32], &[5; 64]];
    let lock = [
        &[1, 2, 0, 0, 0][..],
        &[0; 5],
        &9u64.to_le_bytes(),
        &[7; 32],
        &[1, 0, 0, 0, 4, 0],
        &[5; 64],
    ];
    assert_eq!(encode(&state), [vote.concat(), lock.concat()].concat());
}
