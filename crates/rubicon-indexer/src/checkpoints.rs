//! Decides when to write a checkpoint, and runs flushes and compactions beside the follower.

use std::{sync::Arc, time::Duration};

use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::Instant,
};

use crate::{
    IndexerError,
    database::{Checkpoint, Database},
    error::Result,
};

pub(crate) const MAX_UNSEALED_BYTES: u64 = 128 << 20;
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
    /// The flush of the last checkpoint, which returns it.
    flush: Option<JoinHandle<Result<Arc<Checkpoint>>>>,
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
        let checkpoint = Arc::new(self.database.seal_checkpoint());
        self.flush = Some(spawn_blocking(move || {
            checkpoint.flush_trees().map(|()| checkpoint)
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

    /// Writes a checkpoint at the current tip, and starts a new head after it.
    pub async fn start_partition(&mut self) -> Result<()> {
        self.start_checkpoint().await?;
        let checkpoint = self.finish_flush().await?.expect("a flush has started");
        let database = self.database.clone();
        spawn_blocking(move || database.start_partition(&checkpoint)).await?
    }

    /// Waits for the last flush, and starts a compaction unless one is running.
    async fn finish_flush(&mut self) -> Result<Option<Arc<Checkpoint>>> {
        let Some(flush) = self.flush.take() else {
            return Ok(None);
        };
        let checkpoint = flush.await??;
        if self.compaction.as_ref().is_none_or(JoinHandle::is_finished)
            || checkpoint.count_uncompacted_flushes() >= MAX_UNCOMPACTED_FLUSHES
        {
            self.finish_compaction().await?;
            let checkpoint = checkpoint.clone();
            self.compaction = Some(spawn_blocking(move || checkpoint.compact_trees()));
        }
        Ok(Some(checkpoint))
    }

    async fn finish_compaction(&mut self) -> Result<()> {
        let Some(compaction) = self.compaction.take() else {
            return Ok(());
        };
        let result = compaction.await?;
        let head_height = self.database.get_head().get_start_height();
        match result {
            // The head may have ended, or even expired, during the compaction.
            Err(error @ IndexerError::DamagedPartition { start_height, .. })
                if start_height < head_height =>
            {
                (self.database).report_damage(&self.database.get_partitions(), &error);
                Ok(())
            }
            result => result,
        }
    }
}
