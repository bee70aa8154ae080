//! The retention window, which is measured in chain time.

use crate::{
    ArchiveReader,
    error::Result,
    gaps::Gap,
    keys::encode_block_prefix,
    reader::{Order, Reader},
    rows::BlockEntry,
    tip::Tip,
};

/// The first master height after `tip` that is within its retention window of the archive's end.
pub(crate) async fn find_start_height(
    reader: &ArchiveReader,
    tip: &Tip,
) -> rubicon_archive::Result<u64> {
    let next_height = tip.get_master_height() + 1;
    if tip.retention_ms == u64::MAX {
        return Ok(next_height);
    }
    let read_time_ms = async |height| -> rubicon_archive::Result<Option<u64>> {
        let block = reader.read_master_block(height).await?;
        Ok(block.map(|block| block.summary.time_ms))
    };
    let mut heights = next_height..reader.read_progress().await?.into_iter().max().unwrap_or(0);
    let first_time_ms = read_time_ms(heights.end)
        .await?
        .unwrap_or(0)
        .saturating_sub(tip.retention_ms);
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        match read_time_ms(middle).await? {
            Some(time_ms) if time_ms < first_time_ms => heights.start = middle + 1,
            _ => heights.end = middle,
        }
    }
    Ok(heights.start)
}

impl Reader<'_> {
    /// Removes the blocks that have left the retention window from the tip. Their rows are
    /// deleted with their partition.
    pub fn expire_blocks(&mut self) -> Result<()> {
        let Some(first_time_ms) = self.tip.get_time_ms().checked_sub(self.tip.retention_ms) else {
            return Ok(());
        };
        let (mut first_master_height, mut last_expired) =
            (self.tip.get_master_height() + 1, Vec::new());
        for (&shard, tip) in &self.tip.shards {
            let locations = tip.get_locations();
            let first = self.search_blocks(shard, |block| block.chain_time_ms >= first_time_ms)?;
            if first < locations.end {
                first_master_height = first_master_height
                    .min(self.get_block(shard, first.height())?.id.master_height);
            }
            let mut expired = self.list_rows::<BlockEntry>(
                &encode_block_prefix(shard),
                locations.start..first,
                Order::NewestFirst,
            );
            last_expired.push(expired.next().transpose()?);
        }
        self.database.update_tip(|tip| {
            tip.first_master_height = first_master_height;
            for (shard, expired) in tip.shards.values_mut().zip(last_expired) {
                if let Some((location, block)) = expired {
                    shard.expired_height = location.height();
                    shard.incomplete_height = shard.incomplete_height.max(location.height());
                    Gap::new(1..=block.master_height, 0..=block.chain_time_ms)
                        .merge_into(&mut shard.gaps);
                }
            }
        });
        Ok(())
    }
}
