//! Records outside the log how much of it was synced, so that a truncation shows after a crash too.
//!
//! The file is overwritten after each sync of the log and before that is acknowledged, so it never
//! overstates. Its own sync runs in the background, and delays no commit.

use std::sync::{Arc, Weak};

use rubicon_runtime::Runtime;
use rubicon_types::encode;
use tokio::sync::mpsc;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Disk, DiskFile, Result, completeness::compute_origin_marker, error::IoContext,
    record::SegmentId, store::StoreState,
};

const FILE_NAME: &str = "synced_length";
const FILE_BYTES: usize = 2 * size_of::<u64>();

/// The checksum covers the segment's identity, so the file says nothing about a copy, which may
/// have been made while the log grew.
fn encode_length(id: SegmentId, fingerprint: u64, length_bytes: u64) -> Vec<u8> {
    let checksum = xxh3_64(&encode(&(id.number, id.salt, fingerprint, length_bytes)));
    encode(&(length_bytes, checksum))
}

fn open_file(disk: &dyn Disk) -> Result<Option<Arc<dyn DiskFile>>> {
    match disk.open_file(FILE_NAME).with_context("open", FILE_NAME) {
        Err(error) if error.is_file_not_found() => Ok(None),
        result => result.map(Some),
    }
}

/// The synced length of the segment `id`, if the file is intact and describes that segment.
pub(crate) fn read_synced_length(disk: &dyn Disk, id: SegmentId) -> Result<Option<u64>> {
    let Some(file) = open_file(disk)? else {
        return Ok(None);
    };
    let bytes = (file.read_at(0, FILE_BYTES)).with_context("read", FILE_NAME)?;
    let fingerprint = compute_origin_marker(disk, id)?.fingerprint;
    let length_bytes = bytes.first_chunk().copied().map(u64::from_le_bytes);
    Ok(length_bytes.filter(|&length_bytes| bytes == encode_length(id, fingerprint, length_bytes)))
}

pub(crate) struct SyncedLength {
    file: Arc<dyn DiskFile>,
    /// The last recorded segment, and the fingerprint of its origin marker.
    segment: Option<(SegmentId, u64)>,
    sync_requests: mpsc::Sender<()>,
}

impl SyncedLength {
    /// Durably records `length_bytes` of the segment `id`. The caller syncs the directory, and passes
    /// the receiver to [`Self::spawn_syncs`].
    pub fn open(
        disk: &dyn Disk,
        id: SegmentId,
        length_bytes: u64,
    ) -> Result<(Self, mpsc::Receiver<()>)> {
        // An existing file keeps its block, which a full disk may not allocate again.
        let file = match open_file(disk)? {
            Some(file) => file,
            None => (disk.create_file(FILE_NAME)).with_context("create", FILE_NAME)?,
        };
        let (sync_requests, receiver) = mpsc::channel(1);
        let mut synced_length = Self {
            file,
            segment: None,
            sync_requests,
        };
        synced_length.write_length(disk, id, length_bytes)?;
        synced_length.file.sync().with_context("sync", FILE_NAME)?;
        Ok((synced_length, receiver))
    }

    /// Syncs the file after each [`Self::record_length`], until `self` is dropped.
    pub fn spawn_syncs(
        &self,
        runtime: &Runtime,
        shared: &Arc<StoreState>,
        mut requests: mpsc::Receiver<()>,
    ) {
        let (file, is_blocking) = (self.file.clone(), shared.disk.is_blocking());
        // A sync in progress must not keep the directory locked.
        let (shared, task_runtime) = (Arc::downgrade(shared), runtime.clone());
        runtime.spawn("store_synced_length", async move {
            while requests.recv().await.is_some() {
                let file = file.clone();
                let result = match is_blocking {
                    true => task_runtime.run_blocking(move || file.sync()).await,
                    false => file.sync(),
                };
                if let Err(error) = result.with_context("sync", FILE_NAME) {
                    return drop(Weak::upgrade(&shared).map(|shared| shared.fail(error)));
                }
            }
        });
    }

    /// States that the first `length_bytes` of the segment `id` are durable.
    pub fn record_length(
        &mut self,
        disk: &dyn Disk,
        id: SegmentId,
        length_bytes: u64,
    ) -> Result<()> {
        self.write_length(disk, id, length_bytes)?;
        // A full channel holds a request that covers this write.
        let _ = self.sync_requests.try_send(());
        Ok(())
    }

    fn write_length(&mut self, disk: &dyn Disk, id: SegmentId, length_bytes: u64) -> Result<()> {
        let fingerprint = match self.segment {
            Some((known_id, fingerprint)) if known_id == id => fingerprint,
            _ => compute_origin_marker(disk, id)?.fingerprint,
        };
        self.segment = Some((id, fingerprint));
        let bytes = encode_length(id, fingerprint, length_bytes);
        (self.file.write_at(0, &bytes)).with_context("write", FILE_NAME)
    }
}
