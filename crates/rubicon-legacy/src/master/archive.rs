//! The content of the archive's objects of master blocks.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{Hash, decode, encode};

use super::{BlockSummary, FinalBlock, State, block::compute_headers_root};
use crate::{Header, Result};

/// An archived master block. It is not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ArchiveEntry {
    /// The block, and in a checkpoint the state after it.
    Full(Box<FinalBlock>, Option<Box<State>>),
    /// A block with only idle headers, without its certificates. A later block of the object proves it.
    Reduced(BlockSummary, Vec<Header>),
}

impl ArchiveEntry {
    /// The preimage of the block's hash.
    pub fn summarize(&self) -> BlockSummary {
        match self {
            Self::Full(full, _) => full.block.summarize(),
            Self::Reduced(summary, _) => summary.clone(),
        }
    }

    /// The shard headers that the block made final.
    pub fn list_headers(&self) -> Vec<&Header> {
        match self {
            Self::Full(full, _) => {
                Vec::from_iter(full.block.headers.iter().map(|entry| &entry.header))
            }
            Self::Reduced(_, headers) => Vec::from_iter(headers),
        }
    }
}

/// The content of an object with the consecutive `blocks`, none of them reduced.
pub fn encode_archive_object(blocks: &[FinalBlock]) -> Vec<u8> {
    let entries = (blocks.iter()).map(|block| ArchiveEntry::Full(Box::new(block.clone()), None));
    encode(&Vec::from_iter(entries))
}

/// Decodes an object's decompressed `content`, and restores the hashes that a reduced entry XORs
/// with those of the entries before it.
pub fn decode_archive_object(content: &[u8]) -> Result<Vec<ArchiveEntry>> {
    let toggle_mask = |hash: &mut Hash, mask: Hash| {
        hash.0 = std::array::from_fn(|index| hash.0[index] ^ mask.0[index]);
    };
    let mut entries: Vec<ArchiveEntry> = decode(content)?;
    let (mut master_hash, mut header_hashes) = (Hash::ZERO, BTreeMap::new());
    for entry in &mut entries {
        if let ArchiveEntry::Reduced(summary, headers) = entry {
            toggle_mask(&mut summary.parent_hash, master_hash);
            for header in headers.iter_mut() {
                let position_hash = header.derive_idle_position().hash();
                toggle_mask(&mut header.position_hash, position_hash);
                let parent_hash = header_hashes.get(&header.shard).copied();
                toggle_mask(&mut header.parent_hash, parent_hash.unwrap_or(Hash::ZERO));
            }
            summary.header_count = headers.len() as u32;
            summary.headers_root = compute_headers_root(headers.iter());
        }
        master_hash = entry.summarize().hash();
        let headers = entry.list_headers().into_iter();
        header_hashes.extend(headers.map(|header| (header.shard, header.hash())));
    }
    Ok(entries)
}
