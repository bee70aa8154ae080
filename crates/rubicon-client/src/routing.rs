//! Follows the final master state, which names each shard's owner.
//!
//! A paused or partitioned server reports no error and no change. So several servers are watched
//! at once, the highest master height wins, and a silent or lagging source is replaced.

use std::{sync::Arc, time::Duration};

use tokio::{sync::watch, task::JoinSet, time::timeout};

use crate::{
    proto::{MasterSummary, WatchRoutingRequest},
    server::{Backoff, Server},
};

const WATCHER_COUNT: usize = 4;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LAG_BLOCKS: u64 = 16;

/// The newest known master summary; `None` until a server has sent one.
pub type RoutingReceiver = watch::Receiver<Option<Arc<MasterSummary>>>;
type RoutingSender = watch::Sender<Option<Arc<MasterSummary>>>;

/// Owns the watcher tasks, which end when it is dropped.
#[derive(Debug)]
pub(crate) struct Routing {
    pub receiver: RoutingReceiver,
    _watchers: JoinSet<()>,
}

/// What a summary must satisfy before it is used as an index.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    pub shard_count: usize,
    pub collator_count: usize,
}

impl Bounds {
    fn accepts(&self, summary: &MasterSummary) -> bool {
        summary.shards.len() == self.shard_count
            && summary
                .shards
                .iter()
                .all(|shard| (shard.owner as usize) < self.collator_count)
    }
}

impl Routing {
    pub fn start(sources: &[Arc<Server>], bounds: Bounds) -> Self {
        let (sender, receiver) = watch::channel(None);
        let mut sources = sources.to_vec();
        rand::seq::SliceRandom::shuffle(&mut sources[..], &mut rand::rng());
        let mut watchers = JoinSet::new();
        for index in 0..WATCHER_COUNT.min(sources.len()) {
            let share = sources.iter().skip(index).step_by(WATCHER_COUNT).cloned();
            watchers.spawn(watch_sources(share.collect(), sender.clone(), bounds));
        }
        Self {
            receiver,
            _watchers: watchers,
        }
    }
}

async fn watch_sources(sources: Vec<Arc<Server>>, sender: RoutingSender, bounds: Bounds) {
    let mut backoff = Backoff::default();
    for source in sources.iter().cycle() {
        watch_source(source, &sender, bounds).await;
        backoff.wait().await;
    }
}

/// Returns when the source fails, is silent or lags.
async fn watch_source(source: &Server, sender: &RoutingSender, bounds: Bounds) -> Option<()> {
    let mut stub = source.get_call_stub();
    let request = WatchRoutingRequest {
        owner_changes_only: false,
        include_headers: false,
    };
    let response = timeout(SILENCE_TIMEOUT, stub.watch_routing(request)).await;
    let mut summaries = response.ok()?.ok()?.into_inner();
    loop {
        let message = timeout(SILENCE_TIMEOUT, summaries.message()).await;
        let summary = message.ok()?.ok()?.filter(|value| bounds.accepts(value))?;
        let mut lag_blocks = 0;
        sender.send_if_modified(|current| match current {
            Some(newest) if newest.master_height >= summary.master_height => {
                lag_blocks = newest.master_height - summary.master_height;
                false
            }
            _ => {
                *current = Some(Arc::new(summary));
                true
            }
        });
        if lag_blocks > MAX_LAG_BLOCKS {
            return None;
        }
    }
}

/// Waits until the newest summary satisfies `condition`, and returns it.
pub(crate) async fn wait_for_summary(
    receiver: &mut RoutingReceiver,
    condition: impl Fn(&MasterSummary) -> bool,
) -> Arc<MasterSummary> {
    let summary = receiver
        .wait_for(|summary| summary.as_deref().is_some_and(&condition))
        .await
        .ok()
        .and_then(|summary| summary.clone());
    match summary {
        Some(summary) => summary,
        None => std::future::pending().await,
    }
}
