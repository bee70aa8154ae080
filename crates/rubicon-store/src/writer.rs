//! Writes the queued records to segment files, with group commit.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use rubicon_runtime::Runtime;
use rubicon_types::Hash;
use tokio::sync::Notify;

use crate::{
    Disk, DiskFile, Location, RecordKey, Result,
    completeness::mark_segment,
    error::IoContext,
    file_name::FileName,
    queue::Batch,
    record::{INDEX_KIND, SYNC_MARKER_KIND, SegmentId, SegmentIndex},
    recovery::{Recovery, Segment},
    store::StoreState,
    synced_length::SyncedLength,
};

/// Data is handed to the device in aligned steps of this size between syncs, so that a sync has
/// little left to write (`journal/decisions/storage/log-writes.md`).
const WRITEBACK_STEP_BYTES: u64 = 128 << 10;
/// Each wake-up, write and request to the device has a fixed cost. So after an append has woken the
/// writer, only a sync does for this long.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
/// Smaller payloads are copied into one buffer, which saves system calls.
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// The segment that is being appended to.
pub(crate) struct SegmentWriter {
    pub id: SegmentId,
    name: String,
    file: Arc<dyn DiskFile>,
    records: Vec<(RecordKey, Location)>,
    /// Encoded records that belong at `written_bytes`.
    buffer: Vec<u8>,
    pub written_bytes: u64,
    writeback_bytes: u64,
}

impl SegmentWriter {
    fn new(id: SegmentId, file: Arc<dyn DiskFile>, length_bytes: u64) -> Self {
        Self {
            id,
            name: id.to_file_name(),
            file,
            records: Vec::new(),
            buffer: Vec::new(),
            written_bytes: length_bytes,
            writeback_bytes: length_bytes,
        }
    }

    fn create(disk: &dyn Disk, id: SegmentId) -> Result<Self> {
        let name = id.to_file_name();
        let file = disk.create_file(&name).with_context("create", &name)?;
        mark_segment(disk, id)?;
        disk.sync_directory()
            .with_context("sync the directory of", &name)?;
        Ok(Self::new(id, file, 0))
    }

    /// Continues the last segment, or creates the first one with `salt`.
    ///
    /// Recovered records may have been only in the page cache, so this makes them durable.
    pub fn resume(
        disk: &dyn Disk,
        recovery: &mut Recovery,
        chain_id: Hash,
        salt: u64,
    ) -> Result<Self> {
        if !recovery.has_version_marker {
            let name = FileName::VersionMarker.to_string();
            disk.create_file(&name).with_context("create", &name)?;
        }
        // Both branches sync the directory, so the version marker is durable before any new record.
        let mut writer = match recovery.segments.last_key_value() {
            Some((_, &segment)) => Self::reopen(disk, segment, &recovery.records)?,
            None => Self::create(disk, SegmentId { number: 0, salt })?,
        };
        // The marker names the chain, and must be durable even if no record follows.
        let marker = RecordKey::new_internal(SYNC_MARKER_KIND, writer.written_bytes, chain_id);
        writer.write_record(marker, &[])?;
        writer.sync()?;
        let segment = Segment {
            id: writer.id,
            length_bytes: writer.written_bytes,
        };
        recovery.segments.insert(writer.id.number, segment);
        Ok(writer)
    }

    fn reopen(
        disk: &dyn Disk,
        segment: Segment,
        records: &[(RecordKey, Location)],
    ) -> Result<Self> {
        let name = segment.id.to_file_name();
        let file = disk.open_file(&name).with_context("open", &name)?;
        let file_bytes = file.get_length().with_context("stat", &name)?;
        if file_bytes > segment.length_bytes {
            let cut_bytes = file_bytes - segment.length_bytes;
            tracing::warn!(
                file_name = name,
                cut_bytes,
                "cutting the torn tail of the log"
            );
            file.truncate(segment.length_bytes)
                .with_context("truncate", &name)?;
        }
        let mut writer = Self::new(segment.id, file, segment.length_bytes);
        let start = records.partition_point(|(_, location)| location.segment < segment.id.number);
        writer.records = records[start..].to_vec();
        writer.sync()?;
        disk.sync_directory()
            .with_context("sync the directory of", &name)?;
        Ok(writer)
    }

    fn get_next_offset(&self) -> u32 {
        (self.written_bytes + self.buffer.len() as u64) as u32
    }

    fn write_record(&mut self, key: RecordKey, payload: &[u8]) -> Result<()> {
        let offset = self.get_next_offset();
        if !key.is_internal() {
            let length_bytes = payload.len() as u32;
            self.records.push((
                key,
                Location {
                    segment: self.id.number,
                    offset,
                    length_bytes,
                },
            ));
        }
        self.buffer
            .extend_from_slice(&self.id.encode_header(offset, key, payload));
        if payload.len() < WRITE_BUFFER_BYTES {
            self.buffer.extend_from_slice(payload);
        } else {
            self.flush_buffer()?;
            self.file
                .write_at(self.written_bytes, payload)
                .with_context("write", &self.name)?;
            self.written_bytes += payload.len() as u64;
        }
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.flush_buffer()?;
        }
        Ok(())
    }

    fn flush_buffer(&mut self) -> Result<()> {
        if !self.buffer.is_empty() {
            self.file
                .write_at(self.written_bytes, &self.buffer)
                .with_context("write", &self.name)?;
            self.written_bytes += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }

    fn start_writeback(&mut self) -> Result<()> {
        let end = self.written_bytes / WRITEBACK_STEP_BYTES * WRITEBACK_STEP_BYTES;
        if end > self.writeback_bytes {
            self.file
                .start_writeback(self.writeback_bytes..end)
                .with_context("write", &self.name)?;
            self.writeback_bytes = end;
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        self.flush_buffer()?;
        self.writeback_bytes = self.written_bytes;
        self.file.sync().with_context("sync", &self.name)
    }

    fn seal(&mut self, chain_id: Hash) -> Result<()> {
        let records = std::mem::take(&mut self.records);
        let index = SegmentIndex {
            records,
            index_offset: self.get_next_offset(),
        };
        let payload = borsh::to_vec(&index).with_context("encode the index of", &self.name)?;
        self.write_record(RecordKey::new_internal(INDEX_KIND, 0, chain_id), &payload)?;
        self.sync()?;
        // The next segment reuses these pages. New ones can be slow to get (`journal/decisions/runtime/allocator.md`).
        self.file.evict_from_cache();
        Ok(())
    }
}

/// Wakes the writer for the appended records, at most once per [`WRITE_INTERVAL`].
pub(crate) async fn pace_writer(shared: Weak<StoreState>, appends: Arc<Notify>, runtime: Runtime) {
    loop {
        appends.notified().await;
        match shared.upgrade() {
            Some(shared) if shared.queue.lock().check_writable().is_ok() => {
                shared.writer_wakeup.notify_one()
            }
            _ => return,
        }
        runtime.sleep(WRITE_INTERVAL).await;
    }
}

/// Serves the queue until it is stopped and empty, or an I/O error occurs.
pub(crate) async fn run_writer(
    shared: Arc<StoreState>,
    runtime: Runtime,
    mut segment: SegmentWriter,
    mut synced_length: SyncedLength,
) {
    loop {
        let (batch, is_stopped) = {
            let queue = shared.queue.lock();
            (queue.peek_batch(), queue.check_writable().is_err())
        };
        match batch {
            Some(batch) => {
                let write = write_batch(&shared, &runtime, &mut segment, &mut synced_length, batch);
                if let Err(error) = write.await {
                    shared.fail(error);
                    break;
                }
            }
            None if is_stopped => break,
            None => shared.writer_wakeup.notified().await,
        }
    }
}

async fn write_batch(
    shared: &StoreState,
    runtime: &Runtime,
    segment: &mut SegmentWriter,
    synced_length: &mut SyncedLength,
    batch: Batch,
) -> Result<()> {
    for record in &batch.records {
        if record.location.segment != segment.id.number {
            let id = shared.queue.lock().segments[&record.location.segment].id;
            segment.seal(shared.chain_id)?;
            *segment = SegmentWriter::create(&*shared.disk, id)?;
            shared.pruning.set_written_segment(id.number);
        }
        assert_eq!(record.location.offset, segment.get_next_offset());
        segment.write_record(record.key, &record.payload)?;
        segment.start_writeback()?;
    }
    segment.flush_buffer()?;
    shared.queue.lock().complete_write(&batch);
    if !batch.needs_sync {
        return segment.start_writeback();
    }
    let start_us = runtime.monotonic_us();
    shared.wait_for_simulated_sync().await;
    segment.sync()?;
    synced_length.record_length(&*shared.disk, segment.id, segment.written_bytes)?;
    let mut queue = shared.queue.lock();
    queue.push_sync_marker(segment.id.number, segment.written_bytes);
    queue.complete_sync(&batch);
    drop(queue);
    let elapsed_s = runtime.monotonic_us().saturating_sub(start_us) as f64 / 1e6;
    metrics::histogram!("rubicon_store_sync_seconds").record(elapsed_s);
    Ok(())
}
