//! The state of one shard's snapshot transfers.

use std::collections::BTreeSet;

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_types::NodeId;

/// The snapshot that peers are downloading. It is in memory, so rotation on disk cannot cut a download short.
pub(crate) struct ServedSnapshot {
    pub height: u64,
    pub bytes: Bytes,
    pub was_requested: bool,
    /// The peers that have started a download, and not requested its last chunk.
    pub readers: BTreeSet<NodeId>,
}

pub(crate) struct SnapshotTransfer {
    pub served: tokio::sync::Mutex<Option<ServedSnapshot>>,
    /// The provider of the last snapshot. The next download starts with the one after it.
    pub last_provider: Mutex<Option<NodeId>>,
    /// Multiplies the time that a download may take.
    pub download_time_factor: Mutex<u64>,
}

impl Default for SnapshotTransfer {
    fn default() -> Self {
        Self {
            served: Default::default(),
            last_provider: Mutex::default(),
            download_time_factor: Mutex::new(1),
        }
    }
}
