//! Lets a follower that is several partitions behind the archive skip them, so that they are built in parallel.
//!
//! A skipped partition is in the same state as a damaged one. Its end is predicted from the archive, on the
//! assumption that it has no gap. If it has one, its build fails, and the follower indexes it in order.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use rubicon_archive::ArchivedMasterBlock;
use rubicon_types::Header;
use tokio::time::timeout;

use crate::{ArchiveReader, source::LoadedBlock, tip::Tip};

/// The master blocks before a boundary that are searched for each shard's last block.
const MAX_SEARCHED_MASTER_BLOCKS: u64 = 64;
const MAX_CONCURRENT_READS: usize = 8;
/// Bounds the delay that a silent archive adds at the start of each partition.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for one boundary, which takes about 20 reads and one per shard.
const PREDICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The tips at the ends of the archived partitions after `tip`, ascending. Each covers `duration_ms`.
/// The list ends before the first one that the archive cannot determine now.
pub(crate) async fn predict_boundaries(
    reader: &ArchiveReader,
    tip: &Tip,
    duration_ms: u64,
) -> Vec<Arc<Tip>> {
    let progress = timeout(ARCHIVE_TIMEOUT, reader.read_progress()).await;
    let archived_height = progress.into_iter().flatten().flatten().min().unwrap_or(0);
    let mut boundaries: Vec<Arc<Tip>> = Vec::new();
    loop {
        let start = boundaries.last().map_or(tip, |boundary| boundary);
        let prediction = predict_boundary(reader, start, duration_ms, archived_height);
        match timeout(PREDICTION_TIMEOUT, prediction).await {
            Ok(Some(boundary)) => boundaries.push(Arc::new(boundary)),
            Ok(None) | Err(_) => return boundaries,
        }
    }
}

async fn read_master_block(
    reader: &ArchiveReader,
    height: u64,
) -> Option<Arc<ArchivedMasterBlock>> {
    let block = reader.read_master_block(height).await.ok().flatten();
    block.filter(|block| !reader.verifier().is_dropped(&block.summary))
}

async fn predict_boundary(
    reader: &ArchiveReader,
    start: &Tip,
    duration_ms: u64,
    archived_height: u64,
) -> Option<Tip> {
    let read_time_ms =
        async |height| Some(read_master_block(reader, height).await?.summary.time_ms);
    let first_height = start.get_master_height() + 1;
    if first_height >= archived_height {
        return None;
    }
    let end_time_ms = read_time_ms(first_height)
        .await?
        .saturating_add(duration_ms);
    if read_time_ms(archived_height).await? < end_time_ms {
        return None;
    }
    let (mut last_height, mut end_height) = (first_height, archived_height);
    while last_height + 1 < end_height {
        let middle = last_height.midpoint(end_height);
        match read_time_ms(middle).await? < end_time_ms {
            true => last_height = middle,
            false => end_height = middle,
        }
    }
    let last = read_master_block(reader, last_height).await?;
    let mut boundary = Tip {
        master_block: Some(Arc::new((last.summary.clone(), last.proof.clone()))),
        ..start.clone()
    };
    let (mut remaining, mut headers) = (Vec::from_iter(start.shards.keys()), Vec::new());
    for height in (first_height..=last_height).rev() {
        if remaining.is_empty() {
            break;
        } else if last_height - height >= MAX_SEARCHED_MASTER_BLOCKS {
            return None;
        }
        for header in read_master_block(reader, height)
            .await?
            .headers
            .iter()
            .rev()
        {
            if let Some(index) = remaining.iter().position(|shard| **shard == header.shard) {
                remaining.swap_remove(index);
                headers.push(header.clone());
            }
        }
    }
    let read_head = |header: Header| async move {
        Some(LoadedBlock::read(reader, &header).await.ok()??.to_head())
    };
    let mut heads = stream::iter(headers)
        .map(read_head)
        .buffer_unordered(MAX_CONCURRENT_READS);
    while let Some(head) = heads.next().await {
        let head = head?;
        let tip = boundary.shards.get_mut(&head.header.shard)?;
        (tip.height, tip.chain_time_ms) = (head.header.height, head.header.chain_time_ms);
        // A search for a settlement proof joins the runs on both sides.
        (tip.head, tip.stored_run) = (Some(head), 0..0);
    }
    Some(boundary)
}
