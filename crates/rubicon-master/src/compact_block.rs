//! A master block without the headers that its recipient has built itself.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Bitmap, CertifiedHeader, MasterBlock, SignerSet, StoredBlocks};

/// The form in which a large proposal is sent directly to one validator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    partial_block: MasterBlock,
    /// Each omitted header's index into the bundle's common blocks, its signers and its
    /// `certified_at_ms`. Strictly ascending.
    omitted: Vec<(u16, SignerSet, u64)>,
}

impl CompactBlock {
    /// Omits the headers at `known_indexes`.
    pub fn new(block: &MasterBlock, known_indexes: &Bitmap) -> Self {
        let mut partial_block = block.clone();
        let (headers, mut omitted) = (std::mem::take(&mut partial_block.headers), Vec::new());
        for (index, entry) in headers.into_iter().enumerate() {
            match (block.tick_votes.common_blocks).binary_search(&entry.compute_key()) {
                Ok(common_index) if known_indexes.contains(index) => {
                    omitted.push((common_index as u16, entry.signers, entry.certified_at_ms));
                }
                _ => partial_block.headers.push(entry),
            }
        }
        omitted.sort_by_key(|&(index, ..)| index);
        Self {
            partial_block,
            omitted,
        }
    }

    /// Fills in the headers from `stored`. The caller must check the result's hash.
    pub fn restore_block(self, stored: &StoredBlocks) -> Option<MasterBlock> {
        let mut block = self.partial_block;
        // Both orders together keep a header from being copied more than once.
        if !self.omitted.is_sorted_by(|left, right| left.0 < right.0)
            || !(block.tick_votes.common_blocks).is_sorted_by(|left, right| left < right)
        {
            return None;
        }
        for (index, signers, certified_at_ms) in self.omitted {
            let key = block.tick_votes.common_blocks.get(usize::from(index))?;
            block.headers.push(CertifiedHeader {
                header: stored.find_header(key)?.clone(),
                signers,
                certified_at_ms,
            });
        }
        (block.headers).sort_by_key(|entry| (entry.header.shard, entry.header.height));
        Some(block)
    }
}
