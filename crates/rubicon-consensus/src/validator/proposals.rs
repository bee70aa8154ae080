//! The tree of unfinalized blocks above the head, and the task that commits its finalized branch.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rubicon_master::{
    FinalMasterBlock, Finality, MasterBlock, MasterState, QuorumCertificate, VoteSubject,
};
use rubicon_types::{EpochConfig, Hash};

use super::Validator;
use crate::{
    follower::request_update,
    message::{Checkpoint, PeerRequest},
    node::FETCH_TIMEOUT,
};

/// How long a missing block may still be in transit from the leader.
const FETCH_DELAY: Duration = Duration::from_millis(30);
const RETRY_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Proposals(BTreeMap<Hash, Entry>);

#[derive(Clone)]
pub(super) struct Entry {
    pub block: Arc<MasterBlock>,
    /// The state after the block, once it has been applied.
    state: Option<Arc<MasterState>>,
}

impl Proposals {
    pub fn insert(&mut self, hash: Hash, block: Arc<MasterBlock>, state: Option<Arc<MasterState>>) {
        let entry = self.0.entry(hash).or_insert(Entry { block, state: None });
        entry.state = entry.state.take().or(state);
    }

    pub fn get_block(&self, hash: &Hash) -> Option<Arc<MasterBlock>> {
        self.0.get(hash).map(|entry| Arc::clone(&entry.block))
    }

    /// The block `hash` and its ancestors in the tree, newest first.
    pub fn list_ancestry(&self, hash: Hash) -> Vec<Entry> {
        let get_parent = |entry: &&Entry| self.0.get(&entry.block.parent_hash);
        std::iter::successors(self.0.get(&hash), get_parent)
            .cloned()
            .collect()
    }

    /// Applies the branch from `head` to `hash`. The error is the hash of the block that is
    /// missing or does not apply.
    fn compute_state(
        &mut self,
        config: &Arc<EpochConfig>,
        head: Arc<MasterState>,
        hash: Hash,
    ) -> Result<Arc<MasterState>, Hash> {
        self.0.retain(|_, entry| entry.block.height > head.height);
        let branch = self.list_ancestry(hash);
        let root_hash = branch.last().map_or(hash, |entry| entry.block.parent_hash);
        if root_hash != head.block_hash {
            return Err(root_hash);
        }
        branch.into_iter().rev().try_fold(head, |parent, entry| {
            if let Some(state) = entry.state {
                return Ok(state);
            }
            let state = parent.apply(config, &entry.block);
            let state = Arc::new(state.map_err(|_| entry.block.hash())?);
            self.insert(state.block_hash, entry.block, Some(Arc::clone(&state)));
            Ok(state)
        })
    }
}

impl Validator {
    pub(super) fn insert_proposal(&self, hash: Hash, block: Arc<MasterBlock>) {
        self.proposals.lock().insert(hash, block, None);
        self.chain.notify_change();
    }

    fn compute_state(&self, hash: Hash) -> Result<Arc<MasterState>, Hash> {
        let mut proposals = self.proposals.lock();
        proposals.compute_state(
            &self.node().members.epoch.config,
            self.chain.get_head().state,
            hash,
        )
    }

    /// Returns the state after the notarized or final block `hash`, fetching what is missing.
    /// It does not return if the head has passed that block.
    pub(super) async fn obtain_state(self: &Arc<Self>, hash: Hash) -> Arc<MasterState> {
        let fetch_missing_blocks = async {
            loop {
                self.node().runtime.sleep(FETCH_DELAY).await;
                while let Err(missing_hash) = self.compute_state(hash)
                    && let fetch = Arc::clone(self).fetch_proposal(missing_hash)
                    && self.node().run_fetch(RETRY_DELAY, fetch).await == Some(true)
                {
                }
            }
        };
        tokio::select! {
            biased;
            state = self.chain.wait_until(|| self.compute_state(hash).ok()) => state,
            state = fetch_missing_blocks => state,
        }
    }

    /// Asks one peer for the unfinalized block `hash` or, failing that, for its head. Returns
    /// whether that block is new.
    async fn fetch_proposal(self: Arc<Self>, hash: Hash) -> bool {
        let peer = self.node().select_peer();
        let request = PeerRequest::GetProposal(hash);
        match self
            .request_peer::<Option<Arc<MasterBlock>>>(peer, request, FETCH_TIMEOUT)
            .await
        {
            Some(Some(block)) if block.hash() == hash => {
                let is_new = block.height > self.chain.get_height()
                    && self.proposals.lock().get_block(&hash).is_none();
                self.insert_proposal(hash, block);
                is_new
            }
            Some(None) => {
                request_update(&self.chain, peer, false, RETRY_DELAY).await;
                false
            }
            _ => false,
        }
    }

    /// Commits the applied block `hash` and its ancestors, each with a proof that leads to
    /// `finalization`.
    fn commit_branch(&self, hash: Hash, finalization: &QuorumCertificate) {
        let mut branch = self.proposals.lock().list_ancestry(hash);
        while let Some(Entry {
            block,
            state: Some(state),
        }) = branch.pop()
        {
            let finality = Finality {
                descendants: (branch.iter().rev().map(|entry| entry.block.summarize())).collect(),
                finalization: finalization.clone(),
            };
            let delay_ms = self.node().runtime.now_ms().saturating_sub(block.time_ms);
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
            self.chain.commit(Checkpoint { block, state });
        }
    }
}

/// Starts advancing the head to the highest finalization.
pub(super) fn start_committing(validator: &Arc<Validator>) {
    let runtime = &validator.node().runtime;
    let validator = Arc::clone(validator);
    runtime.spawn("master_commit", async move {
        let chain = &validator.chain;
        let mut committed_view = 0;
        loop {
            let find_finalization = || {
                let finalization = validator.finalization.lock().clone();
                finalization.filter(|finalization| finalization.subject.view() > committed_view)
            };
            let finalization = chain.wait_until(find_finalization).await;
            let VoteSubject::Finalize(proposal) = finalization.subject else {
                unreachable!("only finalizations are stored here");
            };
            committed_view = proposal.view;
            let is_passed = || (chain.get_head().view > proposal.view).then_some(());
            tokio::select! {
                biased;
                () = chain.wait_until(is_passed) => {}
                _ = validator.obtain_state(proposal.block_hash) => {
                    validator.commit_branch(proposal.block_hash, &finalization);
                }
            }
        }
    });
}
