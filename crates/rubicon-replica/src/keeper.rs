//! Keeps an intact copy of what the chain still needs of this process.
//!
//! A keeper fetches the objects that the log lacks. It reads the stored ones again after any damage and
//! periodically, so that they are repaired while a peer still has a copy. Each collection has its own
//! keeper, so an object that no peer sends delays no other collection.

use std::time::Duration;

use rubicon_shard::MissingSlice;
use rubicon_store::StoreError;
use rubicon_types::{MonotonicMs, TICK_MS};

use crate::process::Process;

const POLL_INTERVAL: Duration = Duration::from_millis(TICK_MS / 2);
const MIN_PAUSE_MS: u64 = 10_000;
const MAX_PAUSE_MS: u64 = 86_400_000;
/// Between those bounds, the pause after a scrub is this multiple of its duration.
const PAUSE_FACTOR: u64 = 50;

/// What a pass over a collection does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PassKind {
    /// Fetches the objects that the log's index lacks.
    Fetch,
    /// Also reads the stored ones. A failed read removes its record from the index.
    Scrub,
    /// The same without a sign of damage, so it may skip new objects.
    PeriodicScrub,
}

/// The needed master blocks, or the needed outgoing slices of one shard.
pub(crate) trait Collection {
    /// Waits until the process knows which objects are needed.
    async fn wait_until_current(&self) -> Result<(), StoreError>;

    /// Whether every needed object is known to be intact and durable. A pass that finds one missing
    /// makes this false at once.
    fn is_complete(&self) -> bool;

    /// Returns the oldest object that no peer has sent.
    async fn restore_objects(&self, kind: PassKind) -> Option<MissingSlice>;

    /// Records that the objects up to `master_height` are intact and durable.
    fn mark_complete(&self, master_height: u64);
}

/// Runs until the store fails.
pub(crate) async fn keep_collection(
    process: &Process,
    collection: impl Collection,
) -> Result<(), StoreError> {
    let (store, runtime) = (&process.store, &process.runtime);
    let (mut scrub_at_ms, mut scrubbed_damage_count, mut logged_object) =
        (MonotonicMs::ZERO, None, None);
    loop {
        collection.wait_until_current().await?;
        let (started_at_ms, master_height) =
            (runtime.monotonic_ms(), process.master.get_state().height);
        let (damage_count, was_complete) =
            (store.count_damaged_records(), collection.is_complete());
        let has_new_damage = scrubbed_damage_count.replace(damage_count) != Some(damage_count);
        let kind = match (started_at_ms >= scrub_at_ms, was_complete) {
            _ if has_new_damage => Some(PassKind::Scrub),
            (true, true) => Some(PassKind::PeriodicScrub),
            (true, false) => Some(PassKind::Scrub),
            (false, false) => Some(PassKind::Fetch),
            (false, true) => None,
        };
        if let Some(kind) = kind {
            let missing_object = collection.restore_objects(kind).await;
            let is_local = was_complete && collection.is_complete();
            if kind != PassKind::Fetch {
                // The duration of a scrub that has waited for peers overstates its cost.
                let now_ms = runtime.monotonic_ms();
                let pause_ms = (now_ms - started_at_ms) * if is_local { PAUSE_FACTOR } else { 1 };
                scrub_at_ms = now_ms + pause_ms.clamp(MIN_PAUSE_MS, MAX_PAUSE_MS);
            }
            if let Some(object) = missing_object {
                if logged_object.replace(object) != missing_object {
                    tracing::warn!(detail = %object, "no replica or archiver has sent needed data");
                }
            } else {
                if !is_local {
                    store.sync().await?;
                }
                if store.count_damaged_records() == damage_count {
                    collection.mark_complete(master_height);
                }
            }
        }
        runtime.sleep(POLL_INTERVAL).await;
    }
}
