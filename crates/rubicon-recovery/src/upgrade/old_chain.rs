//! The verified master chain in the old logs, up to the last block that may be final.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use rubicon_legacy::{
    master::{Block, FinalBlock, State},
    view::convert,
};
use rubicon_master::{BlockSummary, FinalityProof, FinalityVerifier, OldChainEnd};
use rubicon_types::{Genesis, Hash, Header, MemberProcess, MemberSet, ShardSet};

use super::{
    SOURCE_ADVICE,
    old_epochs::decode_final_block,
    old_format::{OldMasterBlock, decode_checkpoint, decode_master_record},
    old_logs::{OldKind, OldLogs},
};

/// The smallest gap between two blocks that protocol versions 2 to 4 list as an outage.
const MIN_OUTAGE_MS: u64 = 3_000;

pub(super) struct OldChain {
    pub end: OldChainEnd,
    /// The consensus view of the last block; 0 if the latest epoch has no block.
    pub view: u64,
    /// The last header of each shard.
    pub headers: Vec<Header>,
    /// By height. Those that neither the state nor a message in flight needs may be missing.
    pub blocks: BTreeMap<u64, OldMasterBlock>,
}

/// The old block after which the chain is upgraded.
#[derive(Clone, Copy)]
pub(super) struct LastBlock {
    view: u64,
    height: u64,
    hash: Hash,
}

impl OldChain {
    /// The notarized block of the highest view in the latest epoch of `finality`, or else that epoch's parent.
    pub fn find_last_block(
        logs: &OldLogs,
        genesis: &Genesis,
        finality: &FinalityVerifier,
    ) -> Result<LastBlock> {
        BlockReader::new(logs, genesis, finality).find_last_block()
    }

    /// Reads what an upgrade after `last` needs, and whichever blocks survive above `archived_height`.
    pub fn read(
        logs: &OldLogs,
        genesis: &Genesis,
        finality: &FinalityVerifier,
        last: LastBlock,
        archived_height: u64,
    ) -> Result<Self> {
        let (mut reader, last_height) = (BlockReader::new(logs, genesis, finality), last.height);
        let (mut height, mut hash, mut blocks) = (last.height, last.hash, BTreeMap::new());
        let mut chain = loop {
            if height == 0 {
                break Self::from_genesis(genesis);
            }
            if let Some(state) = reader.find_checkpoint(height, hash) {
                break Self::from_checkpoint(&state)?;
            }
            let block = (reader.read_block(height, Some(hash))).with_context(|| {
                format!("master block {height} is in no data directory; {SOURCE_ADVICE}")
            })?;
            (height, hash) = (height - 1, block.summary.parent_hash);
            blocks.insert(block.summary.height, block);
        };
        chain.view = last.view;
        for block in blocks.values() {
            chain.follow_block(block)?;
        }
        let retained_heights =
            (chain.headers.iter()).map(|header| header.retain_from_master_height);
        let first_height = retained_heights.fold(archived_height + 1, u64::min).max(1);
        let mut expected_hash = Some(hash);
        while height >= first_height {
            let block = reader.read_block(height, expected_hash);
            expected_hash = block.as_ref().map(|block| block.summary.parent_hash);
            height = match block {
                Some(_) => height - 1,
                None => reader.find_stored_height(height - 1),
            };
            blocks.extend(block.map(|block| (block.summary.height, block)));
        }
        if let Some(last) = blocks.get(&last_height).map(|last| &last.stored.block) {
            // Its finalization would be another start of the next epoch.
            ensure!(
                last.epoch_end.is_none() || last.epoch < finality.latest_epoch().number(),
                "master block {last_height} ends its epoch, but no data directory has its finalization; run the earlier release until that change is in force"
            );
        }
        Ok(Self { blocks, ..chain })
    }

    /// Fails if the last final blocks of `logs` go beyond this chain, or conflict with it. Only restored
    /// or faulty validators can cause that.
    pub fn check_final_blocks(
        &self,
        logs: &OldLogs,
        genesis: &Genesis,
        finality: &FinalityVerifier,
    ) -> Result<()> {
        for (_, other) in logs.list_last_final_blocks(genesis) {
            let height = other.summary.height;
            let is_kept = height <= self.end.height
                && (self.blocks.get(&height)).is_none_or(|own| own.hash() == other.hash());
            ensure!(
                is_kept || !other.is_final(finality),
                "it holds the final master block {height}, which the plan would drop; keep it, and run `rubicon recover inspect` of the earlier release"
            );
        }
        Ok(())
    }

    fn from_genesis(genesis: &Genesis) -> Self {
        let shards = ShardSet::all(genesis.shard_count());
        Self {
            end: OldChainEnd {
                height: 0,
                block_hash: genesis.compute_chain_id(),
                time_ms: 0,
                resumptions: Vec::new(),
                revisions: Default::default(),
                joined: Default::default(),
            },
            view: 0,
            headers: (shards.iter().map(|shard| genesis.get_header(shard))).collect(),
            blocks: BTreeMap::new(),
        }
    }

    fn from_checkpoint(state: &State) -> Result<Self> {
        let headers = Vec::from_iter(state.shards.iter().map(|entry| &entry.header));
        Ok(Self {
            end: OldChainEnd {
                height: state.height,
                block_hash: state.block_hash,
                time_ms: state.time_ms,
                resumptions: state.outages.clone(),
                revisions: state.revisions.iter().map(Into::into).collect(),
                joined: convert(&state.handover.clone().unwrap_or_default().joined)?,
            },
            view: 0,
            headers: convert(&headers)?,
            blocks: BTreeMap::new(),
        })
    }

    /// Does what the transitions of the old versions did to the values that an upgrade keeps.
    fn follow_block(&mut self, next: &OldMasterBlock) -> Result<()> {
        let (end, block) = (&mut self.end, &next.stored.block);
        if block.epoch > 0 && block.time_ms.saturating_sub(end.time_ms) >= MIN_OUTAGE_MS {
            end.resumptions.push((block.height, block.time_ms));
        }
        (end.height, end.block_hash, end.time_ms) = (block.height, next.hash(), block.time_ms);
        if let Some(change) = &block.config_change {
            end.revisions
                .push((&change.to_revision(block.height)).into());
            let processes: Option<Vec<MemberProcess>> = convert(&change.processes)?;
            // After the upgrade, no shard needs the data of a member that has left.
            let leaving = MemberSet::default();
            (end.joined).admit_processes(
                &leaving,
                &convert(&change.previous)?,
                &convert(&change.next)?,
                &processes.unwrap_or_default(),
            )?;
        }
        for header in &next.headers {
            self.headers[header.shard.index()] = header.clone();
        }
        Ok(())
    }
}

/// Reads master blocks in descending order.
struct BlockReader<'a> {
    logs: &'a OldLogs,
    genesis: &'a Genesis,
    finality: &'a FinalityVerifier,
    /// The blocks read since the last one that is the parent of an epoch, which comes first.
    descendants: Vec<BlockSummary>,
}

impl<'a> BlockReader<'a> {
    fn new(logs: &'a OldLogs, genesis: &'a Genesis, finality: &'a FinalityVerifier) -> Self {
        Self {
            logs,
            genesis,
            finality,
            descendants: Vec::new(),
        }
    }

    fn find_last_block(&self) -> Result<LastBlock> {
        let epoch = self.finality.latest_epoch();
        let Some(proposal) = self.logs.find_last_proposal(self.genesis, epoch) else {
            return Ok(LastBlock {
                view: 0,
                height: epoch.parent_height,
                hash: epoch.parent_hash,
            });
        };
        let hash = Some(proposal.block_hash);
        let mut heights = std::iter::successors(Some(u64::MAX), |height| {
            (*height > 0).then(|| self.find_stored_height(height - 1))
        });
        let height = heights.find(|height| {
            self.find_final_block(*height, hash).is_some()
                || self
                    .find_notarized_block(*height, proposal.block_hash)
                    .is_some()
        });
        let height = height.with_context(|| {
            format!(
                "the master block of view {} is in no data directory; {SOURCE_ADVICE}",
                proposal.view
            )
        })?;
        Ok(LastBlock {
            view: proposal.view,
            height,
            hash: proposal.block_hash,
        })
    }

    /// The highest height up to `max_height` with a record of a block, or 0.
    fn find_stored_height(&self, max_height: u64) -> u64 {
        let kinds = [
            OldKind::FinalBlock,
            OldKind::Checkpoint,
            OldKind::NotarizedBlock,
        ];
        let keys = kinds.map(|kind| self.logs.list_master_keys(kind, 0..=max_height).next_back());
        keys.iter()
            .flatten()
            .map(|key| key.height)
            .max()
            .unwrap_or(0)
    }

    /// The state after the block with `hash`.
    fn find_checkpoint(&self, height: u64, hash: Hash) -> Option<State> {
        let key = (self
            .logs
            .list_master_keys(OldKind::Checkpoint, height..=height))
        .next()?;
        self.logs.find_record(key, |payload| {
            let (_, state) = decode_checkpoint(&payload, &self.genesis.config)?;
            (state.block_hash == hash).then_some(state)
        })
    }

    /// The block with `hash`. Without one, the block at `height` that is final.
    fn read_block(&mut self, height: u64, hash: Option<Hash>) -> Option<OldMasterBlock> {
        let is_epoch_parent =
            (self.finality.iter_epochs()).any(|epoch| Some(epoch.parent_hash) == hash);
        if is_epoch_parent {
            self.descendants.clear();
        }
        let block = self.find_final_block(height, hash).or_else(|| {
            let descendants = self.descendants.iter().rev().cloned().collect();
            OldMasterBlock::new(FinalBlock {
                block: self.find_notarized_block(height, hash?)?,
                proof: FinalityProof::from_epoch_start(descendants).0,
            })
        })?;
        self.descendants.push(block.summary.clone());
        Some(block)
    }

    /// The proof is verified even if `hash` decides, because the archive gets it.
    fn find_final_block(&self, height: u64, hash: Option<Hash>) -> Option<OldMasterBlock> {
        let kinds = [OldKind::FinalBlock, OldKind::Checkpoint].into_iter();
        let mut keys = kinds.flat_map(|kind| self.logs.list_master_keys(kind, height..=height));
        keys.find_map(|key| {
            self.logs.find_record(key, |payload| {
                decode_final_block(self.genesis, key, &payload).filter(|found| {
                    found.summary.height == height
                        && hash.is_none_or(|hash| found.hash() == hash)
                        && found.is_final(self.finality)
                })
            })
        })
    }

    fn find_notarized_block(&self, height: u64, hash: Hash) -> Option<Block> {
        let mut keys = (self.logs).list_master_keys(OldKind::NotarizedBlock, height..=height);
        keys.find_map(|key| {
            self.logs.find_record(key, |payload| {
                decode_master_record(&payload).filter(|block: &Block| {
                    (block.height, block.summarize().hash()) == (height, hash)
                })
            })
        })
    }
}
