//! One shard's saved state in a store: its address file, its snapshots, and the change files that
//! continue them.
//!
//! ```text
//! snapshot    = master_height:u64 manifest (length:u64 chunk)*      without the addresses chunks
//! change file = count:u32 (master_height:u64 length:u32 commit_record){count}
//! ```
//!
//! A `master_height` names the master block that made the block final; it is 0 at genesis.

use std::{
    convert::Infallible,
    io::{BufReader, Read, Write},
    ops::RangeInclusive,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rubicon_archive::{BlockSource, restore_state, run_restore_job};
use rubicon_engine::{BlockError, ChunkId, ChunkReader, Column, Executor, ShardState, StateImport};
use rubicon_runtime::Runtime;
use rubicon_store::{AddressFile, ChangeFileId, StateFileReader, Store, StoreError};
use rubicon_types::{Address, ShardId, decode, encode};

use crate::{
    captures::Capture,
    retention_rules::{BLOCK_READ_COST, compute_change_file_cost},
    shard_log::ShardLog,
};

/// The newest, and one to fall back on if it is damaged.
const KEPT_SNAPSHOTS: usize = 2;
/// The address file has the third column.
const SNAPSHOT_COLUMNS: [Column; 2] = [Column::Accounts, Column::Index];
/// One change file, or one step of a restore, takes no further record once it is this large.
const MAX_STEP_BYTES: usize = 8 << 20;

/// The commit record of a final block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FinalRecord {
    master_height: u64,
    record: Bytes,
}

/// How far a shard's files reach, and the replay costs of what follows its newest snapshot.
#[derive(Default)]
pub(crate) struct SaveProgress {
    /// The last height that a restart reaches without the log. `None` until a state is on disk.
    pub saved_height: Option<u64>,
    pub has_snapshot: bool,
    pub change_file_cost: u64,
    /// The cost of the final blocks above `saved_height`.
    pub log_cost: u64,
}

impl SaveProgress {
    pub fn record_saved_height(&mut self, height: u64) {
        self.saved_height = self.saved_height.max(Some(height));
    }
}

/// A final state, and the master block that made its block final.
pub(crate) struct FinalState<E: Executor> {
    pub state: ShardState<E>,
    pub master_height: u64,
}

#[derive(Clone)]
pub(crate) struct StateFiles {
    store: Store,
    shard: ShardId,
    /// That of the running replica, or of the states that are written.
    pub addresses: Arc<AddressFile>,
}

impl StateFiles {
    pub fn new(store: Store, shard: ShardId) -> Self {
        Self {
            addresses: Arc::new(store.open_address_file(shard.0)),
            store,
            shard,
        }
    }

    /// Newest first.
    pub fn list_snapshots(&self) -> Vec<u64> {
        Vec::from_iter(self.store.list_snapshots(self.shard.0).into_iter().rev())
    }

    /// The height of the newest snapshot and the last height of each change file that continues it,
    /// then the same for older snapshots and the opening state. None is above `max_height`.
    pub fn list_saved_heights(&self, max_height: u64) -> Vec<u64> {
        let files = self.store.list_change_files(self.shard.0);
        let mut heights = self.list_snapshots();
        for mut height in heights.clone().into_iter().chain([0]) {
            while let Some(id) = find_change_file(&files, height + 1) {
                heights.push(id.last_height.min(max_height.max(height)));
                height = id.last_height;
            }
        }
        heights.retain(|height| *height <= max_height);
        heights.sort_by(|left, right| right.cmp(left));
        heights.dedup();
        heights
    }

    /// Loads the snapshot at `height` for a running replica, which checks each address when it uses it.
    /// The caller checks that the header is final. Returns `None` if the snapshot is intact, but the
    /// address file is too short for it.
    pub async fn load_snapshot<E: Executor>(
        &self,
        height: u64,
        runtime: &Runtime,
    ) -> Result<Option<FinalState<E>>, BlockError> {
        let reader =
            (self.store.open_snapshot(self.shard.0, height).await).map_err(describe_failure)?;
        let addresses = self.addresses.clone();
        let load = move || {
            let (import, master_height) = import_snapshot(reader, addresses.clone())?;
            let (stored_count, count) = (
                addresses.count_addresses(),
                import.manifest().header().account_count,
            );
            if stored_count < count {
                tracing::warn!(file_name = ?addresses, stored_count, count, height, "address file is too short");
                return Ok(None);
            }
            import.assume_stored_addresses();
            Ok(Some(FinalState {
                state: import.finish()?,
                master_height,
            }))
        };
        run_restore_job(Some(runtime), load).await
    }

    /// Like [`Self::load_snapshot`], from a read-only store. It checks every address at once.
    pub async fn read_snapshot<E: Executor>(
        &self,
        height: u64,
    ) -> Result<FinalState<E>, BlockError> {
        let reader =
            (self.store.open_snapshot(self.shard.0, height).await).map_err(describe_failure)?;
        // Each state has its own view, because it may go on to create other accounts.
        let addresses = Arc::new(self.store.open_address_file(self.shard.0));
        let (import, master_height) = import_snapshot(reader, addresses)?;
        for number in 0..import.manifest().count_column_chunks() {
            import.check_stored_addresses(number);
        }
        Ok(FinalState {
            state: import.finish()?,
            master_height,
        })
    }

    /// Copies the addresses of `capture`, whose state keeps them elsewhere, to the address file.
    pub fn copy_addresses(&self, capture: &Capture<impl Executor>) -> Result<(), BlockError> {
        let manifest = capture.snapshot.manifest();
        for number in 0..manifest.count_column_chunks() {
            let bytes = capture.snapshot.read_chunk(ChunkId {
                column: Column::Addresses,
                number,
            })?;
            let addresses = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(Address));
            let first_index = manifest.get_account_range(number).start as u32;
            (self.addresses.write_range(first_index, &addresses)).map_err(describe_failure)?;
        }
        Ok(())
    }

    /// Writes `capture`, whose addresses the address file has. Then deletes the files that only the
    /// third newest snapshot needs, and any later snapshot, which a restart could not use.
    pub async fn write_snapshot(&self, capture: Capture<impl Executor>) -> Result<(), StoreError> {
        let (store, shard) = (&self.store, self.shard.0);
        let (height, addresses) = (capture.get_height(), self.addresses.clone());
        let write = move |output: &mut dyn Write| {
            addresses.sync().map_err(std::io::Error::other)?;
            output.write_all(&capture.master_height.to_le_bytes())?;
            capture.snapshot.write_columns(output, &SNAPSHOT_COLUMNS)
        };
        store.write_snapshot(shard, height, write).await?;
        let (heights, unusable_heights): (Vec<_>, Vec<_>) =
            (self.list_snapshots().into_iter()).partition(|other| *other <= height);
        for &old_height in heights.iter().skip(KEPT_SNAPSHOTS).chain(&unusable_heights) {
            store.delete_snapshot(shard, old_height).await?;
        }
        let oldest_height = heights.get(KEPT_SNAPSHOTS - 1).copied().unwrap_or(0);
        for id in store.list_change_files(shard) {
            if id.last_height <= oldest_height {
                store.delete_change_file(id).await?;
            }
        }
        Ok(())
    }

    /// Copies the commit records of some of the first `heights` from `log` to a change file. Returns
    /// its last height and its replay cost, or `None` if the log lacks the first record.
    pub async fn write_changes(
        &self,
        log: &ShardLog,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<(u64, u64)>, StoreError> {
        let records = read_logged_records(log, heights.clone()).await;
        if records.is_empty() {
            return Ok(None);
        }
        let id = ChangeFileId {
            shard: self.shard.0,
            first_height: *heights.start(),
            last_height: heights.start() + records.len() as u64 - 1,
        };
        let payload = encode(&records);
        let cost = compute_change_file_cost(payload.len(), self.store.budget_bytes());
        self.store.write_change_file(id, payload).await?;
        Ok(Some((id.last_height, cost)))
    }

    /// Reads the records at `heights` for a peer, newest first, until they reach `max_bytes`. Returns
    /// `None` if one of those or the oldest is missing. Adds the bytes read in vain to `unused_bytes`.
    pub async fn read_records_backward(
        &self,
        log: &ShardLog,
        heights: RangeInclusive<u64>,
        max_bytes: usize,
        unused_bytes: &mut usize,
    ) -> Option<Vec<Bytes>> {
        let (files, first_height) = (self.store.list_change_files(self.shard.0), *heights.start());
        (find_change_file(&files, first_height).is_some() || log.has_final_block(first_height))
            .then_some(())?;
        // `unsent` ends with the record at the next height.
        let (mut records, mut unsent, mut byte_count) = (Vec::new(), Vec::<FinalRecord>::new(), 0);
        for height in heights.rev() {
            if unsent.is_empty() {
                unsent = read_logged_records(log, height..=height).await;
            }
            if unsent.is_empty() {
                let id = find_change_file(&files, height)?;
                let payload = self.store.read_change_file(id).await.ok()?;
                *unused_bytes += payload.len();
                unsent = decode(&payload).ok()?;
                unsent.truncate((height - id.first_height + 1) as usize);
            }
            let record = unsent.pop()?.record;
            *unused_bytes = unused_bytes.saturating_sub(record.len());
            byte_count += record.len();
            records.push(record);
            if byte_count >= max_bytes {
                break;
            }
        }
        Some(records)
    }

    /// Advances `start` as far as the change files and `log` reach, at most to `max_height`.
    pub async fn apply_records<E: Executor>(
        &self,
        log: &ShardLog,
        start: FinalState<E>,
        max_height: u64,
        runtime: Option<&Runtime>,
    ) -> Result<(FinalState<E>, SaveProgress), BlockError> {
        let mut records = StoredRecords {
            files: self,
            log,
            max_height,
            master_height: start.master_height,
            progress: SaveProgress {
                saved_height: Some(start.state.final_header().height),
                ..SaveProgress::default()
            },
            unread_files: self.store.list_change_files(self.shard.0),
        };
        let Ok(result) = restore_state(start.state, &mut records, runtime).await;
        let end = FinalState {
            state: result?,
            master_height: records.master_height,
        };
        Ok((end, records.progress))
    }
}

/// Imports the chunks of a snapshot, and returns its master height too.
fn import_snapshot<E: Executor>(
    reader: StateFileReader,
    addresses: Arc<AddressFile>,
) -> Result<(StateImport<E>, u64), BlockError> {
    let (mut reader, mut master_height) = (BufReader::new(reader), [0; 8]);
    reader.read_exact(&mut master_height)?;
    let chunks = ChunkReader::with_columns(&mut reader, &SNAPSHOT_COLUMNS)?;
    let import = StateImport::new(chunks.manifest().clone(), addresses);
    chunks.add_chunks(&import)?;
    reader
        .into_inner()
        .verify_checksum()
        .map_err(describe_failure)?;
    Ok((import, u64::from_le_bytes(master_height)))
}

fn describe_failure(reason: impl ToString) -> BlockError {
    BlockError::Storage(reason.to_string())
}

/// The file with the record at `height` that reaches furthest.
fn find_change_file(files: &[ChangeFileId], height: u64) -> Option<ChangeFileId> {
    let has_height = |id: &&ChangeFileId| (id.first_height..=id.last_height).contains(&height);
    (files.iter().filter(has_height).copied()).max_by_key(|id| id.last_height)
}

/// The records of the first `heights`, up to one that is missing or to [`MAX_STEP_BYTES`].
async fn read_logged_records(log: &ShardLog, heights: RangeInclusive<u64>) -> Vec<FinalRecord> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    for height in heights {
        if byte_count < MAX_STEP_BYTES
            && let Some((hash, finality)) = log.read_finality(height).await
            && let Some(body) = log.read_body(height, hash).await
        {
            byte_count += body.record.len();
            records.push(FinalRecord {
                master_height: finality.master_height,
                record: body.record.into(),
            });
        } else {
            break;
        }
    }
    records
}

/// Reads each record from a change file, or else from the log.
struct StoredRecords<'a> {
    files: &'a StateFiles,
    log: &'a ShardLog,
    max_height: u64,
    /// That of the last record.
    master_height: u64,
    progress: SaveProgress,
    unread_files: Vec<ChangeFileId>,
}

impl StoredRecords<'_> {
    async fn read_change_file(&mut self, first_height: u64) -> Option<Vec<FinalRecord>> {
        let store = &self.files.store;
        loop {
            let id = find_change_file(&self.unread_files, first_height)?;
            self.unread_files.retain(|other| *other != id);
            let payload = store.read_change_file(id).await.unwrap_or_default();
            let is_complete = |records: &Vec<FinalRecord>| {
                records.len() as u64 == id.last_height - id.first_height + 1
            };
            let Some(mut records) = decode(&payload).ok().filter(is_complete) else {
                tracing::warn!(
                    shard = id.shard,
                    first_height,
                    "skipped a damaged change file"
                );
                continue;
            };
            let progress = &mut self.progress;
            progress.change_file_cost +=
                compute_change_file_cost(payload.len(), store.budget_bytes());
            if progress.saved_height == Some(first_height - 1) {
                progress.saved_height = Some(id.last_height);
            }
            records.truncate((id.last_height.min(self.max_height) - id.first_height + 1) as usize);
            return Some(records.split_off((first_height - id.first_height) as usize));
        }
    }
}

impl BlockSource for StoredRecords<'_> {
    type Error = Infallible;

    async fn read_records(&mut self, first_height: u64) -> Result<Vec<Bytes>, Infallible> {
        if first_height > self.max_height {
            return Ok(Vec::new());
        }
        let records = match self.read_change_file(first_height).await {
            Some(records) => records,
            None => {
                let records = read_logged_records(self.log, first_height..=self.max_height).await;
                let get_cost = |entry: &FinalRecord| entry.record.len() as u64 + BLOCK_READ_COST;
                self.progress.log_cost += records.iter().map(get_cost).sum::<u64>();
                records
            }
        };
        self.master_height = (records.last()).map_or(self.master_height, |last| last.master_height);
        Ok(records.into_iter().map(|entry| entry.record).collect())
    }
}
