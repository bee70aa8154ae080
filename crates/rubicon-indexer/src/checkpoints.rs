//! Decides when to write a checkpoint, and runs flushes and compactions beside the follower.

use std::{sync::Arc, time::Duration};

use lsm_tree::AbstractTree;
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::Instant,
};

use crate::{database::Database, error::Result, tip::Tip};

const MAX_UNSEALED_BYTES: u64 = 128 << 20;
/// The most indexing that a restart repeats, while there are new rows and while there are none.
const BUSY_INTERVAL: Duration = Duration::from_secs(30);
const IDLE_INTERVAL: Duration = Duration::from_secs(600);
/// While no block arrives, the replicas may be lost, and new rows the last record of their payments.
const STALLED_INTERVAL: Duration = Duration::from_secs(5);
/// Each uncompacted flush slows every read, so the follower waits at this many.
const MAX_UNCOMPACTED_FLUSHES: usize = 20;

pub(crate) struct Checkpoints {
    database: Arc<Database>,
    sealed_at: Instant,
    /// The flush of the last checkpoint, which returns its tip.
    flush: Option<JoinHandle<Result<Arc<Tip>>>>,
    compaction: Option<JoinHandle<Result<()>>>,
}

impl Checkpoints {
    pub fn new(database: Arc<Database>) -> Self {
        Self {
            database,
            sealed_at: Instant::now(),
            flush: None,
            compaction: None,
        }
    }

    pub fn is_due(&self, is_stalled: bool) -> bool {
        let interval = if is_stalled {
            STALLED_INTERVAL
        } else {
            BUSY_INTERVAL
        };
        match self.database.count_unsealed_bytes() {
            0 => self.sealed_at.elapsed() >= IDLE_INTERVAL,
            bytes => bytes >= MAX_UNSEALED_BYTES || self.sealed_at.elapsed() >= interval,
        }
    }

    /// Waits for the previous checkpoint, and starts one at the current tip.
    pub async fn start_checkpoint(&mut self) -> Result<()> {
        self.finish_flush().await?;
        let (tip, database) = (self.database.seal_checkpoint(), self.database.clone());
        self.flush = Some(spawn_blocking(move || {
            database.flush_checkpoint().map(|()| tip)
        }));
        self.sealed_at = Instant::now();
        Ok(())
    }

    /// Writes a checkpoint at the current tip, and waits for all background work.
    pub async fn close(mut self) -> Result<()> {
        self.start_checkpoint().await?;
        self.finish_flush().await?;
        self.finish_compaction().await
    }

    /// Waits for the last flush, and starts a compaction unless one is running.
    async fn finish_flush(&mut self) -> Result<()> {
        let Some(flush) = self.flush.take() else {
            return Ok(());
        };
        let (tip, database) = (flush.await??, self.database.clone());
        let disk_bytes = database.index.disk_space() + database.content.disk_space();
        metrics::gauge!("rubicon_indexer_disk_bytes").set(disk_bytes as f64);
        if self.compaction.as_ref().is_none_or(JoinHandle::is_finished)
            || database.index.l0_run_count() >= MAX_UNCOMPACTED_FLUSHES
        {
            self.finish_compaction().await?;
            self.compaction = Some(spawn_blocking(move || database.compact_trees(tip)));
        }
        Ok(())
    }

    async fn finish_compaction(&mut self) -> Result<()> {
        match self.compaction.take() {
            Some(compaction) => compaction.await?,
            None => Ok(()),
        }
    }
}
