//! Keeps an intact copy of each outgoing slice that its destination may still read.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use rubicon_engine::Application;
use rubicon_runtime::Priority;
use rubicon_shard::MissingSlice;
use rubicon_store::StoreError;
use rubicon_types::{Header, QueueDiff, ShardId, TICK_MS};
use tokio::sync::OnceCell;

use crate::{
    blocks::{BlockStore, HISTORY_TIMEOUT},
    keeper::{Collection, PassKind, keep_collection},
    peers::RETRY_DELAY,
    protocol::ProvenSlice,
    slices::{fetch_archived_slice, fetch_slice},
    snapshot::{Snapshots, write_snapshot},
};

/// While the process catches up, a repair waits this long. Running destinations consume their slices meanwhile.
const MAX_REPAIR_DELAY: Duration = Duration::from_millis(4 * TICK_MS);
/// If this many peers lack a block, it is probably pruned, and they store its slices instead.
const MAX_BLOCK_ATTEMPTS: usize = 3;
/// A periodic scrub skips this many newest master blocks, so it reads nothing while all shards keep up.
const MIN_SCRUB_AGE_BLOCKS: u64 = 16;

/// What a pass over the needed slices does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SliceWork {
    /// Copies them out of the segments that are being pruned. It asks no peer.
    Copy,
    /// Also fetches those that the log's index lacks.
    Fetch,
    /// Also reads the stored ones to find damage.
    Scrub,
}

/// Stores a downloaded state, keeps the outgoing slices, and publishes the result as
/// [`ShardStatus::has_outgoing_slices`](crate::ShardStatus::has_outgoing_slices).
pub(crate) async fn repair_outbox(
    snapshots: &Snapshots<impl Application>,
) -> Result<(), StoreError> {
    keep_collection(&snapshots.chain.blocks.process, Outbox(snapshots)).await
}

struct Outbox<'a, A: Application>(&'a Snapshots<A>);

impl<A: Application> Outbox<'_, A> {
    fn take_download(&self) -> bool {
        self.0.outbox_repair.notified().now_or_never().is_some()
    }
}

impl<A: Application> Collection for Outbox<'_, A> {
    async fn wait_until_current(&self) -> Result<(), StoreError> {
        let (shard, process) = (&self.0.chain.blocks, &self.0.chain.blocks.process);
        shard.wait_for_status(|status| status.is_synced).await;
        let mut catch_up = process.backlog.watch_catch_up();
        let wait = async { drop(catch_up.wait_for(|is_catching_up| !is_catching_up).await) };
        process.runtime.timeout(MAX_REPAIR_DELAY, wait).await;
        if self.take_download() {
            while write_snapshot(self.0).await?.is_none() {
                shard.height_advanced.notified().await;
            }
        }
        Ok(())
    }

    fn is_complete(&self) -> bool {
        self.0.chain.blocks.status.borrow().has_outgoing_slices
    }

    async fn restore_objects(&self, kind: PassKind) -> Option<MissingSlice> {
        let (kind, min_age_blocks) = match kind {
            PassKind::Fetch => (SliceWork::Fetch, 0),
            PassKind::Scrub => (SliceWork::Scrub, 0),
            PassKind::PeriodicScrub => (SliceWork::Scrub, MIN_SCRUB_AGE_BLOCKS),
        };
        keep_outgoing_slices(&self.0.chain.blocks, kind, min_age_blocks).await
    }

    fn mark_complete(&self, _: u64) {
        // A download notifies under the same lock, so this cannot overwrite its status.
        self.0.chain.blocks.status.send_if_modified(|status| {
            let has_download = self.take_download();
            if has_download {
                self.0.outbox_repair.notify_one();
            }
            std::mem::replace(&mut status.has_outgoing_slices, !has_download) == has_download
        });
    }
}

/// Copies the needed slices out of the segments that are being pruned. It leaves the missing ones to [`repair_outbox`].
pub(crate) async fn copy_outgoing_slices(shard: &Arc<BlockStore<impl Application>>) {
    keep_outgoing_slices(shard, SliceWork::Copy, 0).await;
}

/// Gives each needed slice a record of its own, unless its block stays in the log. It skips the
/// newest `min_age_blocks` master blocks, and returns the oldest slice that is still missing.
async fn keep_outgoing_slices(
    shard: &Arc<BlockStore<impl Application>>,
    kind: SliceWork,
    min_age_blocks: u64,
) -> Option<MissingSlice> {
    let (master, runtime) = (&shard.process.master, &shard.process.runtime);
    let get_retained_height = || master.get_state().retain_from_master_height();
    // The log of a replica that is behind can hold blocks above its own final one.
    let last_master_height = (shard.read_master_entry(|entry| entry.finalized_at))
        .min(master.get_state().height.saturating_sub(min_age_blocks));
    let (mut master_height, mut missing_slice) = (0, None);
    // The height after the last listed header, and whether a master block has been missing since.
    let (mut next_height, mut has_gap) = (0, false);
    let mut timeout = Some(HISTORY_TIMEOUT);
    loop {
        master_height = get_retained_height().max(master_height + 1);
        if master_height > last_master_height {
            break;
        }
        let is_needed = || master_height >= get_retained_height();
        let mut master_block = master.read_block(master_height).await;
        if let (None, Some(duration)) = (&master_block, timeout) {
            // `master_blocks` is fetching it.
            let wait = async {
                while !master.is_stored(master_height) && is_needed() {
                    runtime.sleep(RETRY_DELAY).await;
                }
            };
            timeout = runtime.timeout(duration, wait).await.and(timeout);
            master_block = master.read_block(master_height).await;
        }
        let Some(master_block) = master_block else {
            if is_needed() {
                has_gap = true;
                mark_incomplete(shard);
                missing_slice.get_or_insert(MissingSlice {
                    source_block: None,
                    master_height,
                });
            }
            continue;
        };
        for certified in master_block.block.get_shard_headers(shard.id) {
            let header = &certified.header;
            // Any slice of the blocks that the missing master blocks list may be needed.
            if std::mem::take(&mut has_gap) && kind == SliceWork::Copy {
                shard.log.copy_records(next_height..header.height).await;
            }
            next_height = header.height + 1;
            if !keep_slices(shard, header, master_height, kind).await {
                missing_slice.get_or_insert(MissingSlice {
                    source_block: Some((shard.id, header.height)),
                    master_height,
                });
            }
        }
    }
    if has_gap && kind == SliceWork::Copy {
        shard.log.copy_records(next_height..u64::MAX).await;
    }
    missing_slice
}

fn mark_incomplete(shard: &BlockStore<impl Application>) {
    (shard.status).send_if_modified(|status| std::mem::take(&mut status.has_outgoing_slices));
}

/// Returns whether each needed slice of the block with `header` is now in a record that stays in the log.
async fn keep_slices(
    shard: &Arc<BlockStore<impl Application>>,
    header: &Header,
    master_height: u64,
    kind: SliceWork,
) -> bool {
    let (log, height) = (&shard.log, header.height);
    let is_needed = |destination: ShardId| {
        let state = shard.process.master.get_state();
        state.shards[destination.index()]
            .header
            .retain_from_master_height
            <= master_height
    };
    if !header.destinations.iter().any(is_needed) || is_block_kept(shard, header, kind).await {
        return true;
    }
    let (diff, mut is_complete) = (OnceCell::new(), true);
    for destination in header.destinations.iter() {
        // A failed read removes the record from the index.
        if kind == SliceWork::Scrub && is_needed(destination) {
            log.read_slice(height, destination).await;
        }
        if !is_needed(destination) || log.is_slice_retained(height, destination) {
            continue;
        }
        let slice = match shard.read_stored_slice(height, destination).await {
            Some(slice) => Some(slice),
            None => match diff.get_or_init(|| load_diff(shard, header, kind)).await {
                Some(diff) => ProvenSlice::from_diff(diff, destination),
                None if kind == SliceWork::Copy => {
                    // The block may be intact, and name accounts that the state does not have yet.
                    log.copy_block(height, header.hash()).await;
                    None
                }
                None => match fetch_slice(shard, header, destination).await.ok() {
                    None if is_needed(destination) => {
                        fetch_archived_slice(shard, master_height, header, destination).await
                    }
                    slice => slice,
                },
            },
        };
        match slice {
            Some(slice) => log.store_slice(height, destination, &slice),
            None => is_complete &= !is_needed(destination),
        }
    }
    is_complete
}

/// Whether the block with `header` stays in the log, so that its slices need no records.
async fn is_block_kept(
    shard: &BlockStore<impl Application>,
    header: &Header,
    kind: SliceWork,
) -> bool {
    let (log, height) = (&shard.log, header.height);
    if height > shard.final_height() {
        // The driver stores the block, or installs a snapshot, which causes another pass.
        return kind != SliceWork::Copy || log.is_block_retained(height, header.hash()).await;
    }
    log.is_final_block_retained(height).await
        && (kind != SliceWork::Scrub || log.read_block(height, header.hash()).await.is_some())
}

/// Derives the diff of a final block that is in memory, in the log or, if `kind` allows, at a peer.
async fn load_diff(
    shard: &Arc<BlockStore<impl Application>>,
    header: &Header,
    kind: SliceWork,
) -> Option<QueueDiff> {
    let (height, priority) = (header.height, Priority::Background);
    if let Some(recent) = shard.cache.get_recent_block(height) {
        return Some(recent.block.diff.clone());
    }
    // A block that was voted for, and then skipped by a snapshot, has no finality record.
    if let Some(prepared) = shard
        .read_stored_block(priority, height, header.hash())
        .await
    {
        return Some(prepared.block.diff.clone());
    }
    if height <= shard.final_height() {
        mark_incomplete(shard);
    }
    if kind == SliceWork::Copy {
        return None;
    }
    let fetch = shard.fetch_block(priority, MAX_BLOCK_ATTEMPTS, height, None, &[]);
    Some(fetch.await.ok()?.0.block.diff.clone())
}
