//! The store's handle, and the state that it shares with the writer and the deleter.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rubicon_runtime::Runtime;
use rubicon_types::Hash;
use tokio::sync::{Notify, oneshot, watch};

use crate::{
    Damage, Disk, DiskFile, Location, MAX_RECORD_BYTES, Pruner, RecordKey, Result, StoreError,
    completeness::{
        Completeness, add_missing_ends, poll_confirmations, record_length, record_loss,
    },
    contains_old_store,
    error::IoContext,
    file_name::FileName,
    pruning::{Pruning, run_deleter},
    queue::{DISCARDED_OFFSET, WriteQueue},
    record::{HEADER_BYTES, SegmentId},
    recovery::{Recovery, evict_last_segment, recover_store},
    retirement::{RETIRED_DIRECTORY_PREFIX, complete_retirement},
    synced_length::SyncedLength,
    writer::{SegmentWriter, pace_writer, run_writer},
};

const SEGMENTS_PER_BUDGET: u64 = 16;
const MIN_SEGMENT_BYTES: u64 = 1 << 10;
/// Opening verifies the whole last segment, so this bounds the time to open.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;

/// The limits of a [`Store`].
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The size that pruning keeps the log below, if the pruners consent. Snapshots are extra.
    pub budget_bytes: u64,
    /// The store fails with [`StoreError::Overloaded`] if more than this waits for the disk.
    pub max_pending_bytes: u64,
    /// The rate limit for writing snapshots to a real disk.
    pub snapshot_bytes_per_s: u64,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            budget_bytes: 1 << 30,
            max_pending_bytes: 2 << 30,
            snapshot_bytes_per_s: 64 << 20,
        }
    }
}

/// A process's log and snapshots. Dropping the last clone stops the background work.
#[derive(Clone)]
pub struct Store {
    pub(crate) shared: Arc<StoreState>,
    _stop_guard: Arc<StopGuard>,
}

struct StopGuard(Arc<StoreState>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.stop();
    }
}

pub(crate) struct StoreState {
    /// `None` if the store is read-only.
    runtime: Option<Runtime>,
    pub is_read_only: bool,
    pub disk: Arc<dyn Disk>,
    pub chain_id: Hash,
    pub config: StoreConfig,
    pub queue: Mutex<WriteQueue>,
    pub writer_wakeup: Notify,
    /// Wakes [`pace_writer`].
    appends: Arc<Notify>,
    /// Held by the writer for as long as it runs.
    writer_lock: Arc<tokio::sync::Mutex<()>>,
    pub pruning: Arc<Pruning>,
    /// The snapshots and change files.
    pub state_files: Mutex<BTreeSet<FileName>>,
    pub snapshot_lock: Arc<tokio::sync::Mutex<()>>,
    pub change_file_lock: Arc<tokio::sync::Mutex<()>>,
    pub completeness: Completeness,
    failure: watch::Sender<Option<StoreError>>,
    damage: Vec<Damage>,
    /// The segment and offset of each record that a read has found damaged.
    damaged_records: Mutex<BTreeSet<(u64, u32)>>,
}

impl Store {
    /// Opens or creates the store, and returns it with all its records in append order.
    ///
    /// The returned records are durable. This call blocks while it verifies the last segment.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::WrongChain`], [`StoreError::Unconverted`] or [`StoreError::UnsupportedVersion`]
    /// without changing any file, or an I/O error. Damage is not an error: see [`Store::list_damage`].
    pub fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        chain_id: Hash,
        config: StoreConfig,
    ) -> Result<(Self, Vec<(RecordKey, Location)>)> {
        complete_retirement(&*disk)?;
        evict_last_segment(&*disk)?;
        let mut recovery = recover_store(&*disk, chain_id)?;
        add_missing_ends(&*disk, &mut recovery)?;
        record_loss(&*disk, &recovery)?;
        for name in recovery.partial_files.iter().map(FileName::to_string) {
            disk.remove_file(&name).with_context("remove", &name)?;
        }
        let segment = SegmentWriter::resume(&*disk, &mut recovery, chain_id, runtime.random_u64())?;
        let (synced_length, sync_requests) =
            SyncedLength::open(&*disk, segment.id, segment.written_bytes)?;
        record_length(&*disk)?;
        let (store, records) = Self::new(
            Some(runtime.clone()),
            disk,
            chain_id,
            Some(config),
            recovery,
        );
        let shared = &store.shared;
        shared.load_completeness()?;
        shared.consume_confirmation()?;
        let confirmations = poll_confirmations(Arc::downgrade(shared), runtime.clone());
        runtime.spawn("store_confirmations", confirmations);
        synced_length.spawn_syncs(&runtime, shared, sync_requests);
        let writer_guard = shared.writer_lock.clone().try_lock_owned();
        let writer = run_writer(shared.clone(), runtime.clone(), segment, synced_length);
        let writer = writer.map(|()| drop(writer_guard));
        if shared.disk.is_blocking() {
            std::thread::Builder::new()
                .name("store-writer".to_owned())
                .spawn(|| futures::executor::block_on(writer))
                .with_context("start the writer thread of", "the log")?;
        } else {
            runtime.spawn("store_writer", writer);
        }
        let pacer = pace_writer(
            Arc::downgrade(shared),
            shared.appends.clone(),
            runtime.clone(),
        );
        runtime.spawn("store_pacer", pacer);
        runtime.spawn(
            "store_deleter",
            run_deleter(shared.clone(), runtime.clone()),
        );
        Ok((store, records))
    }

    /// Opens the store for an offline tool. It changes no file, so its owner may be running.
    ///
    /// Its futures block the polling thread and need no runtime. Appends are discarded, and syncs
    /// return [`StoreError::NotWritable`].
    pub fn open_read_only(
        disk: Arc<dyn Disk>,
        chain_id: Hash,
    ) -> Result<(Self, Vec<(RecordKey, Location)>)> {
        Self::open_stopped(None, disk, chain_id)
    }

    /// The sorted names of the subdirectories that [`retire_files`](crate::retire_files) has created,
    /// except those with an earlier release's files.
    pub async fn list_retired_stores(&self) -> Vec<String> {
        let list_converted = |shared: &StoreState| {
            let is_old = |name: &String| {
                (shared.disk.open_subdirectory(name))
                    .is_ok_and(|disk| contains_old_store(&*disk).unwrap_or(false))
            };
            (shared.disk.list_subdirectories())
                .map(|names| Vec::from_iter(names.into_iter().filter(|name| !is_old(name))))
        };
        let result = self.shared.run_io(list_converted).await;
        let mut names = result
            .inspect_err(|error| tracing::warn!(%error, "cannot list the retired stores"))
            .unwrap_or_default();
        names.retain(|name| name.starts_with(RETIRED_DIRECTORY_PREFIX));
        names.sort();
        names
    }

    /// Like [`Self::open_read_only`], for one of [`Self::list_retired_stores`].
    pub async fn open_retired_store(
        &self,
        name: String,
    ) -> Result<(Self, Vec<(RecordKey, Location)>)> {
        let open = move |shared: &StoreState| {
            let disk = (shared.disk.open_subdirectory(&name)).with_context("open", &name)?;
            Self::open_stopped(shared.runtime.clone(), disk, shared.chain_id)
        };
        self.shared.run_io(open).await
    }

    /// With a `runtime`, reads do not block the calling thread.
    fn open_stopped(
        runtime: Option<Runtime>,
        disk: Arc<dyn Disk>,
        chain_id: Hash,
    ) -> Result<(Self, Vec<(RecordKey, Location)>)> {
        let recovery = recover_store(&*disk, chain_id)?;
        let (store, records) = Self::new(runtime, disk, chain_id, None, recovery);
        store.shared.stop();
        store.shared.load_completeness()?;
        Ok((store, records))
    }

    /// A read-only store has no `config`.
    fn new(
        runtime: Option<Runtime>,
        disk: Arc<dyn Disk>,
        chain_id: Hash,
        config: Option<StoreConfig>,
        recovery: Recovery,
    ) -> (Self, Vec<(RecordKey, Location)>) {
        let (is_read_only, config) = (config.is_none(), config.unwrap_or_default());
        let segment_bytes =
            (config.budget_bytes / SEGMENTS_PER_BUDGET).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        let random_value = runtime.as_ref().map_or(0, Runtime::random_u64);
        let shared = Arc::new(StoreState {
            runtime,
            is_read_only,
            disk,
            chain_id,
            queue: Mutex::new(WriteQueue::new(recovery.segments, segment_bytes, chain_id)),
            writer_wakeup: Notify::new(),
            appends: Arc::default(),
            writer_lock: Arc::default(),
            pruning: Arc::new(Pruning::new(config.budget_bytes, random_value)),
            config,
            state_files: Mutex::new(recovery.state_files),
            snapshot_lock: Arc::default(),
            change_file_lock: Arc::default(),
            completeness: Completeness::default(),
            failure: watch::Sender::new(None),
            damage: recovery.damage,
            damaged_records: Mutex::default(),
        });
        (
            Self {
                _stop_guard: Arc::new(StopGuard(shared.clone())),
                shared,
            },
            recovery.records,
        )
    }

    /// Queues a record, which is then written in the background. Never blocks.
    ///
    /// The record is durable only after a later [`Store::sync`], which also reports any failure of
    /// this call: a reserved kind, a payload over [`MAX_RECORD_BYTES`], or too many pending bytes.
    pub fn append(&self, key: RecordKey, payload: Bytes) -> Location {
        let shared = &*self.shared;
        if let Err(error) = self.check_record(key, payload.len()) {
            shared.fail(error);
        }
        metrics::counter!("rubicon_store_appended_bytes_total").increment(payload.len() as u64);
        let draw_random_value = || shared.runtime.as_ref().map_or(0, Runtime::random_u64);
        let mut queue = shared.queue.lock();
        if queue.rotate_if_full(draw_random_value) {
            shared
                .pruning
                .handle_rotation(&queue.segments, draw_random_value());
        }
        let location = queue.push_record(key, payload);
        drop(queue);
        shared.appends.notify_one();
        location
    }

    fn check_record(&self, key: RecordKey, length_bytes: usize) -> Result<()> {
        if key.is_internal() || length_bytes > MAX_RECORD_BYTES {
            return Err(StoreError::InvalidRecord {
                kind: key.kind,
                length_bytes,
            });
        }
        let (pending_bytes, limit_bytes) =
            (self.pending_bytes(), self.shared.config.max_pending_bytes);
        if pending_bytes > limit_bytes {
            return Err(StoreError::Overloaded {
                pending_bytes,
                limit_bytes,
            });
        }
        Ok(())
    }

    /// Starts a sync at once, and returns a future that completes when every record appended
    /// before this call is durable. Concurrent syncs share one flush of the disk.
    ///
    /// # Errors
    ///
    /// Returns the store's first failure. Once one sync has failed, all later ones fail.
    pub fn sync(&self) -> impl Future<Output = Result<()>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        if self.shared.queue.lock().push_sync_waiter(sender) {
            self.shared.writer_wakeup.notify_one();
        }
        receiver.map(|result| result.unwrap_or(Err(StoreError::NotWritable)))
    }

    /// Returns a record's verified payload, whether or not it has been written yet.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::Pruned`], [`StoreError::Damaged`] or an I/O error, which fails the store.
    /// For a record that was appended after the store had stopped, it returns the reason of the stop.
    pub fn read(&self, location: Location) -> impl Future<Output = Result<Bytes>> + Send + use<> {
        let shared = self.shared.clone();
        async move {
            let segment_id = {
                let queue = shared.queue.lock();
                if location.offset == DISCARDED_OFFSET {
                    queue.check_writable()?;
                }
                if let Some(payload) = queue.find_pending_payload(location) {
                    return Ok(payload);
                }
                let end = u64::from(location.offset) + location.get_encoded_length() as u64;
                let segment = queue.segments.get(&location.segment);
                segment
                    .filter(|segment| end <= segment.length_bytes)
                    .map(|segment| segment.id)
            };
            match segment_id {
                Some(id) => {
                    shared
                        .run_io(move |shared| shared.read_record(id, location))
                        .await
                }
                None => Err(shared.classify_unreadable_record(location)),
            }
        }
    }

    /// Returns the number of appended bytes that have not been written yet. Callers slow down
    /// their input when it grows.
    pub fn pending_bytes(&self) -> u64 {
        self.shared.queue.lock().pending_bytes
    }

    /// Returns the size of the log.
    pub fn get_log_bytes(&self) -> u64 {
        self.shared
            .queue
            .lock()
            .segments
            .values()
            .map(|segment| segment.length_bytes)
            .sum()
    }

    /// Returns the number of the last segment. Later appends go to it or to a higher one.
    pub fn current_segment(&self) -> u64 {
        self.shared.queue.lock().get_current_segment()
    }

    /// Returns the number of the oldest segment that has not been pruned.
    pub fn first_segment(&self) -> u64 {
        self.shared.queue.lock().get_first_segment()
    }

    /// Returns the damage that was found when the store was opened.
    pub fn list_damage(&self) -> &[Damage] {
        &self.shared.damage
    }

    /// Returns the number of distinct records that reads have found damaged since the store was opened.
    pub fn count_damaged_records(&self) -> usize {
        self.shared.damaged_records.lock().len()
    }

    /// Returns a channel whose value becomes the store's first failure.
    pub fn watch_failure(&self) -> watch::Receiver<Option<StoreError>> {
        self.shared.failure.subscribe()
    }

    /// Registers a user of the log, whose consent is then needed to delete any segment.
    ///
    /// Register every pruner before the first append: no request is made until then. A store
    /// without pruners deletes nothing.
    pub fn register_pruner(&self, name: impl Into<String>) -> Pruner {
        self.shared.pruning.register_pruner(name.into())
    }

    /// Syncs, makes all clones read-only, and waits until the writer has stopped.
    pub async fn close(&self) -> Result<()> {
        let result = self.sync().await;
        self.shared.stop();
        drop(self.shared.writer_lock.lock().await);
        result?;
        (self.shared.run_io(|shared| record_length(&*shared.disk))).await
    }
}

impl StoreState {
    fn stop(&self) {
        self.queue.lock().stop(StoreError::NotWritable);
        self.writer_wakeup.notify_one();
        self.appends.notify_one();
        self.pruning.deleter_wakeup.notify_one();
    }

    /// Fails all waiting and later syncs, and returns `error`.
    pub fn fail(&self, error: StoreError) -> StoreError {
        self.queue.lock().fail(&error);
        self.stop();
        self.failure.send_if_modified(|failure| {
            let is_first = failure.is_none();
            if is_first {
                tracing::error!(%error, "store failed");
                *failure = Some(error.clone());
            }
            is_first
        });
        error
    }

    /// Runs `operation` where it may block.
    pub fn run_io<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let shared = self.clone();
        match self.runtime.clone().filter(|_| self.disk.is_blocking()) {
            Some(runtime) => {
                async move { runtime.run_blocking(move || operation(&shared)).await }.boxed()
            }
            None => async move { operation(&shared) }.boxed(),
        }
    }

    pub async fn wait_for_simulated_sync(&self) {
        let delay = self.disk.sample_sync_delay();
        if let Some(runtime) = self.runtime.as_ref().filter(|_| !delay.is_zero()) {
            runtime.sleep(delay).await;
        }
    }

    /// Returns `None` if the file does not exist. Any other error fails the store, because its users
    /// would take the intact content for lost.
    pub fn open_file(&self, name: &str) -> Result<Option<Arc<dyn DiskFile>>> {
        match self.disk.open_file(name).with_context("open", name) {
            Err(error) if error.is_file_not_found() => Ok(None),
            result => result.map(Some).map_err(|error| self.fail(error)),
        }
    }

    /// Succeeds if the file does not exist.
    pub fn remove_file(&self, name: &str) -> Result<()> {
        match self.disk.remove_file(name).with_context("remove", name) {
            Err(error) if error.is_file_not_found() => Ok(()),
            result => result,
        }
    }

    /// Reads like [`DiskFile::read_at`]. An error fails the store.
    pub fn read_file(
        &self,
        file: &dyn DiskFile,
        name: &str,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let result = file.read_at(offset, length).with_context("read", name);
        result.map(Bytes::from).map_err(|error| self.fail(error))
    }

    fn read_record(&self, id: SegmentId, location: Location) -> Result<Bytes> {
        let name = id.to_file_name();
        let bytes = match self.open_file(&name)? {
            Some(file) => self.read_file(
                &*file,
                &name,
                location.offset.into(),
                location.get_encoded_length(),
            )?,
            None if self.runtime.is_none() => {
                return Err(StoreError::Pruned { segment: id.number });
            }
            None => Bytes::new(),
        };
        match id.decode_record(location.offset, &bytes) {
            Some(record) if record.is_intact && record.location == location => {
                Ok(bytes.slice(HEADER_BYTES..))
            }
            _ => Err(self.classify_unreadable_record(location)),
        }
    }

    fn classify_unreadable_record(&self, location: Location) -> StoreError {
        if location.segment < self.queue.lock().get_first_segment() {
            return StoreError::Pruned {
                segment: location.segment,
            };
        }
        tracing::error!(?location, "log record is damaged");
        (self.damaged_records.lock()).insert((location.segment, location.offset));
        metrics::counter!("rubicon_store_damage_total").increment(1);
        StoreError::Damaged { location }
    }
}
