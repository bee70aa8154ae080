//! The task that loads a shard's inbound queue, and the view of it that builds use.

mod cache;

use std::{collections::BTreeMap, sync::Arc};

use futures::{
    StreamExt,
    future::{AbortHandle, abortable},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use rubicon_engine::{BuildError, InboundQueue, MissingInput, PlanError};
use rubicon_types::{Header, ProcessingPosition};
use tokio::sync::watch;

use self::cache::{Cache, Demand};
use crate::{MissingSlice, shard::Shard, slices};

/// The default of [`crate::ReplicaConfig::inbound_cache_bytes`].
pub const DEFAULT_INBOUND_CACHE_BYTES: usize = 48 << 20;
const MAX_CONCURRENT_LOADS: usize = 32;

/// The cached segments at one moment.
#[derive(Clone, Default)]
pub(crate) struct InboundView {
    pub queue: InboundQueue,
    /// Every segment from `read_to` up to this master height is cached; those above the final `master_ref` whole.
    pub complete_master_height: u64,
    /// Whether every slice from the oldest open range up to that height is in memory.
    pub covers_ranges: bool,
}

#[derive(Default)]
pub(crate) struct Inbound {
    view: watch::Sender<InboundView>,
    demand: watch::Sender<Demand>,
    missing: Mutex<BTreeMap<u64, MissingSlice>>,
}

impl Inbound {
    pub fn get_view(&self) -> InboundView {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<InboundView> {
        self.view.subscribe()
    }

    /// Moves the read points to those of a new final block.
    pub fn set_position(&self, header: &Header, position: &ProcessingPosition) {
        self.demand
            .send_modify(|demand| demand.set_position(header, position));
    }

    /// Loads `input`, which a plan needed, and keeps it until the next final block.
    pub fn demand_input(&self, input: MissingInput) {
        self.demand
            .send_if_modified(|demand| demand.add_input(input));
    }

    fn report_missing_slice(&self, slice: MissingSlice) {
        self.missing.lock().insert(slice.master_height, slice);
    }

    pub fn get_missing_slice(&self) -> Option<MissingSlice> {
        self.missing.lock().values().next().copied()
    }
}

/// The part of the queue whose absence caused `error`, if that is the cause.
pub(crate) fn get_missing_input(error: &BuildError) -> Option<MissingInput> {
    match error {
        BuildError::Plan(PlanError::Missing(input)) => Some(*input),
        _ => None,
    }
}

pub(crate) async fn run(shard: Arc<Shard>) {
    shard.wait_for_status(|status| status.is_synced).await;
    let inbound = &shard.inbound;
    let (mut master_state, mut demand) = (
        shard.process.master.watch_state(),
        inbound.demand.subscribe(),
    );
    let mut cache = Cache::new(shard.process.inbound_cache_bytes);
    let mut loads = FuturesUnordered::new();
    let mut loading: BTreeMap<u64, AbortHandle> = BTreeMap::new();
    loop {
        let master_height = master_state.borrow_and_update().height;
        {
            let demand = demand.borrow_and_update();
            cache.evict(&demand);
            let needed = loading.split_off(&demand.oldest());
            std::mem::replace(&mut loading, needed)
                .values()
                .for_each(AbortHandle::abort);
            inbound
                .missing
                .lock()
                .retain(|height, _| loading.contains_key(height));
            let candidates = cache.list_loads(&demand, master_height).into_iter();
            for (height, selection) in candidates.take(MAX_CONCURRENT_LOADS) {
                let has_capacity =
                    loading.len() < MAX_CONCURRENT_LOADS || demand.get_distance(height) == 0;
                if has_capacity && !loading.contains_key(&height) {
                    let shard = &shard;
                    let (load, handle) = abortable(async move {
                        let report = |slice| inbound.report_missing_slice(slice);
                        let segment = slices::load_segment(shard, height, &selection, report).await;
                        (height, segment)
                    });
                    loads.push(load);
                    loading.insert(height, handle);
                }
            }
            inbound.view.send_replace(cache.create_view(&demand));
        }
        tokio::select! {
            biased;
            Some(result) = loads.next() => {
                if let Ok((height, segment)) = result {
                    loading.remove(&height);
                    cache.insert(height, segment);
                }
            }
            _ = demand.changed() => {}
            Ok(()) = master_state.changed() => {}
        }
    }
}
