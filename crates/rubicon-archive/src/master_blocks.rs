//! The objects of the master stream.
//!
//! A master block that lists only idle shard blocks is *reduced*: it loses its certificates and its
//! own finality proof, and every hash that follows from the entries before it. Its hash is
//! unchanged, and a later block of the object proves it.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_master::{
    BlockSummary, FinalMasterBlock, Finality, FinalityProof, FinalityVerifier, HeaderProof,
    MasterState, Outages,
};
use rubicon_types::{Hash, Header, Revisions, ShardId, decode, merkle};

use crate::{
    Result,
    legacy::{OldEntries, OldMasterBlock},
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
    /// The block with its certificates. `None` only if it is old, or every header is idle.
    pub full: Option<Arc<FinalMasterBlock>>,
    /// Replaces `full` in protocol versions 1 to 4. No peer sends it.
    #[borsh(skip)]
    pub old: Option<Arc<OldMasterBlock>>,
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

    /// The time of the certificate of the header at `index`, and its number of signers, unless the block is reduced.
    pub fn get_certification(&self, index: usize) -> Option<(u64, u32)> {
        if let Some(old) = &self.old {
            return old.certifications.get(index).copied();
        }
        let entry = self.full.as_ref()?.block.headers.get(index)?;
        Some((entry.certified_at_ms, entry.signers.iter().count() as u32))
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
            old: None,
        }
    }
}

/// A block in full. With the state after it, it is a *checkpoint*.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct FullEntry {
    pub block: Arc<FinalMasterBlock>,
    pub state: Option<Arc<MasterState>>,
}

/// What readers of the history need of a master state, in any protocol version.
#[derive(Clone, Debug)]
pub struct StateSummary {
    /// The epoch of the state's configuration.
    pub epoch: u32,
    /// [`MasterState::height`].
    pub height: u64,
    /// [`MasterState::retain_from_master_height`].
    pub retain_from_master_height: u64,
    /// [`MasterState::outages`].
    pub outages: Outages,
    /// [`MasterState::revisions`].
    pub revisions: Revisions,
}

impl From<&MasterState> for StateSummary {
    fn from(state: &MasterState) -> Self {
        Self {
            epoch: state.config.epoch,
            height: state.height,
            retain_from_master_height: state.retain_from_master_height(),
            outages: state.outages.clone(),
            revisions: state.revisions.clone(),
        }
    }
}

/// The tags 0 and 1 are those of protocol versions 1 to 4.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum MasterEntry {
    Full(FullEntry) = 2,
    Reduced(BlockSummary, Vec<Header>) = 3,
}

/// The value of an object. All of its entries have one format.
pub(crate) enum StoredEntries {
    Current(Vec<MasterEntry>),
    Old(OldEntries),
}

impl BorshSerialize for StoredEntries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Current(entries) => entries.serialize(writer),
            Self::Old(old) => writer.write_all(&old.content),
        }
    }
}

impl BorshDeserialize for StoredEntries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut content = Vec::new();
        reader.read_to_end(&mut content)?;
        let stored = match OldEntries::matches_content(&content) {
            true => OldEntries::decode(content).map(Self::Old),
            false => decode(&content).map(Self::Current),
        };
        stored.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

/// A stored block with its hashes restored. It is not verified.
pub(crate) struct Entry {
    pub summary: BlockSummary,
    pub headers: Vec<Header>,
    pub content: EntryContent,
}

pub(crate) enum EntryContent {
    Reduced,
    Full(FullEntry),
    Old {
        block: Arc<OldMasterBlock>,
        proof: FinalityProof,
        state: Option<Arc<StateSummary>>,
    },
}

impl Entry {
    fn get_proof(&self) -> Option<&FinalityProof> {
        match &self.content {
            EntryContent::Reduced => None,
            EntryContent::Full(entry) => Some(&entry.block.proof),
            EntryContent::Old { proof, .. } => Some(proof),
        }
    }
}

/// The entries of one object.
pub(crate) struct MasterObject(Vec<Entry>);

impl MasterObject {
    fn find_entry(&self, height: u64) -> Option<&Entry> {
        self.0.iter().find(|entry| entry.summary.height == height)
    }

    /// The block at `height`, if the object holds it and a proof for it.
    pub fn get_block(&self, height: u64) -> Option<ArchivedMasterBlock> {
        let mut entries = (self.0.iter()).skip_while(|entry| entry.summary.height != height);
        let entry = entries.next()?;
        let proof = entry.get_proof().cloned().or_else(|| {
            let mut descendants = Vec::new();
            let mut finality = entries.find_map(|descendant| {
                descendants.push(descendant.summary.clone());
                Finality::decode(descendant.get_proof()?).ok()
            })?;
            finality.descendants.splice(..0, descendants);
            Some(finality.encode())
        })?;
        let (full, old) = match &entry.content {
            EntryContent::Reduced => (None, None),
            EntryContent::Full(full) => (Some(full.block.clone()), None),
            EntryContent::Old { block, .. } => (None, Some(block.clone())),
        };
        Some(ArchivedMasterBlock {
            summary: entry.summary.clone(),
            headers: entry.headers.clone(),
            proof,
            full,
            old,
        })
    }

    /// The state after the block at `height`, if that is a checkpoint of the current protocol version.
    pub fn get_state(&self, height: u64) -> Option<Arc<MasterState>> {
        match &self.find_entry(height)?.content {
            EntryContent::Full(entry) => entry.state.clone(),
            EntryContent::Reduced | EntryContent::Old { .. } => None,
        }
    }

    /// The state after the object's last block, if that is a checkpoint of any protocol version.
    pub fn summarize_last_state(&self) -> Option<Arc<StateSummary>> {
        match &self.0.last()?.content {
            EntryContent::Reduced => None,
            EntryContent::Full(entry) => Some(Arc::new(entry.state.as_deref()?.into())),
            EntryContent::Old { state, .. } => state.clone(),
        }
    }

    /// Compares the block with `hash` with what the object holds at `height`.
    pub fn compare_hash(&self, height: u64, hash: Hash) -> EntryStatus {
        match self.find_entry(height) {
            Some(entry) if entry.summary.hash() == hash => EntryStatus::Stored,
            Some(_) => EntryStatus::Conflicting,
            None => EntryStatus::Skipped,
        }
    }
}

impl StreamObject for MasterObject {
    type Entry = FullEntry;
    type Stored = StoredEntries;

    fn get_height(entry: &FullEntry) -> u64 {
        entry.block.block.height
    }

    fn pack_entries(entries: &[FullEntry]) -> StoredEntries {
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
        StoredEntries::Current(entries.iter().map(pack_entry).collect())
    }

    fn unpack_entries(stored: StoredEntries) -> Self {
        let mut predictor = HashPredictor::default();
        let unpack_entry = |stored| {
            let entry = match stored {
                MasterEntry::Full(full) => Entry {
                    summary: full.block.block.summarize(),
                    headers: iterate_headers(&full.block).cloned().collect(),
                    content: EntryContent::Full(full),
                },
                MasterEntry::Reduced(mut summary, mut headers) => {
                    predictor.toggle_masks(&mut summary, &mut headers);
                    summary.header_count = headers.len() as u32;
                    summary.headers_root = build_header_tree(&headers).root();
                    Entry {
                        summary,
                        headers,
                        content: EntryContent::Reduced,
                    }
                }
            };
            predictor.record_block(&entry.summary, entry.headers.iter());
            entry
        };
        Self(match stored {
            StoredEntries::Current(entries) => entries.into_iter().map(unpack_entry).collect(),
            StoredEntries::Old(old) => old.entries,
        })
    }

    fn list_heights(&self) -> Vec<u64> {
        self.0.iter().map(|entry| entry.summary.height).collect()
    }

    fn compare_entry(&self, FullEntry { block, .. }: &FullEntry) -> EntryStatus {
        self.compare_hash(block.block.height, block.block.hash())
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
        let object = MasterObject::unpack_entries(StoredEntries::Current(vec![stored]));
        let [
            Entry {
                summary, headers, ..
            },
        ] = &object.0[..]
        else {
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
