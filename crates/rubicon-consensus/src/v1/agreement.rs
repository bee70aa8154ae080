//! One validator's part in the agreement on the last block of epoch 0. This module has no I/O.
//!
//! In each round a validator votes once: for the block of the highest-round quorum of votes that it
//! knows (its *lock*), or without one for the candidate of the highest view. It *commits* to a lock
//! by publishing it before it has voted in a later round. It approves the epoch start once a quorum
//! has committed to the same lock.
//!
//! - **No final block is lost.** A quorum logged a notarization before it voted to finalize. Any
//!   first quorum of votes for a block includes an honest member of that one, which votes for no
//!   lower view, and Simplex notarizes only descendants of a final block in higher views.
//! - **Approvals agree.** Once a quorum has committed, each quorum in a later round includes an
//!   honest validator that votes for the same block.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{ConsensusVerifier, MasterState};
use rubicon_types::{
    Approval, ApprovedEpochStart, Epoch, EpochStart, Hash, MonotonicMs, SecretKey, Signature,
    StartReason, encode,
};

use super::branch::{Branch, Candidate, Tip};

const VOTE_NAMESPACE: &[u8] = b"rubicon/migration-vote";
/// How long the first vote waits for the remaining validators once a quorum has responded.
const GRACE_PERIOD_MS: u64 = 1_000;
/// Round `r` ends `r + 1` times this long after a quorum has voted in it.
const ROUND_TIMEOUT_MS: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Vote {
    round: u32,
    block_hash: Hash,
    signature: Signature,
}

/// The votes of a quorum for one candidate in one round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Lock {
    round: u32,
    candidate: Candidate,
    signatures: BTreeMap<u16, Signature>,
}

/// What a restart must not contradict.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DurableState {
    vote: Option<Vote>,
    lock: Option<Lock>,
}

impl DurableState {
    pub fn get_locked_candidate(&self) -> Option<&Candidate> {
        self.lock.as_ref().map(|lock| &lock.candidate)
    }

    fn get_vote_round(&self) -> Option<u32> {
        self.vote.map(|vote| vote.round)
    }

    fn get_lock_round(&self) -> Option<u32> {
        self.lock.as_ref().map(|lock| lock.round)
    }
}

/// Asks for a [`Status`]. The fields are the requester's own.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StatusRequest {
    candidate_view: Option<u64>,
    lock_round: Option<u32>,
}

/// A validator's progress. `branch` and `lock` are omitted unless they are above the requester's.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Status {
    pub branch: Option<Branch>,
    lock: Option<Lock>,
    vote: Option<Vote>,
    /// At most one block has a lock in each round, so the round identifies it.
    committed_round: Option<u32>,
    approval: Option<Approval>,
}

/// The verified progress of one validator.
#[derive(Default)]
struct Peer {
    vote: Option<Vote>,
    committed_round: Option<u32>,
    approval: Option<(Tip, Approval)>,
}

/// The driver passes every validator's [`Status`], the local one included, to `handle_status` and
/// then calls `advance`. `durable_state` must be on disk before the next `create_status`.
pub(super) struct Agreement {
    epoch: Epoch,
    verifier: ConsensusVerifier,
    index: u16,
    key: SecretKey,
    /// The highest view in which the log of version 1 has a notarized block.
    min_view: u64,
    state: DurableState,
    candidate: Option<Candidate>,
    peers: BTreeMap<u16, Peer>,
    /// When this validator votes in the next round.
    deadline_ms: Option<MonotonicMs>,
    approval: Option<Approval>,
}

impl Agreement {
    pub fn new(
        epoch: Epoch,
        index: u16,
        key: SecretKey,
        min_view: u64,
        state: DurableState,
    ) -> Self {
        Self {
            verifier: ConsensusVerifier::new(&epoch),
            epoch,
            index,
            key,
            min_view,
            state,
            candidate: None,
            peers: BTreeMap::new(),
            deadline_ms: None,
            approval: None,
        }
    }

    pub fn durable_state(&self) -> &DurableState {
        &self.state
    }

    fn get_candidate_view(&self) -> Option<u64> {
        (self.candidate.as_ref()).map(|candidate| candidate.branch.view())
    }

    /// Whether the best candidate includes the block `hash`, which is above the head.
    pub fn extends_block(&self, hash: Hash) -> bool {
        let mut blocks = self
            .candidate
            .iter()
            .flat_map(|candidate| &candidate.branch.blocks);
        blocks.any(|block| block.hash() == hash)
    }

    pub fn create_request(&self) -> StatusRequest {
        StatusRequest {
            candidate_view: self.get_candidate_view(),
            lock_round: self.state.get_lock_round(),
        }
    }

    pub fn create_status(&self, request: StatusRequest) -> Status {
        let state = &self.state;
        let branch = self.candidate.as_ref().map(|candidate| &candidate.branch);
        Status {
            branch: (branch.filter(|branch| Some(branch.view()) > request.candidate_view)).cloned(),
            lock: (state.lock.as_ref())
                .filter(|lock| Some(lock.round) > request.lock_round)
                .cloned(),
            vote: state.vote,
            committed_round: (state.get_lock_round())
                .filter(|&round| Some(round) >= state.get_vote_round()),
            approval: self.approval,
        }
    }

    /// Keeps `branch` if it is the highest so far and extends `head`.
    pub fn handle_branch(&mut self, branch: Branch, head: &MasterState) {
        if Some(branch.view()) > self.get_candidate_view()
            && let Some(candidate) = branch.verify(&self.verifier, head)
        {
            self.candidate = Some(candidate);
        }
    }

    /// Keeps the valid parts of the `status` that `validator` sent.
    pub fn handle_status(&mut self, validator: u16, status: Status, head: &MasterState) {
        if let Some(branch) = status.branch {
            self.handle_branch(branch, head);
        }
        if let Some(lock) = status.lock {
            self.handle_lock(lock, head);
        }
        let mut peer = self.peers.remove(&validator).unwrap_or_default();
        if let Some(vote) = status.vote
            && peer.vote.is_none_or(|known| vote.round > known.round)
            && self.verify_vote(validator, vote)
        {
            peer.vote = Some(vote);
        }
        peer.committed_round = peer.committed_round.max(status.committed_round);
        if let Some(approval) = status.approval
            && let Some(&Candidate { tip, .. }) = self.state.get_locked_candidate()
            && approval.validator == validator
            && peer.approval != Some((tip, approval))
            && self
                .create_start(tip)
                .verify_approval(&self.epoch, &approval)
        {
            peer.approval = Some((tip, approval));
        }
        self.peers.insert(validator, peer);
    }

    fn handle_lock(&mut self, lock: Lock, head: &MasterState) {
        let Lock {
            round,
            candidate,
            signatures,
        } = lock;
        if Some(round) > self.state.get_lock_round()
            && signatures.len() >= self.verifier.quorum()
            && let Some(candidate) = candidate.branch.verify(&self.verifier, head)
            && let block_hash = candidate.tip.hash
            && signatures.iter().all(|(&validator, &signature)| {
                self.verify_vote(
                    validator,
                    Vote {
                        round,
                        block_hash,
                        signature,
                    },
                )
            })
        {
            self.state.lock = Some(Lock {
                round,
                candidate,
                signatures,
            });
        }
    }

    /// Approves, locks and votes as far as the statuses so far allow.
    pub fn advance(&mut self, now_ms: MonotonicMs) {
        if let Some(lock) = &self.state.lock
            && self.approval.is_none()
            && self.has_quorum(|peer| peer.committed_round == Some(lock.round))
        {
            let start = self.create_start(lock.candidate.tip);
            self.approval = Some(start.approve(self.index, &self.key));
        }
        if let Some(lock) = self.assemble_lock() {
            self.state.lock = Some(lock);
        }
        if let Some(round) = self.poll_next_round(now_ms)
            && let Some(candidate) = self.choose_candidate()
        {
            self.state.vote = Some(self.sign_vote(round, candidate.tip.hash));
            self.deadline_ms = None;
        }
    }

    /// The epoch start, once a quorum has approved it.
    pub fn assemble_start(&self) -> Option<ApprovedEpochStart> {
        let tip = self.state.get_locked_candidate()?.tip;
        let approvals: Vec<_> = (self.peers.values())
            .filter_map(|peer| peer.approval.filter(|(approved, _)| *approved == tip))
            .map(|(_, approval)| approval)
            .collect();
        (approvals.len() >= self.verifier.quorum())
            .then(|| ApprovedEpochStart::new(self.create_start(tip), approvals))
    }

    fn choose_candidate(&self) -> Option<&Candidate> {
        let highest = self.candidate.as_ref();
        (self.state.get_locked_candidate())
            .or(highest.filter(|candidate| candidate.branch.view() >= self.min_view))
    }

    /// A new lock from the votes of this validator's round.
    fn assemble_lock(&self) -> Option<Lock> {
        let (round, candidate) = (self.state.get_vote_round()?, self.choose_candidate()?);
        let signatures: BTreeMap<_, _> = (self.peers.iter())
            .filter_map(|(&validator, peer)| Some((validator, peer.vote?)))
            .filter(|(_, vote)| (vote.round, vote.block_hash) == (round, candidate.tip.hash))
            .map(|(validator, vote)| (validator, vote.signature))
            .collect();
        let is_new = Some(round) > self.state.get_lock_round();
        (is_new && signatures.len() >= self.verifier.quorum()).then(|| Lock {
            round,
            candidate: candidate.clone(),
            signatures,
        })
    }

    /// The round to vote in now: one that an honest validator has reached, or the next one after
    /// a timeout. That starts only once a quorum is in this round, so nobody runs ahead alone.
    fn poll_next_round(&mut self, now_ms: MonotonicMs) -> Option<u32> {
        let (own_round, validator_count) = (
            self.state.get_vote_round(),
            self.epoch.config.validators.len(),
        );
        let get_round = |peer: &Peer| peer.vote.map(|vote| vote.round);
        let mut rounds: Vec<_> = self.peers.values().filter_map(get_round).collect();
        rounds.sort_unstable();
        let honest_round = (rounds.into_iter()).nth_back(validator_count - self.verifier.quorum());
        if honest_round > own_round {
            return honest_round;
        }
        if !self.has_quorum(|peer| get_round(peer) >= own_round) {
            return None;
        }
        let next_round = own_round.map_or(0, |round| round + 1);
        let timeout_ms = match own_round {
            None if self.peers.len() == validator_count => return Some(next_round),
            None => GRACE_PERIOD_MS,
            Some(_) => ROUND_TIMEOUT_MS * u64::from(next_round),
        };
        (now_ms >= *self.deadline_ms.get_or_insert(now_ms + timeout_ms)).then_some(next_round)
    }

    fn has_quorum(&self, condition: impl Fn(&Peer) -> bool) -> bool {
        self.peers.values().filter(|peer| condition(peer)).count() >= self.verifier.quorum()
    }

    fn create_start(&self, tip: Tip) -> EpochStart {
        EpochStart {
            previous_id: self.epoch.id,
            reason: StartReason::Migration,
            config: Arc::new(rubicon_types::EpochConfig {
                protocol_version: 2,
                ..self.epoch.config.create_successor()
            }),
            parent_height: tip.height,
            parent_hash: tip.hash,
            dropped_blocks: Vec::new(),
        }
    }

    fn sign_vote(&self, round: u32, block_hash: Hash) -> Vote {
        let signature = (self.key).sign(VOTE_NAMESPACE, &self.encode_vote(round, block_hash));
        Vote {
            round,
            block_hash,
            signature,
        }
    }

    fn verify_vote(&self, validator: u16, vote: Vote) -> bool {
        let message = self.encode_vote(vote.round, vote.block_hash);
        (self.epoch.config.validators.get(usize::from(validator))).is_some_and(|keys| {
            (keys.signing_key).verify(VOTE_NAMESPACE, &message, &vote.signature)
        })
    }

    fn encode_vote(&self, round: u32, block_hash: Hash) -> Vec<u8> {
        encode(&(self.epoch.id, round, block_hash))
    }
}

#[cfg(test)]
mod tests;
