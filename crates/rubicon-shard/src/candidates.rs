//! Which proposals a replica accepts, and how it collects their batches.
//!
//! Each id gets at most one draft and one sealed proposal, and each of those takes at most one
//! block's batches. That bounds what an owner can make a replica store and verify per tick.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use rubicon_master::TIMING;
use rubicon_types::{Hash, Header, MAX_UNFINALIZED_BLOCKS, MonotonicMs, NodeId};

use crate::{
    action::Action,
    context::Context,
    event::BatchSummary,
    proposal::{MAX_BLOCK_BATCHES, Proposal, ProposalId, Refusal, has_clock_stepped_back},
};

/// Exceeds the number of ticks that are near enough to the local clock to be accepted.
const MAX_DRAFT_IDS: usize = 16;

/// An accepted proposal and this replica's progress with it.
pub(crate) struct Candidate<B> {
    pub proposal: Proposal,
    pub owner: NodeId,
    pub batches: BTreeMap<Hash, Arc<B>>,
    pub stage: Stage,
    pub signatures: SignatureCheck,
    /// How often its execution has started from the parent.
    pub start_count: u32,
    /// The version of the inbound view in which its build lacked a slice.
    pub incomplete_inbound_version: Option<u64>,
    accepted_at_ms: MonotonicMs,
    /// When to fetch the missing batches. `None` during a fetch.
    fetch_at_ms: Option<MonotonicMs>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Building,
    Built(Arc<Header>),
    Durable(Arc<Header>),
    Voted(Arc<Header>),
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SignatureCheck {
    NotStarted,
    Running,
    Passed,
}

impl<B: BatchSummary> Candidate<B> {
    /// Keeps those of `batches` that `proposal` lists.
    fn new(
        proposal: Proposal,
        owner: NodeId,
        mut batches: BTreeMap<Hash, Arc<B>>,
        now_ms: MonotonicMs,
    ) -> Self {
        batches.retain(|hash, _| proposal.batch_hashes.contains(hash));
        Self {
            proposal,
            owner,
            batches,
            stage: Stage::Building,
            signatures: SignatureCheck::NotStarted,
            start_count: 0,
            incomplete_inbound_version: None,
            accepted_at_ms: now_ms,
            fetch_at_ms: Some(now_ms + TIMING.batch_arrival_timeout_ms),
        }
    }

    pub fn refuse(&mut self, reason: &Refusal) {
        if std::mem::replace(&mut self.stage, Stage::Refused) != Stage::Refused {
            self.proposal.log_refusal(reason);
        }
    }

    /// Whether every input is known, and every batch is here.
    pub fn is_complete(&self) -> bool {
        self.proposal.is_sealed && self.list_missing_batches().next().is_none()
    }

    /// Whether a leader may rely on this replica's receipt, and `proposal` would replace or evict the block
    /// before it is stored. That would let one owner fail a view for all shards.
    fn is_held_against(&self, proposal: &Proposal, now_ms: u64) -> bool {
        let held = &self.proposal;
        let depth = proposal.height.saturating_sub(held.height);
        let is_pending = match (&self.stage, self.signatures) {
            (_, SignatureCheck::NotStarted) | (Stage::Voted(_) | Stage::Refused, _) => false,
            // See `Candidates::vote_for_replaced_block`.
            (Stage::Built(_), SignatureCheck::Passed) => false,
            _ => true,
        };
        is_pending
            && now_ms < held.chain_time_ms + TIMING.receipt_hold_ms
            && proposal.term == held.term
            && !(1..=MAX_UNFINALIZED_BLOCKS as u64).contains(&depth)
    }

    fn list_missing_batches(&self) -> impl Iterator<Item = Hash> {
        (self.proposal.batch_hashes.iter().copied()).filter(|hash| !self.batches.contains_key(hash))
    }

    fn needs_batch(&self, hash: Hash) -> bool {
        self.stage == Stage::Building
            && !self.batches.contains_key(&hash)
            && self.proposal.batch_hashes.contains(&hash)
    }

    /// Adds `batch` if the proposal lists it and it is new. Returns whether it did.
    fn insert_batch(&mut self, context: &Context<B>, batch: &Arc<B>) -> bool {
        let (hash, revisions) = (batch.hash(), &context.master.revisions);
        // This bounds the memory. The build enforces the limit of the block's own revision.
        let max_bytes =
            revisions.find_max_limit(&context.master.config, |limits| limits.max_external_bytes);
        if !self.needs_batch(hash) {
            return false;
        }
        let batches = self.batches.values().chain([batch]);
        if batches.map(|batch| batch.byte_count()).sum::<u64>() > max_bytes
            || self.batches.len() == MAX_BLOCK_BATCHES
        {
            self.refuse(&Refusal::TooLarge(max_bytes));
            return false;
        }
        self.batches.insert(hash, batch.clone());
        self.postpone_fetch(context.now.monotonic_ms);
        true
    }

    fn postpone_fetch(&mut self, now_ms: MonotonicMs) {
        if self.fetch_at_ms.is_some() {
            self.schedule_fetch(now_ms);
        }
    }

    pub fn schedule_fetch(&mut self, now_ms: MonotonicMs) {
        self.fetch_at_ms = Some(now_ms + TIMING.batch_arrival_timeout_ms);
    }

    /// Fetches the overdue batches, or gives up.
    pub fn request_batches(&mut self, context: &mut Context<B>) {
        if self.stage != Stage::Building {
            return;
        }
        if context.now.monotonic_ms >= self.accepted_at_ms + TIMING.proposal_data_timeout_ms {
            return self.refuse(&Refusal::Timeout(TIMING.proposal_data_timeout_ms));
        }
        let hashes: Vec<_> = self.list_missing_batches().collect();
        if !hashes.is_empty()
            && self
                .fetch_at_ms
                .take_if(|at_ms| context.poll_deadline(*at_ms))
                .is_some()
        {
            let (id, owner) = (self.proposal.id(), self.owner);
            context.push_action(Action::FetchBatches { id, owner, hashes });
        }
    }
}

/// The accepted proposals whose heights are not final.
pub(crate) struct Candidates<B> {
    /// Ascending by height and id. Drafts come last.
    entries: VecDeque<Candidate<B>>,
    last_sealed: Option<Proposal>,
    /// The latest ids that have had a draft. One that was replaced does not start again.
    draft_ids: BTreeSet<ProposalId>,
    /// The header of each verified block that was replaced while it waited for its sync.
    unsynced_blocks: BTreeMap<ProposalId, Arc<Header>>,
}

impl<B: BatchSummary> Candidates<B> {
    pub fn new() -> Self {
        Self {
            entries: VecDeque::new(),
            last_sealed: None,
            draft_ids: BTreeSet::new(),
            unsynced_blocks: BTreeMap::new(),
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Candidate<B>> {
        self.entries.iter_mut()
    }

    pub fn find_by_id(&mut self, id: ProposalId) -> Option<&mut Candidate<B>> {
        self.iter_mut().find(|entry| entry.proposal.id() == id)
    }

    pub fn find_by_height(&self, height: u64) -> Option<&Candidate<B>> {
        (self.entries.iter()).find(|entry| entry.proposal.height == height)
    }

    /// Handles a proposal of the current `owner`.
    pub fn insert_proposal(&mut self, context: &mut Context<B>, owner: NodeId, proposal: Proposal) {
        self.remove_future_proposals(context.now.chain_ms);
        if let Some(sealed) = self
            .last_sealed
            .as_ref()
            .filter(|sealed| proposal.id() <= sealed.id())
        {
            if proposal == *sealed {
                self.repeat_vote(context, proposal.id());
            } else if proposal.id() == sealed.id() {
                proposal.log_refusal(&Refusal::Equivocation);
            }
            return;
        }
        if let Err(refusal) = proposal.validate(context.now.chain_ms) {
            return proposal.log_refusal(&refusal);
        }
        if (self.entries.iter()).any(|entry| entry.is_held_against(&proposal, context.now.chain_ms))
        {
            return;
        }
        if proposal.is_sealed {
            self.last_sealed = Some(proposal.clone());
        } else if !self.draft_ids.insert(proposal.id()) && self.find_by_id(proposal.id()).is_none()
        {
            return;
        }
        if self.draft_ids.len() > MAX_DRAFT_IDS {
            self.draft_ids.pop_first();
        }
        self.merge_proposal(owner, proposal, context.now.monotonic_ms);
    }

    /// After a step back of the clock, the earlier proposals would outrank all until it reached them again.
    fn remove_future_proposals(&mut self, now_ms: u64) {
        let is_future = |id: ProposalId| has_clock_stepped_back(id.chain_time_ms, now_ms);
        self.last_sealed.take_if(|sealed| is_future(sealed.id()));
        self.draft_ids.retain(|&id| !is_future(id));
        self.entries.retain(|entry| !is_future(entry.proposal.id()));
    }

    /// Updates the draft of the accepted `proposal`, or replaces it.
    fn merge_proposal(&mut self, owner: NodeId, proposal: Proposal, now_ms: MonotonicMs) {
        let draft_index = (self.entries.iter())
            .position(|entry| !entry.proposal.is_sealed && entry.proposal.id() >= proposal.id());
        // The next tick's drafts can overtake this proposal.
        let mut drafts = self
            .entries
            .split_off(draft_index.unwrap_or(self.entries.len()));
        let candidate = match drafts.pop_front_if(|draft| draft.proposal.id() == proposal.id()) {
            Some(mut draft) if !proposal.is_sealed => {
                if draft.proposal.get_revision() < proposal.get_revision() {
                    draft.proposal = proposal;
                    draft.postpone_fetch(now_ms);
                }
                draft
            }
            draft => {
                // A draft that has missed its tick keeps its batches.
                let is_moved = |entry: &mut Candidate<B>| {
                    !entry.proposal.is_sealed && entry.proposal.height == proposal.height
                };
                let draft = draft.or_else(|| self.entries.pop_back_if(is_moved));
                Candidate::new(
                    proposal,
                    owner,
                    draft.map(|draft| draft.batches).unwrap_or_default(),
                    now_ms,
                )
            }
        };
        drafts.push_front(candidate);
        drafts
            .into_iter()
            .for_each(|entry| self.push_candidate(entry));
    }

    /// Replaces the candidates at the same height and above, which their owner has abandoned.
    fn push_candidate(&mut self, candidate: Candidate<B>) {
        let is_replaced =
            |entry: &mut Candidate<B>| entry.proposal.height >= candidate.proposal.height;
        while let Some(entry) = self.entries.pop_back_if(is_replaced) {
            if let (Stage::Built(header), SignatureCheck::Passed) = (entry.stage, entry.signatures)
            {
                (self.unsynced_blocks).insert(entry.proposal.id(), header);
            }
        }
        if self.entries.len() > MAX_UNFINALIZED_BLOCKS {
            self.entries.pop_front();
        }
        self.entries.push_back(candidate);
    }

    /// Votes for the block `id` of `epoch`, which is now durable, if it has been replaced. A verifier whose
    /// syncs outlast the owner's timeout would otherwise never vote.
    pub fn vote_for_replaced_block(
        &mut self,
        context: &mut Context<B>,
        id: ProposalId,
        epoch: u32,
    ) {
        let block = self.unsynced_blocks.remove(&id);
        self.unsynced_blocks.retain(|&other_id, _| other_id > id);
        if let Some(header) = block
            && header.epoch == epoch
            && header.chain_time_ms <= context.now.chain_ms
        {
            context.push_action(Action::SendVote(header));
        }
    }

    fn repeat_vote(&mut self, context: &mut Context<B>, id: ProposalId) {
        if let Some(candidate) = self.find_by_id(id)
            && let Stage::Voted(header) = &candidate.stage
        {
            context.push_action(Action::SendVote(header.clone()));
        }
    }

    pub fn needs_batch(&self, hash: Hash) -> bool {
        self.entries.iter().any(|entry| entry.needs_batch(hash))
    }

    /// When the oldest sealed proposal above `final_height` was accepted.
    pub fn find_oldest_seal_ms(&self, final_height: u64) -> Option<MonotonicMs> {
        (self.entries.iter())
            .find(|entry| entry.proposal.is_sealed && entry.proposal.height > final_height)
            .map(|entry| entry.accepted_at_ms)
    }

    /// Gives `batch` to the candidates that wait for it. Returns whether there was one.
    pub fn insert_batch(&mut self, context: &Context<B>, batch: &Arc<B>) -> bool {
        (self.iter_mut()).fold(false, |is_new, entry| {
            entry.insert_batch(context, batch) | is_new
        })
    }

    /// Builds the current owner's lapsed blocks again. Their inputs stay valid in the new epoch.
    pub fn restart_lapsed_blocks(&mut self, context: &Context<B>) {
        for entry in self.iter_mut() {
            if let Stage::Built(header) | Stage::Durable(header) | Stage::Voted(header) =
                &entry.stage
                && context.is_lapsed(header)
                && entry.proposal.term == context.get_entry().term
            {
                entry.stage = Stage::Building;
            }
        }
    }

    pub fn remove_final(&mut self, final_height: u64) {
        (self.entries).retain(|entry| entry.proposal.height > final_height);
        (self.unsynced_blocks).retain(|_, header| header.height > final_height);
    }
}
