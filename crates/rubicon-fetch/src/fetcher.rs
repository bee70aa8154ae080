//! Gives the scheduler its network and clock.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rubicon_network::{Channel, Network, RequestError};
use rubicon_runtime::Runtime;
use rubicon_types::{NodeId, Topology};
use tokio::sync::Notify;

use crate::scheduler::{
    LinkEstimate, PeerTable, Provider, REQUEST_TIMEOUT, RequestClass, Search, TransferStart,
};

const SUSPECT_DURATION_MS: u64 = 3_000;
/// Far above [`REQUEST_TIMEOUT`], so that waiting for some silent peers does not outlast the suspicion of others.
const SILENT_SUSPECT_DURATION_MS: u64 = 60_000;
/// A deadline is recomputed this often, because other responses refine the link's rate.
const MAX_DEADLINE_SLEEP_MS: u64 = 250;

/// Why a peer did not deliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// It answered that it lacks the data.
    Absent,
    /// It refused, timed out or sent invalid data.
    Failed,
}

/// No provider has delivered.
#[derive(Clone, Debug)]
pub struct Missing {
    /// The providers that answered that they lack the data.
    pub lacking: Vec<NodeId>,
}

impl Missing {
    /// [`FetchError::Absent`] if all of `holders` lack the data. One that is down may have the last copy.
    pub fn to_error(&self, holders: &[NodeId]) -> FetchError {
        match holders.iter().all(|holder| self.lacking.contains(holder)) {
            true => FetchError::Absent,
            false => FetchError::Failed,
        }
    }
}

/// What a fetch is for.
#[derive(Clone, Copy)]
pub enum Demand<'a> {
    /// Data in a peer's memory, for which the next block waits.
    Live,
    /// One object from a peer's disk.
    Stored,
    /// The same, from a peer that may hold the request for this long until it has the object.
    Upcoming(Duration),
    /// Part of a long download.
    Bulk(&'a Reservation<'a>),
}

impl Demand<'_> {
    fn get_class(self) -> RequestClass {
        match self {
            Self::Live => RequestClass::Live,
            Self::Stored | Self::Upcoming(_) => RequestClass::Stored,
            Self::Bulk(_) => RequestClass::Bulk,
        }
    }
}

/// A share of the process's download window. Dropping it frees the share.
pub struct Reservation<'a> {
    fetcher: &'a Fetcher,
    byte_count: u64,
    /// All reserved bytes just after this reservation.
    queued_bytes: u64,
}

impl Reservation<'_> {
    /// Returns the argument of [`Fetcher::record_timeout`].
    pub(crate) fn start_transfer(&self) -> TransferStart {
        (self.fetcher.link.lock()).start_transfer(self.fetcher.runtime.monotonic_ms())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.fetcher.link.lock().release_bytes(self.byte_count);
        self.fetcher.window_changed.notify_one();
    }
}

/// The right to run a download of many requests. Dropping it ends the download.
pub struct Admission<'a> {
    fetcher: &'a Fetcher,
    remaining_bytes: Mutex<u64>,
}

impl Admission<'_> {
    /// Records that `byte_count` of the download have arrived.
    pub(crate) fn record_progress(&self, byte_count: u64) {
        let mut remaining_bytes = self.remaining_bytes.lock();
        let byte_count = byte_count.min(*remaining_bytes);
        *remaining_bytes -= byte_count;
        self.fetcher
            .link
            .lock()
            .record_download_progress(byte_count);
        self.fetcher.download_progressed.notify_one();
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.record_progress(u64::MAX);
    }
}

/// The fetches of one process, which share their measurements and one download window.
pub struct Fetcher {
    pub(crate) runtime: Runtime,
    network: Network,
    peers: Mutex<PeerTable>,
    link: Mutex<LinkEstimate>,
    /// Makes reservations wait in FIFO order, so that small ones cannot starve a large one.
    reservation_queue: tokio::sync::Mutex<()>,
    window_changed: Notify,
    /// The same for downloads.
    admission_queue: tokio::sync::Mutex<()>,
    download_progressed: Notify,
}

impl Fetcher {
    /// Creates a fetcher without measurements.
    pub fn new(runtime: Runtime, network: Network) -> Self {
        Self {
            runtime,
            network,
            peers: Mutex::default(),
            link: Mutex::default(),
            reservation_queue: tokio::sync::Mutex::default(),
            window_changed: Notify::new(),
            admission_queue: tokio::sync::Mutex::default(),
            download_progressed: Notify::new(),
        }
    }

    fn describe_peer(&self, topology: &Topology, id: NodeId, class: RequestClass) -> Provider {
        let site = topology.get_site(id);
        Provider {
            id,
            site,
            is_remote: site != topology.get_site(self.network.local_id()),
            is_reachable: self.network.is_reachable(id),
            is_connected: class == RequestClass::Bulk && self.network.is_connected(id),
        }
    }

    /// Whether `peer` is in another site than this process.
    pub fn is_remote(&self, peer: NodeId) -> bool {
        let topology = self.network.get_topology();
        topology.get_site(peer) != topology.get_site(self.network.local_id())
    }

    /// Moves `peer` behind the healthy providers for a few seconds.
    pub fn suspect_peer(&self, peer: NodeId) {
        (self.peers.lock()).suspect_peer(self.runtime.monotonic_ms(), peer, SUSPECT_DURATION_MS);
    }

    /// Moves `peer` behind the healthy providers for a minute, after a timeout or false data.
    pub fn demote_peer(&self, peer: NodeId) {
        let now_ms = self.runtime.monotonic_ms();
        (self.peers.lock()).suspect_peer(now_ms, peer, SILENT_SUSPECT_DURATION_MS);
    }

    /// Orders `providers` with the suspects and the unreachable ones last.
    pub fn rank_providers(&self, providers: &[NodeId]) -> Vec<NodeId> {
        let (now_ms, topology) = (self.runtime.monotonic_ms(), self.network.get_topology());
        let (peers, mut ranked) = (self.peers.lock(), providers.to_vec());
        ranked.sort_by_cached_key(|&id| {
            peers.get_health_rank(
                now_ms,
                self.describe_peer(&topology, id, RequestClass::Live),
            )
        });
        ranked
    }

    /// The provider for a stream of live requests: the first healthy one that is not known to be slow.
    pub fn choose_provider(&self, peers: impl Iterator<Item = NodeId> + Clone) -> Option<NodeId> {
        let topology = self.network.get_topology();
        let providers = peers.map(|id| self.describe_peer(&topology, id, RequestClass::Live));
        (self.peers.lock()).choose_provider(self.runtime.monotonic_ms(), providers)
    }

    /// A response waits for the bulk bytes in flight. For a live one, a hedge can overtake them.
    fn get_transfer_allowance_ms(&self, demand: Demand<'_>) -> u64 {
        let queued_bytes = match demand {
            Demand::Live => return 0,
            Demand::Upcoming(wait) => return wait.as_millis() as u64,
            Demand::Stored => 0,
            Demand::Bulk(reservation) => reservation.queued_bytes,
        };
        self.link.lock().compute_transfer_allowance_ms(queued_bytes)
    }

    /// The timeout of a request that is sent now.
    pub fn get_timeout(&self, demand: Demand<'_>) -> Duration {
        REQUEST_TIMEOUT + Duration::from_millis(2 * self.get_transfer_allowance_ms(demand))
    }

    /// The time after which a request to `peer` is overdue.
    pub fn get_hedge_delay(&self, peer: NodeId, demand: Demand<'_>) -> Duration {
        let (class, now_ms) = (demand.get_class(), self.runtime.monotonic_ms());
        let provider = self.describe_peer(&self.network.get_topology(), peer, class);
        let delay_ms = (self.peers.lock()).compute_hedge_delay_ms(now_ms, provider, class);
        Duration::from_millis(delay_ms + self.get_transfer_allowance_ms(demand))
    }

    /// The bulk bytes that may be in flight.
    pub fn get_window_bytes(&self) -> u64 {
        self.link.lock().get_window_bytes()
    }

    /// The largest response to request of a divisible object.
    pub fn get_max_piece_bytes(&self) -> u64 {
        self.link.lock().get_max_piece_bytes()
    }

    /// Waits until the window has room for a response of `byte_count`.
    pub async fn reserve_bytes(&self, byte_count: u64) -> Reservation<'_> {
        let _queue_head = self.reservation_queue.lock().await;
        loop {
            if let Some(queued_bytes) = self.link.lock().try_reserve(byte_count) {
                return Reservation {
                    fetcher: self,
                    byte_count,
                    queued_bytes,
                };
            }
            self.window_changed.notified().await;
        }
    }

    /// Like [`Self::reserve_bytes`], but exceeds the window after `timeout`. A search of silent peers can
    /// hold its share for long, and such searches must not run one after another.
    pub async fn reserve_bytes_within(
        &self,
        byte_count: u64,
        timeout: Duration,
    ) -> Reservation<'_> {
        let reservation = (self.runtime).timeout(timeout, self.reserve_bytes(byte_count));
        reservation.await.unwrap_or_else(|| Reservation {
            fetcher: self,
            byte_count,
            queued_bytes: self.link.lock().reserve_bytes(byte_count),
        })
    }

    /// Waits until the running downloads no longer keep the window full. Concurrent ones would each
    /// take longer, and hold their memory here and at their providers meanwhile.
    pub async fn admit_download(&self, byte_count: u64) -> Admission<'_> {
        let _queue_head = self.admission_queue.lock().await;
        while !self.link.lock().try_admit_download(byte_count) {
            self.download_progressed.notified().await;
        }
        Admission {
            fetcher: self,
            remaining_bytes: Mutex::new(byte_count),
        }
    }

    /// Records that the caller has stopped waiting for a bulk response of `peer`.
    pub(crate) fn record_timeout(&self, peer: NodeId, start: TransferStart) {
        let provider = self.describe_peer(&self.network.get_topology(), peer, RequestClass::Bulk);
        self.record_transfer(provider, start, 0);
    }

    /// Sends one request, and measures the peer's latency or the link's rate.
    pub async fn send_request(
        &self,
        peer: NodeId,
        channel: Channel,
        payload: Bytes,
        demand: Demand<'_>,
    ) -> Result<Bytes, RequestError> {
        let (class, sent_at_ms) = (demand.get_class(), self.runtime.monotonic_ms());
        let start = self.link.lock().start_transfer(sent_at_ms);
        let response = (self.network).request(peer, channel, payload, self.get_timeout(demand));
        let response = response.await;
        let now_ms = self.runtime.monotonic_ms();
        let provider = self.describe_peer(&self.network.get_topology(), peer, class);
        match &response {
            Ok(bytes) if class == RequestClass::Bulk => {
                self.record_transfer(provider, start, bytes.len());
            }
            Ok(_) if matches!(demand, Demand::Upcoming(_)) => {}
            Ok(_) => (self.peers.lock()).record_latency(now_ms, provider, now_ms - sent_at_ms),
            Err(RequestError::Timeout) => {
                self.demote_peer(peer);
                if class == RequestClass::Bulk {
                    self.record_transfer(provider, start, 0);
                }
            }
            Err(_) => {}
        }
        response
    }

    fn record_transfer(&self, provider: Provider, start: TransferStart, byte_count: usize) {
        let now_ms = self.runtime.monotonic_ms();
        let latency_ms = self.peers.lock().estimate_latency_ms(now_ms, provider);
        (self.link.lock()).finish_transfer(now_ms, start, byte_count as u64, latency_ms);
        self.window_changed.notify_one();
    }

    /// Runs `request` against `providers` until one succeeds. The next one starts when a request fails
    /// or is overdue.
    pub async fn fetch<T, F: Future<Output = Result<T, FetchError>>>(
        &self,
        providers: Vec<NodeId>,
        demand: Demand<'_>,
        request: impl Fn(NodeId) -> F,
    ) -> Result<T, Missing> {
        let accept = |value| std::future::ready(Some(value));
        (self.fetch_and_validate(providers, demand, request, accept)).await
    }

    /// Like [`Self::fetch`], until `validate` accepts a response. No further peer is asked while it
    /// runs, because a slow local processor would then have to decode several copies.
    pub async fn fetch_and_validate<R, T, F, V>(
        &self,
        providers: Vec<NodeId>,
        demand: Demand<'_>,
        request: impl Fn(NodeId) -> F,
        validate: impl Fn(R) -> V,
    ) -> Result<T, Missing>
    where
        F: Future<Output = Result<R, FetchError>>,
        V: Future<Output = Option<T>>,
    {
        let search = Search::new(demand.get_class(), providers);
        self.run_search(search, demand, request, validate).await
    }

    /// Like [`Self::fetch_and_validate`], for a caller that needs each provider's denial. It also asks
    /// every unreachable provider, and more providers at once after each denial.
    pub async fn fetch_exhaustively<R, T, F, V>(
        &self,
        providers: Vec<NodeId>,
        demand: Demand<'_>,
        request: impl Fn(NodeId) -> F,
        validate: impl Fn(R) -> V,
    ) -> Result<T, Missing>
    where
        F: Future<Output = Result<R, FetchError>>,
        V: Future<Output = Option<T>>,
    {
        let search = Search::new_exhaustive(demand.get_class(), providers);
        self.run_search(search, demand, request, validate).await
    }

    async fn run_search<R, T, F, V>(
        &self,
        mut search: Search,
        demand: Demand<'_>,
        request: impl Fn(NodeId) -> F,
        validate: impl Fn(R) -> V,
    ) -> Result<T, Missing>
    where
        F: Future<Output = Result<R, FetchError>>,
        V: Future<Output = Option<T>>,
    {
        let (class, topology) = (demand.get_class(), self.network.get_topology());
        let describe_peer = |id| self.describe_peer(&topology, id, class);
        let (mut requests, mut lacking) = (FuturesUnordered::new(), Vec::new());
        loop {
            let now_ms = self.runtime.monotonic_ms();
            let next = search.poll_provider(now_ms, &self.peers.lock(), describe_peer);
            if let Some(provider) = next {
                requests.push(request(provider.id).map(move |result| (provider, result)));
                continue;
            }
            let allowance_ms = self.get_transfer_allowance_ms(demand);
            let deadline_ms = search.get_deadline_ms(&self.peers.lock(), allowance_ms);
            let delay_ms = deadline_ms.map(|deadline_ms| deadline_ms.saturating_sub(now_ms));
            let sleep_ms = delay_ms.unwrap_or(u64::MAX).min(MAX_DEADLINE_SLEEP_MS);
            let wait = (self.runtime).timeout(Duration::from_millis(sleep_ms), requests.next());
            let Some(result) = wait.await else {
                if delay_ms == Some(sleep_ms)
                    && let Some(peer) = search.handle_deadline()
                {
                    metrics::counter!("rubicon_fetch_hedges_total").increment(1);
                    self.suspect_peer(peer);
                }
                continue;
            };
            let Some((provider, result)) = result else {
                return Err(Missing { lacking });
            };
            match result {
                Ok(response) => match validate(response).await {
                    Some(value) => return Ok(value),
                    None => self.suspect_peer(provider.id),
                },
                Err(FetchError::Absent) => {
                    lacking.push(provider.id);
                    search.record_denial();
                }
                Err(FetchError::Failed) => {}
            }
            search.handle_failure(provider);
        }
    }
}
