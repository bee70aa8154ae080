//! Snapshot files: the payload, then a checksum that also covers the chain, shard and height.

use std::{
    io::{self, BufWriter, Write},
    time::{Duration, Instant},
};

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    DiskFile, Result, Store, StoreError, error::IoContext, file_name::FileName, store::StoreState,
};

const CHECKSUM_BYTES: usize = size_of::<u64>();
/// At most one chunk is queued at the device, which bounds the delay that a log sync sees.
const CHUNK_BYTES: usize = 512 << 10;

impl Store {
    /// Stores what `write_payload` writes, atomically and durably, replacing any snapshot with the
    /// same shard and height. Snapshots are written one at a time, at a limited rate.
    ///
    /// # Errors
    ///
    /// Returns the error of `write_payload` or of the disk. A disk error also fails the store.
    pub async fn write_snapshot(
        &self,
        shard: u8,
        height: u64,
        write_payload: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        // The guard moves into the closure, which keeps running if this future is dropped.
        let guard = self.shared.snapshot_lock.clone().lock_owned().await;
        self.shared.wait_for_simulated_sync().await;
        let write = move |shared: &StoreState| {
            let _guard = guard;
            shared.queue.lock().check_writable()?;
            let result = write_snapshot_file(shared, shard, height, write_payload);
            if result.is_err() {
                // The next start may wait for this space before it opens the store.
                let _ = shared.remove_file(&FileName::PartialSnapshot.to_string());
            }
            result.map_err(|error| shared.fail(error))?
        };
        self.shared.run_io(write).await
    }

    /// Returns the heights of the shard's snapshots, in ascending order.
    pub fn list_snapshots(&self, shard: u8) -> Vec<u64> {
        let snapshots = self.shared.snapshots.lock();
        snapshots
            .range((shard, 0)..=(shard, u64::MAX))
            .map(|&(_, height)| height)
            .collect()
    }

    /// Returns a snapshot's payload after verifying its checksum.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::SnapshotNotFound`], [`StoreError::SnapshotDamaged`] or an I/O error,
    /// which fails the store.
    pub async fn read_snapshot(&self, shard: u8, height: u64) -> Result<Bytes> {
        let read = move |shared: &StoreState| {
            let name = FileName::Snapshot { shard, height }.to_string();
            let file = shared.open_file(&name)?;
            let file = file.ok_or(StoreError::SnapshotNotFound { shard, height })?;
            let file_bytes = (file.get_length().with_context("stat", &name))
                .map_err(|error| shared.fail(error))?;
            let payload_length = (file_bytes as usize).saturating_sub(CHECKSUM_BYTES);
            let mut payload =
                shared.read_file(&*file, &name, 0, payload_length + CHECKSUM_BYTES)?;
            let checksum = payload.split_off(payload_length.min(payload.len()));
            let mut hasher = create_hasher(shared, shard, height);
            hasher.update(&payload);
            if checksum != hasher.digest().to_le_bytes()[..] {
                tracing::error!(shard, height, "snapshot is damaged");
                metrics::counter!("rubicon_store_damage_total").increment(1);
                return Err(StoreError::SnapshotDamaged { shard, height });
            }
            Ok(payload)
        };
        self.shared.run_io(read).await
    }

    /// Deletes a snapshot if it exists. A crash may undo the deletion.
    pub async fn delete_snapshot(&self, shard: u8, height: u64) -> Result<()> {
        self.shared.queue.lock().check_writable()?;
        let delete = move |shared: &StoreState| {
            shared.snapshots.lock().remove(&(shard, height));
            let name = FileName::Snapshot { shard, height }.to_string();
            shared
                .remove_file(&name)
                .map_err(|error| shared.fail(error))
        };
        self.shared.run_io(delete).await
    }
}

fn create_hasher(shared: &StoreState, shard: u8, height: u64) -> Xxh3 {
    let mut hasher = Xxh3::new();
    hasher.update(&shared.chain_id.0);
    hasher.update(&[shard]);
    hasher.update(&height.to_le_bytes());
    hasher
}

/// The outer error comes from the disk, and the inner error from `write_payload`.
fn write_snapshot_file(
    shared: &StoreState,
    shard: u8,
    height: u64,
    write_payload: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<Result<()>> {
    let partial_name = FileName::PartialSnapshot.to_string();
    let name = FileName::Snapshot { shard, height }.to_string();
    let file = shared
        .disk
        .create_file(&partial_name)
        .with_context("create", &name)?;
    let mut writer = PacedWriter {
        file: &*file,
        hasher: create_hasher(shared, shard, height),
        written_bytes: 0,
        rate_limit: shared
            .disk
            .is_blocking()
            .then(|| (Instant::now(), shared.config.snapshot_bytes_per_s.max(1))),
        disk_error: None,
    };
    let mut buffered = BufWriter::with_capacity(CHUNK_BYTES, &mut writer);
    let payload_result = write_payload(&mut buffered).and_then(|()| buffered.flush());
    drop(buffered);
    writer
        .disk_error
        .map_or(Ok(()), Err)
        .with_context("write", &name)?;
    if payload_result.is_err() {
        shared.remove_file(&partial_name)?;
        return Ok(payload_result.with_context("encode", &name));
    }
    let checksum = writer.hasher.digest().to_le_bytes();
    file.write_at(writer.written_bytes, &checksum)
        .with_context("write", &name)?;
    file.sync().with_context("sync", &name)?;
    shared
        .disk
        .rename_file(&partial_name, &name)
        .with_context("rename", &name)?;
    shared
        .disk
        .sync_directory()
        .with_context("sync the directory of", &name)?;
    shared.snapshots.lock().insert((shard, height));
    metrics::counter!("rubicon_store_snapshot_bytes_total").increment(writer.written_bytes);
    Ok(Ok(()))
}

/// Writes one chunk at a time, and waits for the device and the rate limit after each.
struct PacedWriter<'a> {
    file: &'a dyn DiskFile,
    hasher: Xxh3,
    written_bytes: u64,
    /// The start time and the limit in bytes per second. A simulated disk has none.
    rate_limit: Option<(Instant, u64)>,
    disk_error: Option<io::Error>,
}

impl PacedWriter<'_> {
    fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        let range = self.written_bytes..self.written_bytes + chunk.len() as u64;
        self.file.write_at(range.start, chunk)?;
        self.file.wait_for_writeback(0..range.start)?;
        self.file.start_writeback(range.clone())?;
        self.hasher.update(chunk);
        self.written_bytes = range.end;
        if let Some((start_time, bytes_per_s)) = self.rate_limit {
            let minimum_duration = Duration::from_secs_f64(range.start as f64 / bytes_per_s as f64);
            std::thread::sleep(minimum_duration.saturating_sub(start_time.elapsed()));
        }
        Ok(())
    }
}

impl Write for PacedWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.write_chunk(chunk)
            .map_err(|error| self.disk_error.insert(error).kind())?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
