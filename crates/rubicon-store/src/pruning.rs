//! Keeps the log within its budget, with the consent of every user of the log.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_runtime::Runtime;
use tokio::sync::{Notify, watch};

use crate::{
    Result, Store,
    completeness::{remove_markers, sync_directory},
    file_name::MarkerKind,
    recovery::Segment,
    store::StoreState,
};

/// A pruning starts at a random share of the budget from this range, in percent, so that
/// processes with the same write rate do not take their snapshots at the same time.
const TRIGGER_PERCENT: std::ops::Range<u64> = 70..95;
/// A pruning shrinks the log to this share of the budget, in percent.
const TARGET_PERCENT: u64 = 40;
/// One request covers at most this share of the free disk space, in percent, or one segment. Its
/// copies are written before its segments are deleted, and may be larger than the originals.
const MAX_REQUEST_PERCENT: u64 = 40;
/// The pause after each deletion, which keeps the file system's journal commits small.
const DELETION_INTERVAL: Duration = Duration::from_millis(20);

/// One user's right to keep log segments. Dropping it keeps them until the store is reopened.
pub struct Pruner {
    pruning: Arc<Pruning>,
    index: usize,
    requests: watch::Receiver<u64>,
}

impl Pruner {
    /// Waits for a request that this method has not returned yet, and returns its segment number.
    ///
    /// The holder should make all segments below that number unnecessary (write a snapshot, copy
    /// records forward), sync, and call [`Pruner::release`]. Cancel safe.
    pub async fn wait_for_request(&mut self) -> u64 {
        // `self.pruning` owns the sender, so the channel cannot close.
        let _ = self.requests.changed().await;
        *self.requests.borrow_and_update()
    }

    /// States that the holder no longer needs any segment below `segment`.
    ///
    /// `segment` may be lower or higher than the request. A segment is deleted once it is below
    /// the latest request and below every pruner's highest release.
    /// No new request is made until every pruner has released the latest one in full.
    pub fn release(&self, segment: u64) {
        let mut state = self.pruning.state.lock();
        let holder = &mut state.holders[self.index];
        holder.released_segment = holder.released_segment.max(segment);
        self.pruning.deleter_wakeup.notify_one();
    }
}

#[derive(Clone, Copy)]
enum Retention {
    Needed,
    Recent,
}

struct Holder {
    name: String,
    released_segment: u64,
    requests: watch::Sender<u64>,
}

struct PruningState {
    holders: Vec<Holder>,
    /// The latest pruning deletes the segments below this one, in one or more requests.
    target_segment: u64,
    requested_segment: u64,
    /// The segment that the writer has open. It and later ones are never deleted.
    written_segment: u64,
    trigger_percent: u64,
    /// The log's size once the latest pruning was released.
    released_bytes: Option<u64>,
    /// No request is for this segment or a later one.
    retained_segment: u64,
    /// The values of which `retained_segment` is the minimum, by [`Retention`].
    retained_segments: [u64; 2],
    /// The size of the segments that the latest pruning left.
    kept_bytes: u64,
}

impl PruningState {
    fn send_request(&mut self, segment: u64) {
        self.requested_segment = segment;
        tracing::info!(below_segment = segment, "requesting log pruning");
        for holder in &self.holders {
            holder.requests.send_replace(segment);
        }
    }
}

/// The requests and releases of one store.
pub(crate) struct Pruning {
    state: Mutex<PruningState>,
    budget_bytes: u64,
    pub deleter_wakeup: Notify,
}

fn count_bytes_from(segments: &BTreeMap<u64, Segment>, first_segment: u64) -> u64 {
    segments
        .range(first_segment..)
        .map(|(_, segment)| segment.length_bytes)
        .sum()
}

impl Store {
    /// Keeps `first_segment` and all later segments out of new requests, beyond the budget if
    /// necessary. It replaces the previous value.
    pub fn retain_segments(&self, first_segment: u64) {
        self.set_retention(Retention::Needed, first_segment);
    }

    /// Like [`Self::retain_segments`], for a second user. The lower of the two values applies.
    pub fn retain_recent_segments(&self, first_segment: u64) {
        self.set_retention(Retention::Recent, first_segment);
    }

    fn set_retention(&self, retention: Retention, first_segment: u64) {
        let pruning = &self.shared.pruning;
        if pruning.set_retained_segment(retention, first_segment) {
            pruning.handle_rotation(&self.shared.queue.lock().segments, first_segment);
        }
    }

    /// Returns the size of `first_segment` and all later segments.
    pub fn count_bytes_from(&self, first_segment: u64) -> u64 {
        count_bytes_from(&self.shared.queue.lock().segments, first_segment)
    }

    /// Returns the size that pruning keeps the log below.
    pub fn budget_bytes(&self) -> u64 {
        self.shared.config.budget_bytes
    }

    /// Returns the free space of the log's disk, or `u64::MAX` if it is unknown.
    pub async fn read_free_bytes(&self) -> u64 {
        read_free_bytes(&self.shared).await
    }
}

async fn read_free_bytes(shared: &Arc<StoreState>) -> u64 {
    let read = shared.run_io(|shared| shared.disk.read_free_bytes());
    read.await.unwrap_or(u64::MAX)
}

fn select_trigger_percent(random_value: u64) -> u64 {
    TRIGGER_PERCENT.start + random_value % (TRIGGER_PERCENT.end - TRIGGER_PERCENT.start)
}

impl Pruning {
    pub fn new(budget_bytes: u64, random_value: u64) -> Self {
        let state = PruningState {
            holders: Vec::new(),
            target_segment: 0,
            requested_segment: 0,
            written_segment: 0,
            released_bytes: Some(0),
            retained_segment: u64::MAX,
            retained_segments: [u64::MAX; 2],
            kept_bytes: 0,
            trigger_percent: select_trigger_percent(random_value),
        };
        Self {
            state: Mutex::new(state),
            budget_bytes,
            deleter_wakeup: Notify::new(),
        }
    }

    pub fn register_pruner(self: &Arc<Self>, name: String) -> Pruner {
        let mut state = self.state.lock();
        let (sender, mut requests) = watch::channel(state.requested_segment);
        if state.requested_segment > 0 {
            requests.mark_changed();
        }
        state.holders.push(Holder {
            name,
            released_segment: 0,
            requests: sender,
        });
        Pruner {
            pruning: self.clone(),
            index: state.holders.len() - 1,
            requests,
        }
    }

    pub fn set_written_segment(&self, segment: u64) {
        self.state.lock().written_segment = segment;
        self.deleter_wakeup.notify_one();
    }

    /// Returns whether the first retained segment has risen.
    fn set_retained_segment(&self, retention: Retention, segment: u64) -> bool {
        let mut state = self.state.lock();
        state.retained_segments[retention as usize] = segment;
        let segment = state.retained_segments.into_iter().fold(u64::MAX, u64::min);
        state.target_segment = (state.target_segment.min(segment)).max(state.requested_segment);
        std::mem::replace(&mut state.retained_segment, segment) < segment
    }

    /// Starts a pruning if the previous one is released and the segments that it left have reached
    /// the trigger. The log must also have grown by half of what was copied forward: otherwise,
    /// with more live data than the budget, each round of copies would trigger the next one.
    pub fn handle_rotation(&self, segments: &BTreeMap<u64, Segment>, random_value: u64) {
        let mut state = self.state.lock();
        let mut total_bytes = 0;
        let mut first_kept_segment = 0;
        for (&number, segment) in segments.range(state.requested_segment..).rev() {
            total_bytes += segment.length_bytes;
            if total_bytes <= self.budget_bytes / 100 * TARGET_PERCENT {
                first_kept_segment = number;
            }
        }
        let previous_request = state.requested_segment;
        let mut holders = state.holders.iter();
        if let Some(holder) = holders.find(|holder| holder.released_segment < previous_request) {
            if total_bytes > self.budget_bytes {
                let (pruner, segment) = (&holder.name, holder.released_segment);
                tracing::warn!(pruner, segment, "pruner keeps the log over its budget");
            }
            return;
        }
        if previous_request < state.target_segment {
            return;
        }
        let released_bytes = *state.released_bytes.get_or_insert(total_bytes);
        let copied_bytes = released_bytes.saturating_sub(
            state
                .kept_bytes
                .max(self.budget_bytes / 100 * TARGET_PERCENT),
        );
        let trigger_bytes = self.budget_bytes / 100 * state.trigger_percent;
        if total_bytes <= trigger_bytes.max(released_bytes + copied_bytes / 2)
            || state.retained_segment <= previous_request
        {
            return;
        }
        let first_kept_segment = first_kept_segment.min(state.retained_segment);
        state.kept_bytes = count_bytes_from(segments, first_kept_segment);
        state.target_segment = first_kept_segment.max(previous_request);
        state.released_bytes = None;
        state.trigger_percent = select_trigger_percent(random_value);
        self.deleter_wakeup.notify_one();
    }

    /// Whether a pruning needs a request, and every segment of the previous request is deleted.
    fn is_request_due(&self, first_segment: u64) -> bool {
        let state = self.state.lock();
        state.requested_segment <= first_segment && state.requested_segment < state.target_segment
    }

    /// Requests as many segments of the current pruning as `free_bytes` has room to copy.
    fn request_segments(&self, segments: &BTreeMap<u64, Segment>, free_bytes: u64) {
        let mut state = self.state.lock();
        let mut covered_bytes = 0;
        for (&number, segment) in segments.range(state.requested_segment..state.target_segment) {
            let is_first = covered_bytes == 0;
            covered_bytes += segment.length_bytes;
            if !is_first && covered_bytes > free_bytes / 100 * MAX_REQUEST_PERCENT {
                return state.send_request(number);
            }
        }
        match covered_bytes {
            0 => state.target_segment = state.requested_segment,
            _ => {
                let target_segment = state.target_segment;
                state.send_request(target_segment);
            }
        }
    }

    /// Returns the segment number below which all segments can be deleted.
    fn get_deletion_limit(&self) -> u64 {
        let state = self.state.lock();
        let released = state
            .holders
            .iter()
            .map(|holder| holder.released_segment)
            .min();
        released
            .unwrap_or(0)
            .min(state.requested_segment)
            .min(state.written_segment)
    }
}

/// Makes the requests, and deletes released segments, oldest first, until the store stops.
pub(crate) async fn run_deleter(shared: Arc<StoreState>, runtime: Runtime) {
    while shared.queue.lock().check_writable().is_ok() {
        let limit = shared.pruning.get_deletion_limit();
        let segment = {
            let mut queue = shared.queue.lock();
            let oldest = queue
                .segments
                .first_entry()
                .filter(|entry| *entry.key() < limit);
            oldest.map(|entry| entry.remove())
        };
        let Some(segment) = segment else {
            let first_segment = shared.queue.lock().get_first_segment();
            if shared.pruning.is_request_due(first_segment) {
                let free_bytes = read_free_bytes(&shared).await;
                (shared.pruning).request_segments(&shared.queue.lock().segments, free_bytes);
            } else {
                shared.pruning.deleter_wakeup.notified().await;
            }
            continue;
        };
        let deletion = shared.run_io(move |shared| delete_segment(shared, segment));
        if let Err(error) = deletion.await {
            shared.fail(error);
        }
        runtime.sleep(DELETION_INTERVAL).await;
    }
}

/// Syncs each step, so that a crash leaves neither a gap between segments nor an origin marker without its segment.
fn delete_segment(shared: &StoreState, segment: Segment) -> Result<()> {
    remove_markers(shared, MarkerKind::Origin, segment.id.number)?;
    sync_directory(&*shared.disk)?;
    shared.remove_file(&segment.id.to_file_name())?;
    remove_markers(shared, MarkerKind::Damage, segment.id.number)?;
    sync_directory(&*shared.disk)?;
    metrics::counter!("rubicon_store_pruned_bytes_total").increment(segment.length_bytes);
    Ok(())
}
