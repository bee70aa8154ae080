//! The master blocks that may be final, although no source holds their finalization.
//!
//! A validator syncs a block and its notarization before it votes to finalize, but the finalization
//! only later. So after a power loss, clients can have results from a block that is only notarized
//! on every disk. A recovery treats such a block as final, and its epoch start then proves it.

use std::{cmp::Reverse, collections::BTreeMap, fs, iter, path::Path, sync::Arc};

use anyhow::{Context, Result};
use rubicon_archive::is_idle;
use rubicon_deploy::files;
use rubicon_engine::Application;
use rubicon_master::{
    ConsensusVerifier, FinalMasterBlock, FinalityProof, MasterBlock, Proposal, ProvenBlock,
    QuorumCertificate, VoteSubject,
};
use rubicon_types::{Epoch, Hash, decode, encode};

use crate::{
    Sources,
    branch::Branch,
    sources::{DataDirectory, KnownBlock},
};

/// In a plan's store directory: the [`LastBlocks`] that include its parent, if that is only notarized.
const NOTARIZED_BLOCKS_FILE: &str = "notarized_blocks";

/// The certificate of a block, and the blocks up to that one, oldest first.
pub(crate) type LastBlocks = (QuorumCertificate, Vec<MasterBlock>);

pub(crate) fn get_proposal(certificate: &QuorumCertificate) -> Option<Proposal> {
    match certificate.subject {
        VoteSubject::Notarize(proposal) | VoteSubject::Finalize(proposal) => Some(proposal),
        VoteSubject::Nullify(_) => None,
    }
}

/// Whether the blocks are consecutive, and a quorum of `epoch` has notarized the last one.
pub(crate) fn verify_last_blocks(epoch: &Epoch, (certificate, blocks): &LastBlocks) -> bool {
    let last_hash = blocks.last().map(MasterBlock::hash);
    get_proposal(certificate).is_some_and(|proposal| Some(proposal.block_hash) == last_hash)
        && ConsensusVerifier::new(epoch).verify_certificate(certificate)
        && blocks.is_sorted_by(|parent, child| child.parent_hash == parent.hash())
}

/// Whether a client or an operator can have a result from `block`.
fn has_results(block: &MasterBlock) -> bool {
    block.config_change.is_some() || !(block.headers.iter()).all(|entry| is_idle(&entry.header))
}

impl<A: Application> Sources<A> {
    /// Adds the notarized blocks of the plan that `directory` may belong to, with the parent's state.
    pub(crate) async fn add_planned_blocks(&mut self, directory: &DataDirectory<A>) -> Result<()> {
        let path = directory.path.join(NOTARIZED_BLOCKS_FILE);
        if !path.exists() {
            return Ok(());
        }
        let read = || anyhow::Ok(decode::<LastBlocks>(&fs::read(&path)?)?);
        let last_blocks = read().with_context(|| format!("cannot read {}", path.display()))?;
        if verify_last_blocks(self.finality.latest_epoch(), &last_blocks) {
            self.add_last_blocks(Arc::new(last_blocks));
        }
        let (store, records) = (&directory.store, &directory.records);
        for (_, state) in rubicon_consensus::read_stored_checkpoints(store, records).await {
            if let Some(known) = self.blocks.get_mut(&state.block_hash)
                && (known.full.as_ref()).is_some_and(|full| state.is_result_of(&full.block))
            {
                known.proven.state = Some(state);
            }
        }
        Ok(())
    }

    /// Adds the blocks that the logs hold as notarized, and that an earlier recovery or upgrade has made final.
    pub(crate) async fn add_epoch_parents(&mut self) {
        let epochs = self
            .finality
            .iter_restart_epochs()
            .filter(|epoch| epoch.parent_height > 0);
        let mut parent_hashes = Vec::from_iter(epochs.map(|epoch| epoch.parent_hash));
        parent_hashes.retain(|hash| !self.blocks.contains_key(hash));
        if parent_hashes.is_empty() {
            return;
        }
        let mut blocks = BTreeMap::new();
        for DataDirectory { store, records, .. } in &self.directories {
            let (_, stored) = rubicon_consensus::read_stored_notarizations(store, records).await;
            blocks.extend(stored.into_iter().map(|block| (block.hash(), block)));
        }
        for mut hash in parent_hashes {
            let mut descendants = Vec::new();
            while !self.blocks.contains_key(&hash)
                && let Some(block) = blocks.remove(&hash)
            {
                let proof = FinalityProof::from_epoch_start(descendants.clone());
                let full = Arc::new(FinalMasterBlock { block, proof });
                let proven = ProvenBlock::from(&*full);
                let block_hash = std::mem::replace(&mut hash, full.block.parent_hash);
                descendants.insert(0, proven.summary.clone());
                if (self.finality).is_final_on_any_branch(&proven.summary, &proven.finality) {
                    self.blocks.insert(
                        block_hash,
                        KnownBlock {
                            proven,
                            full: Some(full),
                        },
                    );
                }
            }
        }
    }

    /// Adds the notarized block of the highest view that extends the highest final block, with its
    /// ancestors. Every block that is notarized in the view of a final one, or later, descends from it.
    pub(crate) async fn add_notarized_tip(&mut self) {
        let final_blocks = (self.blocks.iter())
            .filter(|(hash, _)| !self.notarized_blocks.contains_key(hash))
            .map(|(_, known)| &known.proven.summary)
            .chain(&self.archive_tip);
        let final_heights =
            BTreeMap::from_iter(final_blocks.map(|summary| (summary.hash(), summary.height)));
        let final_height = final_heights.values().copied().max().unwrap_or(0);
        let (mut certificates, mut blocks) = (Vec::new(), Vec::new());
        for DataDirectory { store, records, .. } in &self.directories {
            let stored = rubicon_consensus::read_stored_notarizations(store, records).await;
            certificates.extend(stored.0);
            blocks.extend((stored.1.into_iter()).filter(|block| block.height > final_height));
        }
        for planned in self.notarized_blocks.values() {
            certificates.push(planned.0.clone());
            let planned_blocks = planned.1.iter().filter(|block| block.height > final_height);
            blocks.extend(planned_blocks.cloned());
        }
        let blocks = BTreeMap::from_iter(blocks.into_iter().map(|block| (block.hash(), block)));
        certificates.sort_by_key(|certificate| Reverse(certificate.subject.view()));
        let newest = certificates.into_iter().find_map(|certificate| {
            let tip = blocks.get(&get_proposal(&certificate)?.block_hash);
            let ancestry = iter::successors(tip, |block| blocks.get(&block.parent_hash));
            let mut ancestry = Vec::from_iter(ancestry.cloned());
            ancestry.reverse();
            let parent_height = *final_heights.get(&ancestry.first()?.parent_hash)?;
            Some((certificate, ancestry)).filter(|last_blocks| {
                parent_height == final_height
                    && verify_last_blocks(self.finality.latest_epoch(), last_blocks)
            })
        });
        if let Some(last_blocks) = newest {
            self.add_last_blocks(Arc::new(last_blocks));
        }
    }

    /// Adds the blocks up to the last one with results. Dropping a later one undoes nothing.
    fn add_last_blocks(&mut self, last_blocks: Arc<LastBlocks>) {
        let block_count =
            (last_blocks.1.iter().rposition(has_results)).map_or(0, |index| index + 1);
        for block in last_blocks.1[..block_count].iter().cloned() {
            let known = self.blocks.entry(block.hash()).or_insert_with_key(|hash| {
                self.notarized_blocks.insert(*hash, last_blocks.clone());
                KnownBlock {
                    proven: ProvenBlock::new(block.summarize(), FinalityProof::default()),
                    full: None,
                }
            });
            let proof = known.proven.finality.clone();
            (known.full).get_or_insert_with(|| Arc::new(FinalMasterBlock { block, proof }));
        }
    }

    /// Shows the approvers that a quorum has notarized the block `parent_hash`, unless it is final.
    pub(crate) fn write_notarized_blocks(
        &self,
        parent_hash: &Hash,
        store_directory: &Path,
    ) -> Result<()> {
        let Some(last_blocks) = self.notarized_blocks.get(parent_hash) else {
            return Ok(());
        };
        files::write_atomically(&store_directory.join(NOTARIZED_BLOCKS_FILE), |writer| {
            writer.write_all(&encode(&**last_blocks))
        })
    }
}

impl<A: Application> Branch<'_, A> {
    /// If `block` is only notarized, returns it with its proof by an epoch that starts after `parent_height`.
    pub async fn prove_block(
        &self,
        block: Arc<FinalMasterBlock>,
        parent_height: u64,
    ) -> Result<Arc<FinalMasterBlock>> {
        if !(self.sources.notarized_blocks).contains_key(&block.block.hash()) {
            return Ok(block);
        }
        let mut descendants = Vec::new();
        for height in block.block.height + 1..=parent_height {
            let summary = self.read_summary(height).await?;
            descendants.push(summary.with_context(|| format!("master block {height} is missing"))?);
        }
        Ok(Arc::new(FinalMasterBlock {
            block: block.block.clone(),
            proof: FinalityProof::from_epoch_start(descendants),
        }))
    }
}
