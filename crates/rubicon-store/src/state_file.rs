//! The framing of snapshots and change files: the payload, then a checksum that also covers the
//! chain, the shard and the heights.

use std::{
    io::{self, BufWriter, Read, Write},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use xxhash_rust::xxh3::Xxh3;

use crate::{
    DiskFile, Result, Store, StoreError, error::IoContext, file_name::FileName, store::StoreState,
};

const CHECKSUM_BYTES: u64 = size_of::<u64>() as u64;
/// At most one chunk is queued at the device, which bounds the delay that a log sync sees.
const CHUNK_BYTES: usize = 512 << 10;
/// A pruning may wait for a file of up to this size, so only the rest of a file backs off.
const UNTHROTTLED_BYTES: u64 = 16 << 20;
/// A chunk that takes longer than the rate limit allows is followed by a pause of this many times its duration.
const BACKOFF_FACTOR: u32 = 3;

impl Store {
    pub(crate) async fn write_state_file(
        &self,
        name: FileName,
        write_payload: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        // The guard moves into the closure, which keeps running if this future is dropped.
        let (lock, partial_name) = match name {
            // A pruning waits for change files, so they do not wait for a large snapshot.
            FileName::Changes(_) => (&self.shared.change_file_lock, FileName::PartialChanges),
            _ => (&self.shared.snapshot_lock, FileName::PartialSnapshot),
        };
        let guard = lock.clone().lock_owned().await;
        self.shared.wait_for_simulated_sync().await;
        let write = move |shared: &StoreState| {
            let _guard = guard;
            shared.queue.lock().check_writable()?;
            let result = write_file(shared, name, partial_name, write_payload);
            if result.is_err() {
                // The next start may wait for this space before it opens the store.
                let _ = shared.remove_file(&partial_name.to_string());
            }
            result.map_err(|error| shared.fail(error))?
        };
        self.shared.run_io(write).await
    }

    pub(crate) async fn open_state_file(&self, name: FileName) -> Result<StateFileReader> {
        let shared = self.shared.clone();
        let open = move |_: &StoreState| {
            let file_name = name.to_string();
            let Some(file) = shared.open_file(&file_name)? else {
                return Err(StoreError::FileNotFound { file_name });
            };
            let file_bytes = (file.get_length().with_context("stat", &file_name))
                .map_err(|error| shared.fail(error))?;
            Ok(StateFileReader {
                hasher: Box::new(create_hasher(&shared, name)),
                offset: 0,
                payload_bytes: file_bytes.saturating_sub(CHECKSUM_BYTES),
                shared,
                file,
                file_name,
            })
        };
        self.shared.run_io(open).await
    }

    pub(crate) async fn read_state_file(&self, name: FileName) -> Result<bytes::Bytes> {
        let mut reader = self.open_state_file(name).await?;
        let read = move |_: &StoreState| {
            let payload = reader.read_bytes(usize::MAX)?;
            reader.verify_checksum().map(|()| payload)
        };
        self.shared.run_io(read).await
    }

    pub(crate) async fn delete_state_file(&self, name: FileName) -> Result<()> {
        self.shared.queue.lock().check_writable()?;
        let delete = move |shared: &StoreState| {
            shared.state_files.lock().remove(&name);
            (shared.remove_file(&name.to_string())).map_err(|error| shared.fail(error))
        };
        self.shared.run_io(delete).await
    }
}

/// Reads the payload of a snapshot. Its calls block, and an I/O error fails the store.
///
/// The bytes are unverified until [`verify_checksum`](Self::verify_checksum) has succeeded.
pub struct StateFileReader {
    shared: Arc<StoreState>,
    file: Arc<dyn DiskFile>,
    file_name: String,
    hasher: Box<Xxh3>,
    offset: u64,
    payload_bytes: u64,
}

impl StateFileReader {
    /// Returns the size of the payload.
    pub fn get_payload_bytes(&self) -> u64 {
        self.payload_bytes
    }

    /// Checks the bytes that were read.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::FileDamaged`] unless they are the whole, intact payload.
    pub fn verify_checksum(self) -> Result<()> {
        let (file, file_name) = (&*self.file, self.file_name);
        let checksum =
            (self.shared).read_file(file, &file_name, self.offset, CHECKSUM_BYTES as usize + 1)?;
        if checksum != self.hasher.digest().to_le_bytes()[..] {
            tracing::error!(file_name, "state file is damaged");
            metrics::counter!("rubicon_store_damage_total").increment(1);
            return Err(StoreError::FileDamaged { file_name });
        }
        Ok(())
    }

    fn read_bytes(&mut self, max_length: usize) -> Result<bytes::Bytes> {
        let length = (self.payload_bytes - self.offset).min(max_length as u64) as usize;
        let bytes = (self.shared).read_file(&*self.file, &self.file_name, self.offset, length)?;
        self.hasher.update(&bytes);
        self.offset += bytes.len() as u64;
        Ok(bytes)
    }
}

impl Read for StateFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.read_bytes(buffer.len()).map_err(io::Error::other)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

fn create_hasher(shared: &StoreState, name: FileName) -> Xxh3 {
    let (shard, heights) = match name {
        FileName::Snapshot { shard, height } => (shard, vec![height]),
        FileName::Changes(id) => (id.shard, vec![id.first_height, id.last_height]),
        _ => unreachable!("{name} is neither a snapshot nor a change file"),
    };
    let mut hasher = Xxh3::new();
    hasher.update(&shared.chain_id.0);
    hasher.update(&[shard]);
    for height in heights {
        hasher.update(&height.to_le_bytes());
    }
    hasher
}

/// The outer error comes from the disk, and the inner error from `write_payload`.
fn write_file(
    shared: &StoreState,
    file_name: FileName,
    partial_name: FileName,
    write_payload: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> Result<Result<()>> {
    let partial_name = partial_name.to_string();
    let name = file_name.to_string();
    let file = shared
        .disk
        .create_file(&partial_name)
        .with_context("create", &name)?;
    let mut writer = PacedWriter {
        file: &*file,
        hasher: create_hasher(shared, file_name),
        written_bytes: 0,
        bytes_per_s: Some(shared.config.snapshot_bytes_per_s.max(1))
            .filter(|rate| *rate < u64::MAX && shared.disk.is_blocking()),
        next_write_time: Instant::now(),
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
    shared.state_files.lock().insert(file_name);
    evict_older_snapshots(shared, file_name);
    metrics::counter!("rubicon_store_snapshot_bytes_total").increment(writer.written_bytes);
    Ok(Ok(()))
}

/// Only the newest snapshot of a shard speeds up a restart. The others would displace addresses from the page cache.
fn evict_older_snapshots(shared: &StoreState, newest: FileName) {
    let FileName::Snapshot { shard, height } = newest else {
        return;
    };
    let older = FileName::Snapshot { shard, height: 0 }..FileName::Snapshot { shard, height };
    let names = Vec::from_iter(shared.state_files.lock().range(older).copied());
    for name in names {
        if let Ok(file) = shared.disk.open_file(&name.to_string()) {
            file.evict_from_cache();
        }
    }
}

/// The time from the start of the write of `range` to that of the next. The write took `duration`.
fn compute_write_interval(range: Range<u64>, bytes_per_s: u64, duration: Duration) -> Duration {
    let interval = Duration::from_secs_f64((range.end - range.start) as f64 / bytes_per_s as f64);
    let chunk_interval = Duration::from_secs_f64(CHUNK_BYTES as f64 / bytes_per_s as f64);
    match range.start >= UNTHROTTLED_BYTES && duration > chunk_interval {
        true => duration * (1 + BACKOFF_FACTOR),
        false => interval,
    }
}

/// Writes one chunk at a time, and waits for the device and the rate limit. It does not make up for a delay.
struct PacedWriter<'a> {
    file: &'a dyn DiskFile,
    hasher: Xxh3,
    written_bytes: u64,
    /// The rate limit. A simulated disk has none.
    bytes_per_s: Option<u64>,
    next_write_time: Instant,
    disk_error: Option<io::Error>,
}

impl PacedWriter<'_> {
    fn write_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        let range = self.written_bytes..self.written_bytes + chunk.len() as u64;
        std::thread::sleep(
            self.next_write_time
                .saturating_duration_since(Instant::now()),
        );
        let start_time = Instant::now();
        self.file.write_at(range.start, chunk)?;
        self.file.wait_for_writeback(0..range.start)?;
        self.file.start_writeback(range.clone())?;
        self.hasher.update(chunk);
        self.written_bytes = range.end;
        if let Some(bytes_per_s) = self.bytes_per_s {
            self.next_write_time =
                start_time + compute_write_interval(range, bytes_per_s, start_time.elapsed());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_file_backs_off_from_a_slow_device() {
        let cases = [(0, 20), (UNTHROTTLED_BYTES, 7), (UNTHROTTLED_BYTES, 20)];
        let intervals_ms = cases.map(|(start, duration_ms)| {
            let (range, duration) = (
                start..start + CHUNK_BYTES as u64,
                Duration::from_millis(duration_ms),
            );
            compute_write_interval(range, 64 << 20, duration).as_millis()
        });
        assert_eq!(intervals_ms, [7, 7, 80]);
    }
}
