//! Follows the final master state, which names each shard's owner.
//!
//! Any server may lie, so a state is adopted only with a proof of finality. A paused or
//! partitioned server reports no error and no change. So several servers are watched at once, the
//! newest master block wins, and a silent or lagging source is replaced.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{Arc, Mutex, OnceLock, PoisonError, Weak},
    time::Duration,
};

use rubicon_master::MasterState;
use rubicon_types::decode;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    ClientError, READ_TIMEOUT,
    clock::TimeSample,
    collators::Collators,
    epochs::fetch_epoch_starts,
    evidence::{MasterPosition, ProofError, Verifier, check_condition},
    proto::{MasterSummary, WatchRoutingRequest},
    server::{Backoff, Server, Stub},
};

const WATCHER_COUNT: usize = 4;
/// How long a source may send no higher master height.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LAG_BLOCKS: u64 = 16;
/// While the newest summary is older, sources are replaced, since all of them may withhold blocks.
const MAX_SUMMARY_AGE_MS: u64 = 5_000;
/// Several times the proof of a state with 64 shards that list all the accounts they may.
const MAX_SUMMARY_BYTES: usize = 8 << 20;
/// The pause after an invalid summary, which bounds the work that its source can cause.
const INVALID_SUMMARY_DELAY: Duration = Duration::from_secs(1);

/// The newest known master summary; `None` until a server has sent one.
pub type RoutingReceiver = watch::Receiver<Option<Arc<MasterSummary>>>;

/// The newest verified master state, and the tasks that follow it while anyone needs them.
#[derive(Debug)]
pub(crate) struct Routing {
    publisher: Arc<Publisher>,
    watchers: Mutex<Weak<JoinSet<()>>>,
    permanent_watch: OnceLock<StateWatch>,
}

/// A subscription to verified master states. It keeps the watcher tasks running.
#[derive(Debug)]
pub(crate) struct StateWatch {
    receiver: watch::Receiver<Option<Arc<MasterState>>>,
    _watchers: Arc<JoinSet<()>>,
}

impl Routing {
    pub fn new(
        gateway: Option<Arc<Server>>,
        collators: Collators,
        indexers: Vec<Arc<Server>>,
        verifier: Verifier,
    ) -> Self {
        Self {
            publisher: Arc::new(Publisher {
                gateway,
                collators,
                indexers,
                summaries: watch::Sender::new(None),
                states: watch::Sender::new(None),
                time_sample: watch::Sender::new(None),
                verifier,
                adoption: tokio::sync::Mutex::new(()),
            }),
            watchers: Mutex::default(),
            permanent_watch: OnceLock::new(),
        }
    }

    /// Subscribes to summaries, and keeps the watcher tasks running from now on.
    pub fn watch_summaries(&self) -> RoutingReceiver {
        self.permanent_watch.get_or_init(|| self.watch_states());
        let mut receiver = self.publisher.summaries.subscribe();
        if receiver.borrow().is_some() {
            receiver.mark_changed();
        }
        receiver
    }

    pub fn watch_states(&self) -> StateWatch {
        let mut running = self.watchers.lock().unwrap_or_else(PoisonError::into_inner);
        let watchers = running
            .upgrade()
            .unwrap_or_else(|| Arc::new(self.start_watchers()));
        *running = Arc::downgrade(&watchers);
        StateWatch {
            receiver: self.publisher.states.subscribe(),
            _watchers: watchers,
        }
    }

    pub fn get_state(&self) -> Option<Arc<MasterState>> {
        self.publisher.states.borrow().clone()
    }

    pub fn collators(&self) -> &Collators {
        &self.publisher.collators
    }

    /// The servers that follow the master chain.
    pub fn list_sources(&self) -> Vec<Arc<Server>> {
        self.publisher.list_sources()
    }

    pub fn get_time_sample(&self) -> Option<TimeSample> {
        *self.publisher.time_sample.borrow()
    }

    pub async fn adopt_later_epoch(&self, source: &Server) -> Result<(), ClientError> {
        adopt_later_epoch(source, &self.publisher).await
    }

    fn start_watchers(&self) -> JoinSet<()> {
        let order = RandomState::new();
        let watcher_count = WATCHER_COUNT.min(self.list_sources().len());
        let mut watchers = JoinSet::new();
        for index in 0..watcher_count {
            let (order, publisher) = (order.clone(), self.publisher.clone());
            let list_share = move || {
                let mut sources = publisher.list_sources();
                sources.sort_by_cached_key(|source| order.hash_one(&source.url));
                sources
                    .into_iter()
                    .skip(index)
                    .step_by(watcher_count)
                    .collect()
            };
            watchers.spawn(watch_sources(list_share, self.publisher.clone()));
        }
        if self.publisher.gateway.is_none() {
            watchers.spawn(discover_collators(self.publisher.clone()));
        }
        watchers
    }
}

impl StateWatch {
    /// Makes [`receive_state`](Self::receive_state) return the current state again.
    pub fn mark_changed(&mut self) {
        self.receiver.mark_changed();
    }

    /// Waits for a state that this subscription has not returned. Cancel-safe.
    pub async fn receive_state(&mut self) -> Arc<MasterState> {
        while self.receiver.changed().await.is_ok() {
            if let Some(state) = self.receiver.borrow().clone() {
                return state;
            }
        }
        std::future::pending().await
    }

    /// Waits until the newest state satisfies `condition`, and returns it.
    pub async fn wait_for_state(
        &mut self,
        condition: impl Fn(&MasterState) -> bool,
    ) -> Arc<MasterState> {
        wait_for_value(&mut self.receiver, condition).await
    }
}

/// Checks the watchers' messages and publishes the newest.
#[derive(Debug)]
struct Publisher {
    gateway: Option<Arc<Server>>,
    collators: Collators,
    indexers: Vec<Arc<Server>>,
    /// Each summary keeps its `proof`, which a gateway passes on.
    summaries: watch::Sender<Option<Arc<MasterSummary>>>,
    states: watch::Sender<Option<Arc<MasterState>>>,
    time_sample: watch::Sender<Option<TimeSample>>,
    verifier: Verifier,
    /// Held during a check, so that each master height is verified once, not once per watcher.
    adoption: tokio::sync::Mutex<()>,
}

impl Publisher {
    fn list_sources(&self) -> Vec<Arc<Server>> {
        match &self.gateway {
            Some(gateway) => vec![gateway.clone()],
            None => self.collators.list_servers(self.states.borrow().as_deref()),
        }
    }

    async fn fetch_starts(&self, stub: Stub) -> Result<(), ClientError> {
        fetch_epoch_starts(stub, &self.verifier, &self.list_sources()).await
    }

    /// Publishes `message` if it is newer and valid, and returns the newest state. `is_update` says
    /// that the source sent it after another, so that its block is new.
    async fn adopt_message(
        &self,
        message: &MasterSummary,
        is_update: bool,
    ) -> Result<Arc<MasterState>, ProofError> {
        let _guard = self.adoption.lock().await;
        let epoch = self.verifier.finality().latest_epoch().number();
        let newest = self.states.borrow().clone();
        if let Some(newest) = newest
            .as_ref()
            .filter(|newest| newest.config.epoch == epoch && newest.height >= message.master_height)
        {
            return Ok(newest.clone());
        }
        let state = match message.master_height {
            0 => Arc::new(MasterState::genesis(&self.verifier.genesis)),
            _ => self.verifier.verify_state(decode(&message.proof)?)?,
        };
        check_condition(state.height == message.master_height, || {
            format!("the proof is for master height {}", state.height)
        })?;
        if let Some(newest) =
            newest.filter(|newest| MasterPosition::from(&**newest) >= (&*state).into())
        {
            return Ok(newest);
        }
        // Retired keys may have signed it.
        check_condition(
            !self.verifier.finality().is_retired(state.config.epoch),
            || {
                format!(
                    "the validators of epoch {} have been replaced",
                    state.config.epoch
                )
            },
        )?;
        if is_update {
            self.time_sample
                .send_modify(|sample| *sample = Some(TimeSample::advance(*sample, state.time_ms)));
        }
        self.collators.adopt_state(&state);
        self.states.send_replace(Some(state.clone()));
        self.summaries.send_replace(Some(Arc::new(MasterSummary {
            proof: message.proof.clone(),
            ..MasterSummary::from_state(&state, false)
        })));
        Ok(state)
    }
}

/// Cycles through one watcher's share of the sources.
async fn watch_sources(list_share: impl Fn() -> Vec<Arc<Server>>, publisher: Arc<Publisher>) {
    let mut backoff = Backoff::default();
    // Each source's last failure, so that a lasting one is logged once.
    let mut failures = Vec::new();
    for attempt_index in 0_usize.. {
        let sources = list_share();
        failures.resize(sources.len(), None);
        if let Some(index) = attempt_index.checked_rem(sources.len()) {
            let failure = watch_source(&sources[index], &publisher).await.err();
            let failure = failure.map(|error| error.message);
            if let Some(reason) = failure.as_ref().filter(|_| failure != failures[index]) {
                tracing::warn!(
                    url = sources[index].url,
                    reason,
                    "cannot watch the master chain"
                );
            }
            failures[index] = failure;
        }
        backoff.wait().await;
    }
}

/// Asks the indexers in turn while no master state arrives, because every known collator may have been replaced.
async fn discover_collators(publisher: Arc<Publisher>) {
    let mut states = publisher.states.subscribe();
    for indexer in publisher.indexers.iter().cycle() {
        while timeout(SILENCE_TIMEOUT, states.changed()).await.is_ok() {}
        if let Ok(Err(error)) = timeout(READ_TIMEOUT, adopt_later_epoch(indexer, &publisher)).await
        {
            tracing::debug!(url = indexer.url, %error, "cannot read the master state of an indexer");
        }
    }
}

/// Adopts the master state of `source` unless one of the newest epoch is known. Further states would
/// make a gateway look ready although it reaches no collator.
async fn adopt_later_epoch(source: &Server, publisher: &Publisher) -> Result<(), ClientError> {
    let mut stub = (source.get_call_stub()).max_decoding_message_size(MAX_SUMMARY_BYTES);
    publisher.fetch_starts(stub.clone()).await?;
    let known_epoch = (publisher.states.borrow().as_ref()).map(|state| state.config.epoch);
    if known_epoch < Some(publisher.verifier.finality().latest_epoch().number()) {
        let mut messages = stub
            .watch_routing(create_proof_request())
            .await?
            .into_inner();
        if let Some(message) = messages.message().await? {
            publisher.adopt_message(&message, false).await?;
        }
    }
    Ok(())
}

/// The unverified newest master state of `source`.
pub(crate) async fn fetch_state_proof(source: &Server) -> Option<rubicon_master::StateProof> {
    let mut stub = (source.get_call_stub()).max_decoding_message_size(MAX_SUMMARY_BYTES);
    let response = stub.watch_routing(create_proof_request()).await.ok()?;
    decode(&response.into_inner().message().await.ok()??.proof).ok()
}

fn create_proof_request() -> WatchRoutingRequest {
    WatchRoutingRequest {
        proof_only: true,
        ..WatchRoutingRequest::default()
    }
}

/// Returns when the source is silent, lags or sends an invalid summary, and fails if its call does.
async fn watch_source(source: &Server, publisher: &Publisher) -> Result<(), ClientError> {
    let mut stub = (source.get_call_stub()).max_decoding_message_size(MAX_SUMMARY_BYTES);
    let mut deadline = Instant::now() + SILENCE_TIMEOUT;
    let subscribe = async {
        // A recovery can restart at a lower master height, which only its epoch start shows.
        let _ = publisher.fetch_starts(stub.clone()).await;
        Ok::<_, ClientError>(stub.watch_routing(create_proof_request()).await?)
    };
    let Ok(response) = timeout_at(deadline, subscribe).await else {
        return Ok(());
    };
    let mut messages = response?.into_inner();
    let mut previous_height = None;
    while Instant::now() < deadline
        && let Some(message) = timeout_at(deadline, messages.message())
            .await
            .unwrap_or(Ok(None))?
    {
        let master_height = message.master_height;
        if Some(master_height) <= previous_height {
            continue;
        }
        let adopt = || publisher.adopt_message(&message, previous_height.is_some());
        let mut result = adopt().await;
        if let Err(ProofError::UnknownEpoch(_)) = result {
            let _ = timeout_at(deadline, publisher.fetch_starts(stub.clone())).await;
            result = adopt().await;
        }
        let newest = match result {
            Ok(newest) => newest,
            Err(ProofError::UnknownEpoch(_)) if previous_height.is_some() => break,
            Err(reason) => {
                tracing::warn!(
                    url = source.url,
                    master_height,
                    %reason,
                    "master summary refused"
                );
                sleep(INVALID_SUMMARY_DELAY).await;
                break;
            }
        };
        // The first message is exempt, so that a stopped chain is polled once per silence timeout.
        let is_outdated = previous_height.is_some()
            && (publisher.time_sample.borrow()).is_some_and(|sample| {
                sample.extrapolate_ms() > newest.time_ms + MAX_SUMMARY_AGE_MS
            });
        if is_outdated || newest.height.saturating_sub(master_height) > MAX_LAG_BLOCKS {
            break;
        }
        (previous_height, deadline) = (Some(master_height), Instant::now() + SILENCE_TIMEOUT);
    }
    Ok(())
}

/// Waits until the newest value satisfies `condition`, and returns it.
pub(crate) async fn wait_for_value<T>(
    receiver: &mut watch::Receiver<Option<Arc<T>>>,
    condition: impl Fn(&T) -> bool,
) -> Arc<T> {
    let value = receiver
        .wait_for(|value| value.as_deref().is_some_and(&condition))
        .await
        .ok()
        .and_then(|value| value.clone());
    match value {
        Some(value) => value,
        None => std::future::pending().await,
    }
}
