//! The fault hook on slice delivery. Only a test chain's admin endpoint can set it.

use std::time::Duration;

use parking_lot::RwLock;
use rubicon_types::{ShardId, ShardSet};

use crate::config::ReplicaConfig;

const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Withholds the slices from `sources` to `destinations`, wherever they come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceFault {
    /// The shards whose inbound slices are withheld.
    pub destinations: ShardSet,
    /// The shards whose slices are withheld.
    pub sources: ShardSet,
    /// Discards deliveries if true. Otherwise holds them, and then releases the newest first.
    pub discards: bool,
}

#[derive(Default)]
pub(crate) struct SliceFaults(RwLock<Vec<SliceFault>>);

impl SliceFaults {
    pub fn replace(&self, faults: Vec<SliceFault>) {
        *self.0.write() = faults;
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().is_empty()
    }

    /// Whether a delivery reaches the shard. Waits while the delivery is held.
    pub async fn pass_delivery(
        &self,
        process: &ReplicaConfig,
        source: ShardId,
        destination: ShardId,
        master_height: u64,
    ) -> bool {
        // `None` if no fault applies, and otherwise whether any of them discards.
        let find_effect = || {
            (self.0.read().iter())
                .filter(|fault| {
                    fault.destinations.contains(destination) && fault.sources.contains(source)
                })
                .map(|fault| fault.discards)
                .max()
        };
        match find_effect() {
            None => true,
            Some(true) => false,
            Some(false) => {
                // Polling releases concurrent deliveries in a reproducible order; a `watch` would not.
                while find_effect().is_some() {
                    process.runtime.sleep(RELEASE_POLL_INTERVAL).await;
                }
                let age = process
                    .master
                    .watch_state()
                    .borrow()
                    .height
                    .saturating_sub(master_height);
                process.runtime.sleep(Duration::from_millis(age)).await;
                true
            }
        }
    }
}
