//! A shard's state with its stack of unfinalized blocks, and the three ways to change it: build a
//! proposal, make a block final, and install a snapshot.

use std::{collections::VecDeque, sync::Arc};

use rubicon_engine::{Block, BlockInputs, BuildError, InboundQueue};
use rubicon_ledger::{Payments, PaymentsEngine, PaymentsState};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, MAX_UNFINALIZED_BLOCKS};

use crate::{
    FinalBlock, Finality,
    batch::{Batch, concatenate_payments},
    protocol::{BlockBody, Proposal},
    shard::Shard,
};

/// What one block adds to the cost of a restart, in messages.
const BLOCK_REPLAY_COST: u64 = 100;

/// A block in memory, with the batches that hold its externals.
pub(crate) struct PreparedBlock {
    pub block: Arc<Block<Payments>>,
    pub hash: Hash,
    pub batches: Vec<Arc<Batch>>,
}

impl PreparedBlock {
    fn new(block: Block<Payments>, batches: Vec<Arc<Batch>>) -> Arc<Self> {
        Arc::new(Self {
            hash: block.header.hash(),
            block: Arc::new(block),
            batches,
        })
    }

    /// Decodes a commit record, and checks it and `batches` against the header with `hash`.
    pub fn decode(
        engine: &PaymentsEngine,
        hash: Hash,
        record: Vec<u8>,
        batches: Vec<Arc<Batch>>,
    ) -> Result<Arc<Self>, String> {
        let block = engine
            .decode_block(record.into(), concatenate_payments(&batches))
            .map_err(|error| error.to_string())?;
        let prepared = Self::new(block, batches);
        if prepared.hash != hash {
            return Err(format!("block hash is {}; expected {hash}", prepared.hash));
        }
        Ok(prepared)
    }

    pub fn to_body(&self) -> BlockBody {
        BlockBody {
            batch_hashes: self.batches.iter().map(|batch| batch.hash).collect(),
            record: self.block.record.to_vec(),
        }
    }
}

/// Why a proposal was not built.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ProposalError {
    #[error("the shard is already final at height {0}")]
    AlreadyFinal(u64),
    #[error(
        "the parent block is unknown, or more than {MAX_UNFINALIZED_BLOCKS} blocks are unfinalized"
    )]
    ParentUnavailable,
    #[error(transparent)]
    Build(#[from] BuildError),
}

/// A shard's state and the unfinalized blocks on top of it.
pub struct Chain {
    pub(crate) state: PaymentsState,
    /// The master block that made the state's final block final.
    pub(crate) final_master_height: u64,
    /// The blocks of the state's unfinalized stack, oldest first.
    pending: VecDeque<Arc<PreparedBlock>>,
}

impl Chain {
    pub(crate) fn new(state: PaymentsState, final_master_height: u64) -> Self {
        Self {
            state,
            final_master_height,
            pending: VecDeque::new(),
        }
    }

    pub(crate) fn find_pending(&self, hash: Hash) -> Option<Arc<PreparedBlock>> {
        self.pending
            .iter()
            .find(|prepared| prepared.hash == hash)
            .cloned()
    }

    /// Drops unfinalized blocks until `depth` remain.
    fn truncate(&mut self, depth: usize) {
        while self.pending.len() > depth {
            self.pending.pop_back();
            self.state.revert_tip();
        }
    }

    /// Drops the unfinalized blocks that do not lead to `proposal`'s parent.
    fn select_parent(&mut self, proposal: &Proposal) -> Result<(), ProposalError> {
        let final_header = self.state.final_header();
        let Some(depth) = proposal.height.checked_sub(final_header.height + 1) else {
            return Err(ProposalError::AlreadyFinal(final_header.height));
        };
        let parent_hash = match depth {
            0 => Some(final_header.hash()),
            depth if depth < MAX_UNFINALIZED_BLOCKS as u64 => self
                .pending
                .get(depth as usize - 1)
                .map(|parent| parent.hash),
            _ => None,
        };
        if parent_hash != Some(proposal.parent_hash) {
            return Err(ProposalError::ParentUnavailable);
        }
        self.truncate(depth as usize);
        Ok(())
    }
}

impl Shard {
    /// Runs `update` on a compute thread with the chain locked. Dropping the future does not
    /// interrupt it, so every change to the chain is atomic.
    async fn update_chain<R: Send + 'static>(
        self: &Arc<Self>,
        update: impl FnOnce(&Shard, &mut Option<Chain>) -> R + Send + 'static,
    ) -> R {
        let (shard, mut guard) = (self.clone(), self.chain.clone().write_owned().await);
        // Nobody waits for a synced standby, so it yields the cores to owners and verifiers.
        let priority = if self.is_standby() {
            Priority::Background
        } else {
            Priority::Critical
        };
        self.process
            .runtime
            .compute(priority, move || update(&shard, &mut guard))
            .await
    }

    /// Reads the chain, which must have been loaded.
    pub async fn read_chain<R>(&self, read: impl FnOnce(&Chain) -> R) -> R {
        read(
            self.chain
                .read()
                .await
                .as_ref()
                .expect("tasks start after recovery"),
        )
    }

    /// Builds `proposal` on its parent. Owners, standbys and verifiers all come through here.
    pub async fn build_proposal(
        self: &Arc<Self>,
        proposal: Arc<Proposal>,
        batches: Vec<Arc<Batch>>,
        queue: InboundQueue,
    ) -> Result<Arc<PreparedBlock>, ProposalError> {
        let metered_build = self.start_metered_build(&batches);
        self.update_chain(move |shard, chain| {
            let chain = chain.as_mut().expect("tasks start after recovery");
            chain.select_parent(&proposal)?;
            let started_at_us = shard.process.runtime.monotonic_us();
            let inputs = BlockInputs::new(
                proposal.chain_time_ms,
                proposal.master_ref,
                concatenate_payments(&batches),
            );
            let block = shard.engine.build_block(
                &mut chain.state,
                &inputs,
                &queue,
                shard.process.slot_pool.as_deref(),
            )?;
            metrics::histogram!("rubicon_block_build_seconds")
                .record((shard.process.runtime.monotonic_us() - started_at_us) as f64 / 1e6);
            if let Some(build) = metered_build {
                build.finish(&block.header);
            }
            let prepared = PreparedBlock::new(block, batches);
            chain.pending.push_back(prepared.clone());
            Ok(prepared)
        })
        .await
    }

    /// Drops the unfinalized block `hash` and its descendants.
    pub async fn revert_block(self: &Arc<Self>, hash: Hash) {
        self.update_chain(move |_, chain| {
            let chain = chain.as_mut().expect("tasks start after recovery");
            if let Some(depth) = chain
                .pending
                .iter()
                .position(|prepared| prepared.hash == hash)
            {
                chain.truncate(depth);
            }
        })
        .await;
    }

    /// Makes the child of the final block final. A block that was not built here is applied from
    /// its commit record, without execution; that fails if the record does not match its header.
    pub async fn finalize_block(
        self: &Arc<Self>,
        prepared: Arc<PreparedBlock>,
        finality: Finality,
    ) -> Result<(), String> {
        self.update_chain(move |shard, chain| {
            let chain = chain
                .as_mut()
                .expect("blocks are finalized after a snapshot is loaded");
            let prepared = match chain
                .pending
                .pop_front_if(|oldest| oldest.hash == prepared.hash)
            {
                Some(oldest) => oldest,
                None => {
                    chain.truncate(0);
                    shard
                        .engine
                        .apply_block(&mut chain.state, &prepared.block)
                        .map_err(|error| error.to_string())?;
                    prepared
                }
            };
            shard.finalize_oldest(chain, &finality);
            shard.archive.store_final_block(&prepared, &finality);
            shard.batches.remove_all(&prepared.batches);
            shard.cache_recent_block(FinalBlock::new(&prepared, finality));
            shard.publish_final_state(chain);
            Ok(())
        })
        .await
    }

    /// Makes the oldest block of the state's unfinalized stack final.
    pub fn finalize_oldest(&self, chain: &mut Chain, finality: &Finality) {
        chain.state.finalize_oldest();
        chain.final_master_height = finality.master_height;
        let header = chain.state.final_header();
        *self.replay_cost.lock() +=
            u64::from(header.external_count) + u64::from(header.internal_count) + BLOCK_REPLAY_COST;
    }

    /// Replaces the whole chain by a verified snapshot.
    pub async fn install_chain(self: &Arc<Self>, new_chain: Chain) {
        self.update_chain(move |shard, chain| shard.publish_final_state(chain.insert(new_chain)))
            .await;
    }

    fn publish_final_state(&self, chain: &Chain) {
        let header = chain.state.final_header();
        self.inbound
            .set_position(header, chain.state.final_position());
        self.status.send_modify(|status| {
            status.has_state = true;
            status.final_height = header.height;
            status.final_master_height = chain.final_master_height;
            status.final_chain_time_ms = header.chain_time_ms;
        });
        self.height_advanced.notify_waiters();
    }
}
