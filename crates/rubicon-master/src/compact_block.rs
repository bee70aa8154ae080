//! A master block without the headers that its recipient has built itself.

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{ShardId, ShardSet};

use crate::{Certificate, CertifiedHeader, MasterBlock, StoredBlocks};

/// The form in which a large proposal is sent directly to one validator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    partial_block: MasterBlock,
    /// The shard, certificate and `certified_at_ms` of each omitted header.
    omitted: Vec<(ShardId, Certificate, u64)>,
}

impl CompactBlock {
    /// Omits the headers of `known_shards` that tick votes certify.
    pub fn new(block: &MasterBlock, known_shards: ShardSet) -> Self {
        let mut partial_block = block.clone();
        let is_known = |entry: &mut CertifiedHeader| {
            !entry.certificate.is_standalone() && known_shards.contains(entry.header.shard)
        };
        let omitted = (partial_block.headers.extract_if(.., is_known))
            .map(|entry| (entry.header.shard, entry.certificate, entry.certified_at_ms))
            .collect();
        Self {
            partial_block,
            omitted,
        }
    }

    /// Fills in the headers from `stored`. The caller must check the result's hash.
    pub fn restore_block(self, stored: &StoredBlocks) -> Option<MasterBlock> {
        if !self.omitted.is_sorted_by(|left, right| left.0 < right.0) {
            return None;
        }
        let mut block = self.partial_block;
        for (shard, certificate, certified_at_ms) in self.omitted {
            block.headers.push(CertifiedHeader {
                header: stored.get_header(shard)?.clone(),
                certificate,
                certified_at_ms,
            });
        }
        (block.headers).sort_by_key(|entry| (entry.header.shard, entry.header.height));
        Some(block)
    }
}
