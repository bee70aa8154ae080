//! Builds the leader's block of one view, once it is due.

use std::sync::Arc;

use rubicon_master::{MasterState, Mempool};
use rubicon_types::Hash;

use super::proposals::Proposals;
use crate::{machine::context::Context, schedule::compute_term_start};

/// How long a leader waits for the finalization of its epoch's last block before it proposes that again.
const REPROPOSAL_DELAY_MS: u64 = 200;

pub(super) struct Proposer {
    view: u64,
    parent_hash: Hash,
    parent: Option<Arc<MasterState>>,
}

impl Proposer {
    pub fn new(view: u64, parent_hash: Hash) -> Self {
        Self {
            view,
            parent_hash,
            parent: None,
        }
    }

    /// If the block is due, adds it to `proposals` and returns its hash.
    pub fn poll_block(
        &mut self,
        context: &mut Context,
        proposals: &mut Proposals,
        mempool: &Mempool,
    ) -> Option<Hash> {
        if self.parent.is_none() && context.is_clock_set {
            self.parent = proposals.poll_state(context, self.parent_hash);
        }
        let (parent, now_ms) = (self.parent.as_ref()?, context.now.chain_ms);
        // A term's first block is due at once: it shows everyone that the new leader is live.
        let is_first_view = self.view == compute_term_start(self.view);
        if parent.config.epoch > context.members.epoch.number() {
            let is_due =
                is_first_view || context.poll_chain_time(parent.time_ms + REPROPOSAL_DELAY_MS);
            return is_due.then_some(self.parent_hash);
        }
        if !is_first_view && !context.poll_chain_time(mempool.get_proposal_time_ms(parent, now_ms))
        {
            return None;
        }
        let (block, state) = mempool.build_block(&context.members.epoch.config, parent, now_ms);
        let hash = state.block_hash;
        proposals.insert(hash, Arc::new(block), Some(Arc::new(state)));
        Some(hash)
    }
}
