//! Loads master blocks and their shard blocks ahead of the follower.

use std::sync::Arc;

use futures::{FutureExt, future::RemoteHandle};
use rubicon_archive::ArchivedMasterBlock;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::spawn_blocking,
};

use crate::{
    History,
    error::Result,
    inbound::{InboundSegment, split_segments},
    retention::find_start_height,
    source::{LoadedMasterBlock, retry_archive},
    tip::Tip,
};

const MAX_PREFETCHED_MASTER_BLOCKS: usize = 16;
const MAX_PREFETCHED_MESSAGES: u32 = 600_000;
/// The most that one master block counts toward that limit, so that two load while one is indexed.
const MAX_PERMITS_PER_BLOCK: u32 = MAX_PREFETCHED_MESSAGES / 3;

/// A master block that is ready to be indexed.
pub(crate) struct Prefetched {
    pub loaded: LoadedMasterBlock,
    /// The master blocks from this height up to, but excluding, `loaded` are lost.
    pub requested_height: u64,
    /// For each indexed shard.
    pub segments: Vec<InboundSegment>,
    _permit: OwnedSemaphorePermit,
}

/// Each load is a task of its own, because one that is not polled could hold a lock of the archive reader.
type Load = RemoteHandle<Result<Prefetched>>;

/// Dropping it cancels every load.
pub(crate) struct Prefetcher {
    /// The newest epoch when it started. The start of a later one may drop the blocks that it loads.
    pub epoch: u32,
    next_load: Option<Load>,
    later_loads: mpsc::Receiver<Load>,
    _task: RemoteHandle<()>,
}

impl Prefetcher {
    /// Loads the master blocks from `first_height`, or else the unexpired ones after `tip`, except those that are lost.
    pub fn start(history: History, tip: Arc<Tip>, first_height: Option<u64>) -> Self {
        let (sender, later_loads) = mpsc::channel(MAX_PREFETCHED_MASTER_BLOCKS);
        Self {
            epoch: history.verifier().latest_restart_epoch().number(),
            next_load: None,
            later_loads,
            _task: spawn_task(start_loads(history, tip, first_height, sender)),
        }
    }

    /// Returns the next master block. Cancel-safe.
    pub async fn wait_for_block(&mut self) -> Result<Prefetched> {
        if self.next_load.is_none() {
            self.next_load = self.later_loads.recv().await;
        }
        let result = self
            .next_load
            .as_mut()
            .expect("the task runs until it is cancelled")
            .await;
        self.next_load = None;
        result
    }
}

/// Runs `future` until its handle is dropped.
fn spawn_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}

async fn start_loads(
    history: History,
    tip: Arc<Tip>,
    first_height: Option<u64>,
    loads: mpsc::Sender<Load>,
) {
    let permits = Arc::new(Semaphore::new(MAX_PREFETCHED_MESSAGES as usize));
    let mut height = match first_height {
        Some(height) => height,
        None => retry_archive(|| find_start_height(history.reader(), &tip)).await,
    };
    while let Ok(slot) = loads.reserve().await {
        let master = history.wait_for_next_master_block(height).await;
        let requested_height = std::mem::replace(&mut height, master.summary.height + 1);
        let permit = permits
            .clone()
            .acquire_many_owned(count_messages(&master).min(MAX_PERMITS_PER_BLOCK));
        let permit = permit.await.expect("the semaphore is never closed");
        slot.send(spawn_task(load_blocks(
            history.clone(),
            tip.clone(),
            master,
            requested_height,
            permit,
        )));
    }
}

fn count_messages(master: &ArchivedMasterBlock) -> u32 {
    let counts = master
        .headers
        .iter()
        .flat_map(|header| [header.external_count, header.internal_count]);
    counts.fold(0, u32::saturating_add)
}

async fn load_blocks(
    history: History,
    tip: Arc<Tip>,
    master: Arc<ArchivedMasterBlock>,
    requested_height: u64,
    permit: OwnedSemaphorePermit,
) -> Result<Prefetched> {
    let loaded = LoadedMasterBlock::load(&history, master).await?;
    let split = move || Prefetched {
        segments: split_segments(&loaded, tip.list_shards(), tip.shard_count),
        loaded,
        requested_height,
        _permit: permit,
    };
    Ok(spawn_blocking(split).await?)
}
