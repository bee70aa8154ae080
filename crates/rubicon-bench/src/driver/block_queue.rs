//! Reads a shard's export ahead of its audit, so that a slow audit does not fall behind the pruning.

use std::sync::Arc;

use anyhow::{Context, Result};
use rubicon_client::Client;
use rubicon_client::proto::{ExportBlocksRequest, ExportedBlock};
use rubicon_types::ShardId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;

/// The traces of one shard that may wait for the audit. The export pauses beyond this.
const MAX_QUEUED_BYTES: usize = 2 << 30;
/// A failed export is resumed only if its shard is fewer blocks ahead of it.
const MAX_STALLED_BLOCKS: u64 = 200;

type Item = Result<(ExportedBlock, OwnedSemaphorePermit)>;

/// A shard's blocks from height 1. Dropping it ends the export.
pub(super) struct BlockQueue {
    blocks: mpsc::UnboundedReceiver<Item>,
    _reader: JoinSet<()>,
}

impl BlockQueue {
    pub fn start(client: Client, shard: ShardId) -> Self {
        let (sender, blocks) = mpsc::unbounded_channel();
        let mut reader = JoinSet::new();
        reader.spawn(async move {
            if let Err(error) = read_blocks(&client, shard, &sender).await {
                let _ = sender.send(Err(error));
            }
        });
        Self {
            blocks,
            _reader: reader,
        }
    }

    pub async fn receive_block(&mut self) -> Result<ExportedBlock> {
        let item = self.blocks.recv().await.context("the export has ended")?;
        item.map(|(block, _)| block)
    }
}

/// Outlasts a fault that stops the shard, but fails if the shard advances and its export does not.
async fn read_blocks(
    client: &Client,
    shard: ShardId,
    sender: &mpsc::UnboundedSender<Item>,
) -> Result<()> {
    // The audit recomputes every commitment, so the SDK need not.
    let open_export = |from_height| {
        client.export_unverified_blocks(ExportBlocksRequest {
            shard: shard.0.into(),
            from_height,
            follow: true,
            ..Default::default()
        })
    };
    let is_shard_stopped = |height: u64| {
        (client.watch_routing().borrow().as_ref()).is_none_or(|summary| {
            summary.shards[shard.index()].height < height + MAX_STALLED_BLOCKS
        })
    };
    let capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
    let (mut export, mut height) = (open_export(1), 1);
    loop {
        let block = match export.recv().await {
            Err(error) if error.is_retryable() && is_shard_stopped(height) => {
                export = open_export(height);
                continue;
            }
            outcome => outcome
                .with_context(|| {
                    format!("cannot export shard {shard}, which the audit needs from height 1")
                })?
                .with_context(|| format!("the export stream of shard {shard} ended"))?,
        };
        let byte_count = (size_of::<Item>() + block.trace.len()).min(MAX_QUEUED_BYTES);
        let permit = (capacity.clone().acquire_many_owned(byte_count as u32)).await?;
        if sender.send(Ok((block, permit))).is_err() {
            return Ok(());
        }
        height += 1;
    }
}
