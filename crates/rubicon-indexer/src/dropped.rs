//! Saves the payments that a recovery has dropped, since the index may be their last record.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use rubicon_api::AtomicFile;
use rubicon_types::SourceBlock;
use serde_json::json;

use crate::{
    error::Result,
    keys::{BlockPart, encode_block_prefix},
    reader::{Order, Reader},
    rows::{BlockEntry, BlockRow, PAGE_LENGTH, StoredPayment},
};

const EXTENSION: &str = "jsonl";

fn get_directory(data_directory: &Path) -> PathBuf {
    data_directory.join("dropped")
}

/// The number of files of dropped payments that an operator has not yet moved away.
pub(crate) fn count_dropped_files(data_directory: &Path) -> usize {
    let entries = fs::read_dir(get_directory(data_directory)).into_iter();
    (entries.flatten().flatten())
        .filter(|entry| {
            entry
                .path()
                .extension()
                .is_some_and(|name| name == EXTENSION)
        })
        .count()
}

impl Reader<'_> {
    /// Durably writes the payments of the indexed blocks that the start of `epoch` has dropped to
    /// `dropped/epoch-EPOCH.jsonl`, unless there are none.
    pub fn save_dropped_payments(&mut self, data_directory: &Path, epoch: u32) -> Result<()> {
        let path = get_directory(data_directory).join(format!("epoch-{epoch}.{EXTENSION}"));
        let (mut writer, mut payment_count) = (AtomicFile::create(&path)?, 0);
        for (block, row) in self.list_dropped_blocks(epoch)? {
            let header = row.head.header;
            for input_index in (0..header.external_count).step_by(PAGE_LENGTH as usize) {
                let page = self.read_payment_page(block, input_index)?;
                for payment in page.iter().filter(|row| row.outcome.consumes_sequence()) {
                    let line = self.describe_payment(block, header.chain_time_ms, payment)?;
                    writeln!(writer, "{line}")?;
                    payment_count += 1u64;
                }
            }
        }
        if payment_count == 0 {
            return Ok(());
        }
        writer.commit()?;
        tracing::error!(payment_count, path = %path.display(), "a recovery has undone final payments");
        Ok(())
    }

    /// In execution order.
    fn list_dropped_blocks(&mut self, epoch: u32) -> Result<Vec<(SourceBlock, BlockRow)>> {
        let verifier = &self.database.verifier;
        let kept_height = (verifier.list_epoch_starts().into_iter())
            .map(|approved| approved.start)
            .filter(|start| start.config.epoch >= epoch)
            .fold(self.tip.get_master_height(), |height, start| {
                (height.min(start.parent_height))
                    .saturating_sub(start.dropped_blocks.len() as u64 + 1)
            });
        let mut blocks = Vec::new();
        for (&shard, tip) in &self.tip.shards {
            let start = self.search_blocks(shard, |block| block.master_height > kept_height)?;
            let (prefix, locations) = (encode_block_prefix(shard), start..tip.get_locations().end);
            for entry in self.list_rows::<BlockEntry>(&prefix, locations, Order::OldestFirst) {
                let block = self.get_block(shard, entry?.0.height())?.id;
                let row: BlockRow = self.read_part(block, BlockPart::Header)?;
                if verifier.is_dropped(&row.inclusion.summary) {
                    blocks.push((block, row));
                }
            }
        }
        blocks.sort_by_key(|(block, _)| block.master_height);
        Ok(blocks)
    }

    fn describe_payment(
        &self,
        block: SourceBlock,
        chain_time_ms: u64,
        row: &StoredPayment<'_>,
    ) -> Result<serde_json::Value> {
        let payment = self.decode_payment(row)?;
        let transfers = (payment.recipients()).map(
            |recipient| json!({"to": recipient.address, "amount": recipient.amount.to_string()}),
        );
        Ok(json!({
            "block": {"master_height": block.master_height, "shard": block.shard, "height": block.height},
            "chain_time_ms": chain_time_ms,
            "id": payment.id(),
            "from": payment.sender(),
            "transfers": Vec::from_iter(transfers),
            "reference": String::from_utf8_lossy(payment.reference()),
            "outcome": row.outcome,
            "signed_payment": hex::encode(&row.bytes),
        }))
    }
}
