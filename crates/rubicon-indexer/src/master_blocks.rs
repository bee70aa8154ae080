//! Lists the stored blocks by master block, for comparing an index with a recovered chain.

use rubicon_master::ProvenBlock;
use rubicon_types::{Header, SourceBlock};

use crate::{
    error::Result,
    keys::{BlockPart, encode_block_prefix},
    reader::{Order, Reader},
    rows::{BlockEntry, BlockRow, PAGE_LENGTH, StoredPayment},
};

/// What an index holds of a final master block.
pub struct IndexedMasterBlock {
    /// Its summary and finality proof.
    pub proven: ProvenBlock,
    /// The headers of its stored shard blocks, in ascending (shard, height) order.
    pub headers: Vec<Header>,
}

impl Reader<'_> {
    /// The highest master block below `end_height` that is the tip or lists a stored block.
    pub fn find_master_block(&mut self, end_height: u64) -> Result<Option<IndexedMasterBlock>> {
        let mut blocks = self.list_last_blocks(end_height)?;
        let tip = (self.tip.master_block.as_deref()).filter(|tip| tip.0.height < end_height);
        let mut proven =
            tip.map(|(summary, proof)| ProvenBlock::new(summary.clone(), proof.clone()));
        let heights = blocks.iter().map(|block| block.master_height);
        let height = heights.chain(tip.map(|tip| tip.0.height)).max();
        blocks.retain(|block| Some(block.master_height) == height);
        blocks.sort_unstable();
        let mut headers = Vec::new();
        for block in blocks {
            let row: BlockRow = self.read_part(block, BlockPart::Header)?;
            headers.push(row.head.header);
            if proven.is_none() {
                let proof = self.read_finality(block.master_height)?;
                proven = Some(ProvenBlock::new(row.inclusion.summary, proof));
            }
        }
        Ok(proven.map(|proven| IndexedMasterBlock { proven, headers }))
    }

    /// For each shard, its stored blocks of the highest master height below `end_height`.
    fn list_last_blocks(&self, end_height: u64) -> Result<Vec<SourceBlock>> {
        let mut blocks = Vec::new();
        for (&shard, tip) in &self.tip.shards {
            let end = self.search_blocks(shard, |block| block.master_height >= end_height)?;
            let (prefix, locations) = (encode_block_prefix(shard), tip.get_locations().start..end);
            let mut last_height = None;
            for row in self.list_rows(&prefix, locations, Order::NewestFirst) {
                let (location, BlockEntry { master_height, .. }) = row?;
                if *last_height.get_or_insert(master_height) != master_height {
                    break;
                }
                blocks.push(SourceBlock {
                    master_height,
                    shard,
                    height: location.height(),
                });
            }
        }
        Ok(blocks)
    }

    /// The payments of the stored block with `header`, in input order.
    pub fn read_block_payments(&mut self, header: &Header) -> Result<Vec<StoredPayment<'static>>> {
        let (block, mut payments) = (self.get_block(header.shard, header.height)?.id, Vec::new());
        for input_index in (0..header.external_count).step_by(PAGE_LENGTH as usize) {
            payments.extend_from_slice(&self.read_payment_page(block, input_index)?);
        }
        Ok(payments)
    }
}
