//! The task that loads a shard's inbound queue, and the view of it that builds use.

mod cache;
mod history;

use std::{collections::BTreeMap, future::poll_fn, sync::Arc, task::Poll};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rubicon_engine::{Application, InboundQueue, MissingInput, Segment};
use rubicon_shard::{InboundView, MAX_CURRENT_LAG_BLOCKS, MissingSlice};
use rubicon_types::{Header, ProcessingPosition};
use tokio::sync::watch;

use self::{
    cache::{Cache, Demand},
    history::History,
};
use crate::slices::{self, SliceLoader};

/// The default of [`crate::ReplicaConfig::inbound_cache_bytes`].
pub const DEFAULT_INBOUND_CACHE_BYTES: usize = 48 << 20;
const MAX_CONCURRENT_LOADS: usize = 32;

pub(crate) struct Inbound<A: Application> {
    pub loader: SliceLoader<A>,
    view: watch::Sender<InboundView>,
    demand: watch::Sender<Demand>,
    missing: Mutex<BTreeMap<u64, MissingSlice>>,
    history: Mutex<History>,
}

impl<A: Application> Inbound<A> {
    pub fn new(loader: SliceLoader<A>) -> Self {
        Self {
            loader,
            view: watch::Sender::default(),
            demand: watch::Sender::default(),
            missing: Mutex::default(),
            history: Mutex::default(),
        }
    }

    pub fn get_view(&self) -> InboundView {
        self.view.borrow().clone()
    }

    pub fn watch_view(&self) -> watch::Receiver<InboundView> {
        self.view.subscribe()
    }

    /// Every slice that is in memory, consumed ones included.
    pub fn get_queue_with_history(&self) -> InboundQueue {
        let mut queue = self.get_view().queue;
        self.history.lock().complete_queue(&mut queue);
        queue
    }

    /// Keeps the slices of the blocks after `height` for a while, for their traces.
    pub fn record_trace(&self, height: u64) {
        self.history.lock().record_trace(height);
    }

    /// Moves the read points to those of a new final block.
    pub fn set_position(&self, header: &Header, position: &ProcessingPosition) {
        let queue = self.get_view().queue;
        self.history.lock().record_block(header, &queue);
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
        let missing_slice = self.get_missing_slice();
        self.view.send_if_modified(|view| {
            std::mem::replace(&mut view.missing_slice, missing_slice) != missing_slice
        });
    }

    pub fn get_missing_slice(&self) -> Option<MissingSlice> {
        self.missing.lock().values().next().copied()
    }

    /// Keeps the slices that the next blocks read in memory.
    pub async fn run(self: Arc<Self>) {
        let (inbound, shard) = (&*self, &self.loader.shard);
        shard.wait_for_status(|status| status.is_synced).await;

        let (mut master_state, mut demand) = (
            shard.process.master.watch_state(),
            inbound.demand.subscribe(),
        );
        let mut catch_up = shard.process.backlog.watch_catch_up();
        let mut cache = Cache::new(shard.process.inbound_cache_bytes);
        let mut loading: BTreeMap<u64, BoxFuture<'_, Segment>> = BTreeMap::new();
        loop {
            let master_height = master_state.borrow_and_update().height;
            {
                let demand = demand.borrow_and_update();
                cache.evict(&demand);
                loading = loading.split_off(&demand.oldest());
                inbound
                    .missing
                    .lock()
                    .retain(|height, _| loading.contains_key(height));
                let candidates = cache.list_loads(&demand, master_height).into_iter();
                // A replica that is behind applies commit records, which needs no slices. A process that
                // is catching up still builds overdue blocks, whose plans name what they lack.
                let is_behind = (*catch_up.borrow_and_update() && !demand.has_missing_input())
                    || shard.compute_lag() > MAX_CURRENT_LAG_BLOCKS;
                let load_count = if is_behind { 0 } else { MAX_CONCURRENT_LOADS };
                for (height, selection) in candidates.take(load_count) {
                    let has_capacity =
                        loading.len() < MAX_CONCURRENT_LOADS || demand.get_distance(height) == 0;
                    if has_capacity && !loading.contains_key(&height) {
                        let load = async move {
                            let report = |slice| inbound.report_missing_slice(slice);
                            slices::load_segment(&inbound.loader, height, &selection, report).await
                        };
                        loading.insert(height, load.boxed());
                    }
                }
                inbound.view.send_replace(InboundView {
                    missing_slice: inbound.get_missing_slice(),
                    ..cache.create_view(&demand)
                });
            }
            // The loads wait on the same `watch` channels, so the order of their wake-ups has no seed.
            let poll_loads = poll_fn(|context| {
                for (height, load) in &mut loading {
                    if let Poll::Ready(segment) = load.poll_unpin(context) {
                        return Poll::Ready((*height, segment));
                    }
                }
                Poll::Pending
            });
            tokio::select! {
                biased;
                (height, segment) = poll_loads => {
                    loading.remove(&height);
                    cache.insert(height, segment);
                }
                _ = demand.changed() => {}
                _ = catch_up.changed() => {}
                Ok(()) = master_state.changed() => {}
            }
        }
    }
}
