//! The tree of unfinalized blocks above the head: fetching the missing ones, and committing its
//! finalized branch.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rubicon_master::{
    FinalMasterBlock, Finality, MasterBlock, MasterState, Proposal, QuorumCertificate, TIMING,
    VoteSubject,
};
use rubicon_network::MAX_CONTROL_MESSAGE_BYTES;
use rubicon_types::{Hash, MonotonicMs};

use crate::{
    machine::{
        action::ConsensusAction, catch_up::request_update, context::Context, event::UpdatePurpose,
        final_chain::FinalChain,
    },
    message::Checkpoint,
};

/// The limit on the encoded size of all unverified proposals. It covers the current view, and the three
/// that are nearest to it.
const MAX_UNVERIFIED_BYTES: usize = 4 * MAX_CONTROL_MESSAGE_BYTES;

#[derive(Default)]
pub(super) struct Proposals {
    entries: BTreeMap<Hash, Entry>,
    /// The view and encoded size of each entry for which only its leader has voted.
    unverified: BTreeMap<Hash, (u64, usize)>,
    /// The blocks for which [`Self::poll_state`] has waited since [`Self::fetch_missing_blocks`].
    missing_hashes: BTreeSet<Hash>,
    /// When each missing block is requested next, on the monotonic clock.
    fetch_times_ms: BTreeMap<Hash, MonotonicMs>,
    /// The finalization whose block becomes the head next. A later one does not replace it, so a
    /// validator that fetches slowly still advances.
    target: Option<(Proposal, Arc<QuorumCertificate>)>,
    /// The view of the last `target`.
    target_view: u64,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub block: Arc<MasterBlock>,
    /// The state after the block, once it has been applied.
    state: Option<Arc<MasterState>>,
}

impl Proposals {
    pub fn insert(&mut self, hash: Hash, block: Arc<MasterBlock>, state: Option<Arc<MasterState>>) {
        let entry = (self.entries.entry(hash)).or_insert(Entry { block, state: None });
        entry.state = entry.state.take().or(state);
        self.unverified.remove(&hash);
    }

    /// Holds the block of `proposal`. Beyond [`MAX_UNVERIFIED_BYTES`], the proposals furthest from
    /// `current_view` are dropped; one that is notarized later is fetched.
    pub fn insert_unverified(
        &mut self,
        proposal: Proposal,
        block: Arc<MasterBlock>,
        current_view: u64,
    ) {
        let (hash, view) = (proposal.block_hash, proposal.view);
        if self.entries.contains_key(&hash) {
            return;
        }
        let size_bytes = borsh::object_length(&block).unwrap_or(MAX_CONTROL_MESSAGE_BYTES);
        self.insert(hash, block, None);
        self.unverified.insert(hash, (view, size_bytes));
        let mut proposals = Vec::from_iter(std::mem::take(&mut self.unverified));
        proposals.retain(|(hash, _)| self.entries.contains_key(hash));
        proposals.sort_by_key(|(_, (view, _))| view.abs_diff(current_view));
        let mut total_bytes = 0;
        for (hash, (view, size_bytes)) in proposals {
            if total_bytes + size_bytes <= MAX_UNVERIFIED_BYTES {
                total_bytes += size_bytes;
                self.unverified.insert(hash, (view, size_bytes));
            } else {
                self.entries.remove(&hash);
            }
        }
    }

    pub fn get_block(&self, hash: &Hash) -> Option<Arc<MasterBlock>> {
        self.entries.get(hash).map(|entry| Arc::clone(&entry.block))
    }

    /// The block `hash` and its ancestors in the tree, newest first.
    pub fn list_ancestry(&self, hash: Hash) -> Vec<Entry> {
        let get_parent = |entry: &&Entry| self.entries.get(&entry.block.parent_hash);
        std::iter::successors(self.entries.get(&hash), get_parent)
            .cloned()
            .collect()
    }

    /// Returns the state after the notarized or final block `hash`, unless the head has passed it.
    /// What is missing is fetched for as long as each round of decisions repeats the call.
    pub fn poll_state(&mut self, context: &Context, hash: Hash) -> Option<Arc<MasterState>> {
        let result = self.compute_state(context, hash);
        self.missing_hashes.extend(result.as_ref().err());
        result.ok()
    }

    /// Applies the branch from the head to `hash`. The error is the hash of the block that is
    /// missing or does not apply.
    fn compute_state(&mut self, context: &Context, hash: Hash) -> Result<Arc<MasterState>, Hash> {
        let head = Arc::clone(&context.head.state);
        (self.entries).retain(|_, entry| entry.block.height > head.height);
        let branch = self.list_ancestry(hash);
        let root_hash = branch.last().map_or(hash, |entry| entry.block.parent_hash);
        if root_hash != head.block_hash {
            return Err(root_hash);
        }
        branch.into_iter().rev().try_fold(head, |parent, entry| {
            if let Some(state) = entry.state {
                return Ok(state);
            }
            let state = parent.apply(&context.members.epoch.config, &entry.block);
            let state = Arc::new(state.map_err(|_| entry.block.hash())?);
            self.insert(state.block_hash, entry.block, Some(Arc::clone(&state)));
            Ok(state)
        })
    }

    pub fn fetch_missing_blocks(&mut self, context: &mut Context) {
        let missing_hashes = std::mem::take(&mut self.missing_hashes);
        (self.fetch_times_ms).retain(|hash, _| missing_hashes.contains(hash));
        for hash in missing_hashes {
            let first_time_ms = context.now.monotonic_ms + TIMING.fetch_delay_ms;
            let time_ms = self.fetch_times_ms.entry(hash).or_insert(first_time_ms);
            if context.poll_deadline(*time_ms) {
                *time_ms = context.schedule_timeout(TIMING.fetch_retry_ms);
                let peer = context.select_peer(None);
                context.push_action(ConsensusAction::FetchProposal { peer, hash });
            }
        }
    }

    /// A peer that lacks the block `hash` is asked for its head.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        peer: u16,
        hash: Hash,
        response: Option<Option<Arc<MasterBlock>>>,
    ) {
        match response {
            Some(Some(block))
                if block.height > context.get_height()
                    && !self.entries.contains_key(&hash)
                    && block.hash() == hash =>
            {
                // If its parent is missing too, that is no longer in transit.
                self.fetch_times_ms
                    .entry(block.parent_hash)
                    .or_insert(MonotonicMs::ZERO);
                self.insert(hash, block, None);
            }
            Some(None) => request_update(context, peer, UpdatePurpose::MissingProposal(hash)),
            _ => self.schedule_retry(context, hash),
        }
    }

    /// Ends the wait for a peer that has not supplied the block `hash`.
    pub fn schedule_retry(&mut self, context: &Context, hash: Hash) {
        if let Some(time_ms) = self.fetch_times_ms.get_mut(&hash) {
            *time_ms = (context.now.monotonic_ms + TIMING.fetch_delay_ms).min(*time_ms);
        }
    }

    /// Advances the head toward the block of the highest `finalization`.
    pub fn commit_blocks(
        &mut self,
        context: &mut Context,
        chain: &mut FinalChain,
        finalization: Option<&Arc<QuorumCertificate>>,
    ) {
        self.commit_target(context, chain);
        if self.target.is_none()
            && let Some(finalization) = finalization
            && let VoteSubject::Finalize(proposal) = finalization.subject
            && proposal.view > self.target_view
        {
            self.target = Some((proposal, Arc::clone(finalization)));
            self.target_view = proposal.view;
            self.commit_target(context, chain);
        }
    }

    fn commit_target(&mut self, context: &mut Context, chain: &mut FinalChain) {
        let Some((proposal, finalization)) = self.target.take() else {
            return;
        };
        if context.head.view > proposal.view {
            return;
        }
        match self.poll_state(context, proposal.block_hash) {
            Some(_) => self.commit_branch(context, chain, proposal.block_hash, &finalization),
            None => self.target = Some((proposal, finalization)),
        }
    }

    /// Commits the applied block `hash` and its ancestors, each with a proof that leads to
    /// `finalization`.
    fn commit_branch(
        &self,
        context: &mut Context,
        chain: &mut FinalChain,
        hash: Hash,
        finalization: &QuorumCertificate,
    ) {
        let mut branch = self.list_ancestry(hash);
        while let Some(Entry {
            block,
            state: Some(state),
        }) = branch.pop()
        {
            let finality = Finality {
                descendants: (branch.iter().rev().map(|entry| entry.block.summarize())).collect(),
                finalization: finalization.clone(),
            };
            let delay_ms = context.now.chain_ms.saturating_sub(block.time_ms);
            metrics::histogram!("rubicon_master_finalization_seconds")
                .record(delay_ms as f64 / 1e3);
            tracing::debug!(
                height = block.height,
                view = finalization.subject.view(),
                time_ms = block.time_ms,
                header_count = block.headers.len(),
                delay_ms,
                "master block final"
            );
            let block = Arc::new(FinalMasterBlock {
                block: MasterBlock::clone(&block),
                proof: finality.encode(),
            });
            chain.commit(context, Checkpoint { block, state });
        }
    }
}
