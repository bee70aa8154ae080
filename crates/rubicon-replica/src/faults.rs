//! The fault hook on slice delivery. Only a test chain's admin endpoint can set it.

use std::time::Duration;

use rubicon_types::{ShardId, ShardSet};

use crate::process::Process;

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

/// Whether a delivery reaches the shard. Waits while the delivery is held.
pub(crate) async fn pass_delivery(
    process: &Process,
    source: ShardId,
    destination: ShardId,
    master_height: u64,
) -> bool {
    let is_affected = |fault: &SliceFault| {
        fault.destinations.contains(destination) && fault.sources.contains(source)
    };
    let fault = process.slice_fault.borrow().filter(is_affected);
    match fault {
        None => true,
        Some(fault) if fault.discards => false,
        Some(_) => {
            // Polling releases concurrent deliveries in a reproducible order; a `watch` would not.
            while process
                .slice_fault
                .borrow()
                .as_ref()
                .is_some_and(is_affected)
            {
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
