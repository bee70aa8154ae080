//! The objects of the master stream.
//!
//! A master block that lists only idle shard blocks is *reduced*: it loses its certificates and its
//! own finality proof, and every hash that follows from the entries before it. Its hash is
//! unchanged, and a later block of the object proves it.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{
    BlockSummary, FinalMasterBlock, Finality, FinalityProof, FinalityVerifier, HeaderProof,
    MasterState,
};
use rubicon_types::{Hash, Header, ShardId, merkle};

use crate::{
    Result,
    shard_blocks::{derive_idle_position, is_idle},
    stream::{EntryStatus, StreamObject, StreamWriter},
};

pub(crate) const MASTER_STREAM: &str = "master";
/// A block at a multiple of this height is never reduced, which bounds the length of a proof.
const PROOF_INTERVAL: u64 = 128;

/// A final master block, verified against the genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedMasterBlock {
    /// The preimage of the block's hash.
    pub summary: BlockSummary,
    /// The shard headers that it made final, in ascending (shard, height) order.
    pub headers: Vec<Header>,
    /// Proves that the block is final.
    pub proof: FinalityProof,
    /// The block with its certificates. `None` only if every header is idle.
    pub full: Option<Arc<FinalMasterBlock>>,
}

impl ArchivedMasterBlock {
    /// Whether a copy from a peer is reduced, and its proof covers exactly its headers.
    pub fn verify_reduced(&self, verifier: &FinalityVerifier) -> bool {
        self.full.is_none()
            && self.summary.header_count as usize == self.headers.len()
            && self.summary.headers_root == build_header_tree(&self.headers).root()
            && self.headers.iter().all(is_idle)
            && verifier.verify_proof(&self.summary, &self.proof).is_ok()
    }

    /// Proves the header at `index` of [`headers`](Self::headers), if there is one.
    pub fn prove_header(&self, index: usize) -> Option<HeaderProof> {
        self.headers.get(index)?;
        Some(HeaderProof {
            summary: self.summary.clone(),
            index: index as u32,
            siblings: build_header_tree(&self.headers).prove_leaf(index),
        })
    }
}

impl From<Arc<FinalMasterBlock>> for ArchivedMasterBlock {
    fn from(full: Arc<FinalMasterBlock>) -> Self {
        Self {
            summary: full.block.summarize(),
            headers: iterate_headers(&full).cloned().collect(),
            proof: full.proof.clone(),
            full: Some(full),
        }
    }
}

/// A block in full. With the state after it, it is a *checkpoint*.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct FullEntry {
    pub block: Arc<FinalMasterBlock>,
    pub state: Option<Arc<MasterState>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum MasterEntry {
    Full(FullEntry),
    Reduced(BlockSummary, Vec<Header>),
}

/// The entries of one object, with their hashes restored. They are not verified.
pub(crate) struct MasterObject(Vec<MasterEntry>);

impl MasterEntry {
    fn get_height(&self) -> u64 {
        match self {
            Self::Full(entry) => entry.block.block.height,
            Self::Reduced(summary, _) => summary.height,
        }
    }

    fn get_summary(&self) -> BlockSummary {
        match self {
            Self::Full(entry) => entry.block.block.summarize(),
            Self::Reduced(summary, _) => summary.clone(),
        }
    }
}

impl MasterObject {
    /// The block at `height`, if the object holds it and a proof for it.
    pub fn get_block(&self, height: u64) -> Option<ArchivedMasterBlock> {
        let mut entries = self
            .0
            .iter()
            .skip_while(|entry| entry.get_height() != height);
        let (summary, headers) = match entries.next()? {
            MasterEntry::Full(entry) => return Some(entry.block.clone().into()),
            MasterEntry::Reduced(summary, headers) => (summary.clone(), headers.clone()),
        };
        let mut descendants = Vec::new();
        let mut finality = entries.find_map(|entry| {
            descendants.push(entry.get_summary());
            match entry {
                MasterEntry::Full(entry) => Finality::decode(&entry.block.proof).ok(),
                MasterEntry::Reduced(..) => None,
            }
        })?;
        finality.descendants.splice(..0, descendants);
        Some(ArchivedMasterBlock {
            summary,
            headers,
            proof: finality.encode(),
            full: None,
        })
    }

    /// The state after the block at `height`, if that is a checkpoint.
    pub fn get_state(&self, height: u64) -> Option<Arc<MasterState>> {
        match self.0.iter().find(|entry| entry.get_height() == height)? {
            MasterEntry::Full(entry) => entry.state.clone(),
            MasterEntry::Reduced(..) => None,
        }
    }
}

impl StreamObject for MasterObject {
    type Entry = FullEntry;
    type Stored = Vec<MasterEntry>;

    fn get_height(entry: &FullEntry) -> u64 {
        entry.block.block.height
    }

    fn pack_entries(entries: &[FullEntry]) -> Vec<MasterEntry> {
        // A chain that resumes from a checkpoint needs the blocks whose slices it may still read.
        let checkpoint = entries
            .last()
            .filter(|entry| Finality::decode(&entry.block.proof).is_ok());
        let state = checkpoint.and_then(|entry| entry.state.as_ref());
        let first_needed_height = state.map_or(0, |state| {
            state.retain_from_master_height().min(state.height)
        });
        let mut predictor = HashPredictor::default();
        let pack_entry = |entry: &FullEntry| {
            let summary = entry.block.block.summarize();
            let is_reducible = summary.height < first_needed_height
                && !summary.height.is_multiple_of(PROOF_INTERVAL)
                && iterate_headers(&entry.block).all(is_idle);
            let packed = match is_reducible {
                true => {
                    let mut masked = BlockSummary {
                        headers_root: Hash::ZERO,
                        ..summary.clone()
                    };
                    let mut headers: Vec<_> = iterate_headers(&entry.block).cloned().collect();
                    predictor.toggle_masks(&mut masked, &mut headers);
                    MasterEntry::Reduced(masked, headers)
                }
                false => MasterEntry::Full(entry.clone()),
            };
            predictor.record_block(&summary, iterate_headers(&entry.block));
            packed
        };
        entries.iter().map(pack_entry).collect()
    }

    fn unpack_entries(mut entries: Vec<MasterEntry>) -> Self {
        let mut predictor = HashPredictor::default();
        for entry in &mut entries {
            match entry {
                MasterEntry::Full(FullEntry { block, .. }) => {
                    predictor.record_block(&block.block.summarize(), iterate_headers(block));
                }
                MasterEntry::Reduced(summary, headers) => {
                    predictor.toggle_masks(summary, headers);
                    summary.header_count = headers.len() as u32;
                    summary.headers_root = build_header_tree(headers).root();
                    predictor.record_block(summary, headers.iter());
                }
            }
        }
        Self(entries)
    }

    fn list_heights(&self) -> Vec<u64> {
        self.0.iter().map(MasterEntry::get_height).collect()
    }

    fn compare_entry(&self, FullEntry { block, .. }: &FullEntry) -> EntryStatus {
        let stored = self
            .0
            .iter()
            .find(|entry| entry.get_height() == block.block.height);
        match stored {
            Some(entry) if entry.get_summary() == block.block.summarize() => EntryStatus::Stored,
            Some(_) => EntryStatus::Conflicting,
            None => EntryStatus::Skipped,
        }
    }
}

impl StreamWriter {
    /// Appends ascending `entries`. No object spans a gap, which would break the hash chain that
    /// proves its reduced blocks.
    pub async fn append_master_entries(&mut self, entries: &[FullEntry]) -> Result<()> {
        let is_child = |parent: &FullEntry, child: &FullEntry| {
            parent.block.block.height + 1 == child.block.block.height
        };
        for run in Vec::from_iter(entries.chunk_by(is_child)) {
            self.append_entries::<MasterObject>(run).await?;
        }
        Ok(())
    }
}

/// The parent hashes that the earlier entries of an object imply; zero where they imply none.
#[derive(Default)]
struct HashPredictor {
    master_hash: Hash,
    header_hashes: BTreeMap<ShardId, Hash>,
}

impl HashPredictor {
    fn record_block<'a>(
        &mut self,
        summary: &BlockSummary,
        headers: impl Iterator<Item = &'a Header>,
    ) {
        self.master_hash = summary.hash();
        self.header_hashes
            .extend(headers.map(|header| (header.shard, header.hash())));
    }

    /// XORs each predictable hash with its prediction, which usually leaves zeros to compress.
    fn toggle_masks(&self, summary: &mut BlockSummary, headers: &mut [Header]) {
        toggle_mask(&mut summary.parent_hash, &self.master_hash);
        for header in headers {
            let position_hash = derive_idle_position(header).hash();
            toggle_mask(&mut header.position_hash, &position_hash);
            let parent_hash = self.header_hashes.get(&header.shard);
            toggle_mask(&mut header.parent_hash, parent_hash.unwrap_or(&Hash::ZERO));
        }
    }
}

fn toggle_mask(hash: &mut Hash, mask: &Hash) {
    hash.0
        .iter_mut()
        .zip(mask.0)
        .for_each(|(byte, mask)| *byte ^= mask);
}

fn iterate_headers(full: &FinalMasterBlock) -> impl Iterator<Item = &Header> {
    full.block.headers.iter().map(|certified| &certified.header)
}

fn build_header_tree(headers: &[Header]) -> merkle::Tree {
    merkle::Tree::new(headers.iter().map(Header::hash).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reduced_entry_proves_its_headers_whatever_count_it_stores() {
        let summary = BlockSummary {
            epoch: 1,
            height: 1,
            parent_hash: Hash::ZERO,
            time_ms: 0,
            header_count: 9,
            headers_root: Hash::ZERO,
            evidence_hash: Hash::ZERO,
            state_hash: Hash::ZERO,
        };
        let stored = MasterEntry::Reduced(summary, vec![Header::default(); 2]);
        let object = MasterObject::unpack_entries(vec![stored]);
        let [MasterEntry::Reduced(summary, headers)] = &object.0[..] else {
            panic!("expected one reduced entry");
        };
        let proof = HeaderProof {
            summary: summary.clone(),
            index: 0,
            siblings: build_header_tree(headers).prove_leaf(0),
        };
        assert!(proof.verify(&headers[0]));
    }
}
