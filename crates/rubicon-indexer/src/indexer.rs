//! Opens the database, keeps it up to date, and replaces it when it is no longer usable.
//!
//! The database is `index/GENERATION` in the data directory. A rebuild of all partitions starts the next
//! generation, so work that is still running on the previous one cannot reach it.

use std::{
    convert::Infallible,
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::FusedFuture};
use rubicon_archive::OpeningStateLoader;
use rubicon_ledger::PaymentsApplication;
use rubicon_runtime::Runtime;
use rubicon_types::{Genesis, ShardSet};
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    History, IndexerError,
    balances::{maintain_anchors, write_opening_anchors},
    database::{Database, report_rebuild},
    dropped::{count_dropped_files, save_dropped_payments, save_replaced_payments},
    error::Result,
    export_source::ExportSource,
    follower::{Exit, PartitionPolicy, follow_chain},
    fork::ForkGuard,
    gaps::{count_incomplete_heights, wait_for_restored_block},
    legacy,
    offline::{CHECKPOINT_REQUEST_FILE, INDEX_DIRECTORY, LOCK_FILE, list_generations},
    references::MISSING_REFERENCES_MESSAGE,
    repair::{find_common_start, repair_partitions},
    service::Limits,
    tip::Tip,
};

/// How often a halted indexer looks for a recovery.
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often it checks whether the archive still has a replaced epoch start.
const ARCHIVE_CHECK_INTERVAL: Duration = Duration::from_secs(5);

const METRICS_INTERVAL: Duration = Duration::from_millis(250);

/// The default of [`IndexerConfig::partition_duration`].
pub const DEFAULT_PARTITION_DURATION: Duration = Duration::from_secs(24 * 3600);

/// What an indexer keeps, and where.
pub struct IndexerConfig {
    /// The clock against which lag is measured. It ignores steps of the wall clock.
    pub runtime: Runtime,
    /// The process's data directory.
    pub data_directory: PathBuf,
    /// The shards to index.
    pub shards: ShardSet,
    /// The chain time for which blocks are kept. `None` keeps all.
    pub retention: Option<Duration>,
    /// The chain time that one partition covers, at most.
    pub partition_duration: Duration,
    /// Reads a shard's opening state, for balances. Without one, they wait for the archive.
    pub load_opening_state: OpeningStateLoader,
}

/// An open index. It serves the history calls of the gRPC API. Cheap to clone.
#[derive(Clone)]
pub struct Indexer(pub(crate) Arc<IndexerState>);

pub(crate) struct IndexerState {
    config: IndexerConfig,
    pub history: History,
    pub forks: ForkGuard,
    pub limits: Limits,
    pub export_source: ExportSource,
    database: watch::Sender<Arc<Database>>,
    _lock: DirectoryLock,
}

struct DirectoryLock(File);

impl DirectoryLock {
    fn acquire(data_directory: &Path) -> Result<Self> {
        let file = File::create(data_directory.join(LOCK_FILE))?;
        match file.try_lock() {
            Ok(()) => Ok(Self(file)),
            Err(TryLockError::WouldBlock) => Err(IndexerError::Locked),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }
}

impl Drop for DirectoryLock {
    /// Closing the file would not unlock it while a starting child process shares its descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Indexer {
    /// Locks the data directory and opens its index, or starts an empty one if that is missing,
    /// damaged or does not cover `config`. It blocks, and fails if the index is of another chain.
    pub fn open(config: IndexerConfig, history: History) -> Result<Self, IndexerError> {
        fs::create_dir_all(config.get_index_directory())?;
        let lock = DirectoryLock::acquire(&config.data_directory)?;
        let database = match config.open_database(&history) {
            Err(IndexerError::Damaged(reason)) => config.replace_database(&history, &reason),
            result => result,
        }?;
        Ok(Self(Arc::new(IndexerState {
            forks: ForkGuard::open(&config.data_directory, &history, &database.get_tip())?,
            database: watch::Sender::new(Arc::new(database)),
            limits: Limits::default(),
            export_source: ExportSource::new(history.clone()),
            config,
            history,
            _lock: lock,
        })))
    }

    pub(crate) fn get_database(&self) -> Arc<Database> {
        self.0.database.borrow().clone()
    }

    /// The master height up to which every shard is indexed.
    pub fn get_master_height(&self) -> u64 {
        self.get_database().get_tip().get_master_height()
    }

    /// Fails with the reason if the indexer has halted or is lagging.
    pub fn check_readiness(&self) -> Result<(), String> {
        let result = self
            .0
            .forks
            .check_chain()
            .and(self.get_database().get_tip().check_lag(self.get_time_ms()));
        result.map_err(|error| error.to_string())
    }

    /// Follows the chain until the disk fails, or until `shutdown` completes and a checkpoint is
    /// durable. Run at most one at a time, on a tokio runtime.
    pub async fn follow_chain(
        &self,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), IndexerError> {
        tokio::select! {
            result = self.index_chain(shutdown) => result,
            Err(error) = self.prepare_other_recovery() => Err(error),
        }
    }

    /// Waits for a recovery that conflicts with a known epoch start. A verifier forgets no epoch, so
    /// it then leaves an empty index for the next run, and fails with [`IndexerError::EpochReplaced`].
    async fn prepare_other_recovery(&self) -> Result<Infallible> {
        let IndexerState {
            config,
            history,
            forks,
            ..
        } = &*self.0;
        let get_tip_time_ms = || self.get_database().get_tip().get_time_ms();
        let recovery = history.wait_for_other_recovery(get_tip_time_ms).await;
        let epoch = recovery.first_epoch;
        tracing::error!(epoch, "another recovery has replaced a known epoch");
        let database = self.get_database();
        ignore_damage(save_replaced_payments(&database, &recovery, &config.data_directory).await)?;
        // The next run would read the replaced start from the archive.
        while let Err(error) = history
            .check_archived_starts(PaymentsApplication, &recovery)
            .await
        {
            tracing::error!(epoch, %error, "cannot follow the recovery with this archive");
            tokio::time::sleep(ARCHIVE_CHECK_INTERVAL).await;
        }
        forks.delete_evidence()?;
        config.create_generation("another recovery has replaced its epoch")?;
        Err(IndexerError::EpochReplaced)
    }

    async fn index_chain(&self, shutdown: impl Future<Output = ()>) -> Result<()> {
        let IndexerState {
            config,
            history,
            forks,
            ..
        } = &*self.0;
        let mut shutdown = std::pin::pin!(shutdown.fuse());
        tokio::select! {
            () = &mut shutdown => return Ok(()),
            result = legacy::migrate_history(&config.data_directory, history.reader()) => result?,
        }
        let mut policy = PartitionPolicy {
            max_duration_ms: (config.partition_duration.as_millis().try_into()).unwrap_or(u64::MAX),
            min_skipped_height: 0,
        };
        // The last checkpoint can find damage, after `shutdown` has completed.
        while !shutdown.is_terminated() {
            let database = self.get_database();
            // A subscriber gets each entry once, so its balance must be known by then.
            let index_blocks = async {
                write_opening_anchors(&database, history, &config.load_opening_state).await?;
                let request_path = config.data_directory.join(CHECKPOINT_REQUEST_FILE);
                follow_chain(
                    &database,
                    history,
                    forks,
                    &request_path,
                    policy,
                    &mut shutdown,
                )
                .await
            };
            let exit = tokio::select! {
                exit = index_blocks => exit,
                Err(error) = maintain_anchors(&database, history) => Err(error),
                Err(error) = repair_partitions(&database, history) => Err(error),
                height = wait_for_restored_block(&database, history) => Err(IndexerError::InvalidPartitions {
                    start_height: height - 1,
                    reason: format!("it lacks blocks at master height {height}, which the archive has again"),
                }),
                never = self.report_progress() => match never {},
                never = history.follow_members() => match never {},
                (start_height, reason) = database.damage.wait() => Err(IndexerError::InvalidPartitions {
                    start_height: *start_height,
                    reason: reason.clone(),
                }),
            };
            let (max_height, reason) = match exit {
                Ok(Exit::Closed) => return Ok(()),
                Ok(Exit::Halted) => tokio::select! {
                    () = &mut shutdown => return Ok(()),
                    () = self.wait_for_recovery() => continue,
                },
                Ok(Exit::Dropped) => tokio::select! {
                    () = &mut shutdown => return Ok(()),
                    never = history.follow_members() => match never {},
                    height = find_common_start(&database, history) => {
                        (height, "a recovery dropped final blocks".to_owned())
                    }
                },
                Err(IndexerError::Damaged(reason)) => (0, reason),
                Err(
                    IndexerError::DamagedPartition {
                        start_height,
                        reason,
                    }
                    | IndexerError::InvalidPartitions {
                        start_height,
                        reason,
                    },
                ) => (start_height, reason),
                Err(error) => return Err(error),
            };
            tokio::select! {
                biased;
                result = self.save_dropped_payments(&database) => result?,
                () = &mut shutdown => return Ok(()),
                never = history.follow_members() => match never {},
            }
            // Skipping the same partition again could fail in the same way.
            policy.min_skipped_height = policy.min_skipped_height.max(max_height + 1);
            self.start_rebuild(max_height, reason).await?;
        }
        Ok(())
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        self.0.config.runtime.now_ms()
    }

    /// Runs beside the follower, so that the lag rises while that waits for a block.
    async fn report_progress(&self) -> Infallible {
        loop {
            let tip = self.get_database().get_tip();
            let lag_ms = tip.compute_lag_ms(self.get_time_ms()).unwrap_or(0);
            metrics::gauge!("rubicon_indexer_master_height").set(tip.get_master_height() as f64);
            metrics::gauge!("rubicon_indexer_disk_bytes")
                .set(self.get_database().count_disk_bytes() as f64);
            metrics::gauge!("rubicon_indexer_lag_seconds").set(Duration::from_millis(lag_ms));
            metrics::gauge!("rubicon_indexer_incomplete_heights")
                .set(count_incomplete_heights(&tip, &self.0.history) as f64);
            metrics::gauge!("rubicon_indexer_dropped_payment_files")
                .set(count_dropped_files(&self.0.config.data_directory) as f64);
            tokio::time::sleep(METRICS_INTERVAL).await;
        }
    }

    async fn wait_for_recovery(&self) {
        while self.0.forks.check_chain().is_err() {
            // The tip of a halted indexer is durable.
            let _ = fs::remove_file(self.0.config.data_directory.join(CHECKPOINT_REQUEST_FILE));
            tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
            // Each response of a replica brings its epoch starts.
            self.0.history.fetch_master_height().await;
        }
    }

    async fn save_dropped_payments(&self, database: &Arc<Database>) -> Result<()> {
        let IndexerState {
            config, history, ..
        } = &*self.0;
        ignore_damage(save_dropped_payments(database, history, &config.data_directory).await)
    }

    /// Discards the partitions with blocks above `max_height`.
    async fn start_rebuild(&self, max_height: u64, reason: String) -> Result<()> {
        let (shared, database) = (self.0.clone(), self.get_database());
        let partitions = database.get_partitions();
        // Only the newest boundary knows which blocks the earlier partitions may lack because they had expired.
        let first_index = match database.get_tip().retention_ms {
            u64::MAX => 0,
            _ => partitions.len() - 1,
        };
        let start_height = (partitions[first_index..].iter())
            .map(|partition| partition.get_start_height())
            .rfind(|height| (1..=max_height).contains(height));
        let replace = move || match start_height {
            Some(start_height) => {
                report_rebuild(start_height, &reason);
                database.roll_back(start_height)
            }
            None => shared.config.replace_database(&shared.history, &reason),
        };
        self.0
            .database
            .send_replace(Arc::new(spawn_blocking(replace).await??));
        Ok(())
    }
}

/// A damaged index must still be replaced, although its dropped payments cannot be saved.
fn ignore_damage(result: Result<()>) -> Result<()> {
    if let Err(error) = &result
        && (error.is_rebuilding() || matches!(error, IndexerError::Damaged(_)))
    {
        tracing::error!(
            %error,
            "cannot read the payments that a recovery has undone"
        );
        return Ok(());
    }
    result
}

impl IndexerConfig {
    fn get_index_directory(&self) -> PathBuf {
        self.data_directory.join(INDEX_DIRECTORY)
    }

    fn get_database_directory(&self, generation: u64) -> PathBuf {
        self.get_index_directory().join(generation.to_string())
    }

    fn create_empty_tip(&self, genesis: &Genesis) -> Tip {
        let retention_ms = self
            .retention
            .and_then(|retention| retention.as_millis().try_into().ok());
        Tip::new(genesis, self.shards, retention_ms.unwrap_or(u64::MAX))
    }

    /// Deletes every generation but the newest, which it returns.
    fn delete_old_generations(&self) -> Result<u64> {
        let mut generations = list_generations(&self.get_index_directory())?;
        let newest = generations.pop().unwrap_or(0);
        for generation in generations {
            // A compaction may still create files there. The next start tries again.
            if let Err(error) = fs::remove_dir_all(self.get_database_directory(generation)) {
                tracing::warn!(generation, %error, "cannot delete an old index");
            }
        }
        Ok(newest)
    }

    /// Opens the newest generation.
    fn open_database(&self, history: &History) -> Result<Database> {
        let expected = self.create_empty_tip(history.reader().genesis());
        let database = Database::open(
            &self.get_database_directory(self.delete_old_generations()?),
            expected.clone(),
            history.verifier().clone(),
        )?;
        let found = database.get_tip();
        if found.chain_id != expected.chain_id {
            return Err(IndexerError::WrongChain {
                found: found.chain_id,
                expected: expected.chain_id,
            });
        }
        if found.list_shards() != self.shards || found.retention_ms < expected.retention_ms {
            return Err(IndexerError::Damaged(
                "it has other shards or a shorter retention window".to_owned(),
            ));
        }
        // The index may hold history that the archive has lost, so only the operator can discard it.
        if database.lacks_references {
            tracing::warn!("{MISSING_REFERENCES_MESSAGE}");
        }
        database.update_tip(|tip| tip.retention_ms = expected.retention_ms);
        Ok(database)
    }

    fn replace_database(&self, history: &History, reason: &str) -> Result<Database> {
        self.create_generation(reason)?;
        self.open_database(history)
    }

    /// Creates the empty directory that the next [`Self::open_database`] uses.
    fn create_generation(&self, reason: &str) -> Result<()> {
        report_rebuild(0, reason);
        let directory = self.get_database_directory(self.delete_old_generations()? + 1);
        fs::create_dir(&directory)?;
        Ok(rubicon_api::sync_parent_directory(&directory)?)
    }
}
