//! Downloads a shard's state: a manifest, and then its chunks from several providers at once.
//!
//! A provider keeps the state that it captured for a peer until that peer has finished, so the chain
//! can move on meanwhile. A chunk is named by its hash, so any capture with the same chunk can serve it.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, Stream, StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use rubicon_engine::{Application, CHUNK_ACCOUNT_COUNT, ChunkId, Column, Manifest, SnapshotError};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, Header, MonotonicMs, NodeId};

use crate::{Admission, Demand, FetchError, Fetcher};

/// The limit on a [`ChunkPiece`]. Only a chunk with many extensions exceeds it.
pub const MAX_PIECE_BYTES: u64 = 4 << 20;
/// The number of providers that are asked to capture a state of several chunks per column.
const PARALLEL_PROVIDER_COUNT: usize = 4;
/// The download window usually binds first. This bounds the queue at the providers.
const MAX_CONCURRENT_CHUNKS: usize = 64;
const MAX_SLOWDOWN_FACTOR: u64 = 16;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A chunk may also take the download's age divided by this, because a new manifest discards work.
const AGE_DIVISOR: u32 = 4;

/// A request about one shard's state. The response has the type that each variant names.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// Captures the final state in place of the requester's earlier capture: [`SnapshotOffer`].
    Manifest,
    /// The same, for a download whose manifest comes from another provider: `()`.
    Capture,
    /// Part of a chunk of the requester's capture: [`ChunkPiece`].
    Chunk {
        /// The chunk.
        id: ChunkId,
        /// Its hash in the requester's manifest.
        hash: Hash,
        /// The offset of the piece.
        offset: u64,
        /// Its size, unless the chunk ends earlier. At most [`MAX_PIECE_BYTES`].
        byte_count: u64,
    },
    /// Frees the requester's capture: `()`.
    Release,
}

/// A captured state.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    /// The master block that made the state's block final; 0 at genesis.
    pub master_height: u64,
    /// The encoded [`Manifest`].
    pub manifest: Vec<u8>,
}

/// Part of a chunk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkPiece {
    /// The size of the whole chunk.
    pub total_bytes: u64,
    /// The bytes at the requested offset.
    pub bytes: Vec<u8>,
}

/// How a process reaches the replicas of one shard, and what it accepts from them.
pub trait SnapshotSource: Send + Sync {
    /// The chain's application.
    type Application: Application;

    /// The process's fetcher.
    fn get_fetcher(&self) -> &Fetcher;

    /// The replicas, in the order in which to ask them.
    fn list_providers(&self) -> Vec<NodeId>;

    /// Sends `request` with [`Fetcher::send_request`].
    fn send_request<T: BorshDeserialize + Send>(
        &self,
        peer: NodeId,
        request: SnapshotRequest,
        demand: Demand<'_>,
    ) -> impl Future<Output = Result<T, FetchError>> + Send;

    /// Judges a state with `header`, which a provider claims that master block `master_height` lists.
    fn review_offer(
        &self,
        header: &Header,
        master_height: u64,
    ) -> impl Future<Output = OfferVerdict> + Send;
}

/// The result of [`SnapshotSource::review_offer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfferVerdict {
    /// The header is final and recent.
    Current,
    /// It is final, and acceptable if no provider has a current one.
    Outdated,
    /// It is too old to be of use.
    Useless,
    /// The master chain does not confirm it.
    NotFinal,
}

struct ChunkProvider {
    id: NodeId,
    running_count: usize,
    /// Whether it has denied a shared chunk or sent a false one.
    lacks_capture: bool,
    /// Whether it has denied another chunk. Its capture is then of another height.
    lacks_state: bool,
}

/// The download of one final state.
pub struct SnapshotDownload<'a, S> {
    source: &'a S,
    /// It matches its header, which the source has accepted.
    pub manifest: Manifest,
    /// The master block that made the header final.
    pub master_height: u64,
    /// The first one sent the manifest.
    providers: Mutex<Vec<ChunkProvider>>,
    admission: Admission<'a>,
    opened_at_ms: MonotonicMs,
    /// The largest download window so far. It halves with each new manifest, since the link may have slowed.
    peak_window_bytes: AtomicU64,
}

/// The size of a column of `account_count` plain accounts.
fn estimate_column_bytes(column: Column, account_count: u64) -> u64 {
    account_count
        * match column {
            Column::Addresses => 32,
            Column::Accounts => 17,
            Column::Index => 9,
        }
}

/// Queues `request`, and ignores the response.
fn notify_peer(source: &impl SnapshotSource, peer: NodeId, request: SnapshotRequest) {
    (source.send_request::<()>(peer, request, Demand::Stored)).now_or_never();
}

impl<'a, S: SnapshotSource> SnapshotDownload<'a, S> {
    /// Fetches a manifest, once the process's earlier downloads are near their end. The shard has
    /// about `account_count` accounts. Asks each provider at most once.
    pub async fn open(source: &'a S, account_count: u64) -> Option<Self> {
        let columns = [Column::Addresses, Column::Accounts, Column::Index];
        let byte_counts = columns.map(|column| estimate_column_bytes(column, account_count));
        let admission = source
            .get_fetcher()
            .admit_download(byte_counts.iter().sum());
        Self::fetch_manifest(source, account_count, admission.await).await
    }

    /// Replaces the manifest by another provider's, ahead of the downloads that wait to start.
    pub async fn reopen(self) -> Option<Self> {
        let account_count = self.manifest.header().account_count;
        self.source.get_fetcher().demote_peer(self.get_provider());
        Some(Self {
            peak_window_bytes: AtomicU64::new(self.peak_window_bytes.into_inner() / 2),
            ..Self::fetch_manifest(self.source, account_count, self.admission).await?
        })
    }

    async fn fetch_manifest(
        source: &'a S,
        account_count: u64,
        admission: Admission<'a>,
    ) -> Option<Self> {
        let fetcher = source.get_fetcher();
        let providers = fetcher.rank_providers(&source.list_providers());
        let is_large = account_count > CHUNK_ACCOUNT_COUNT as u64;
        let mut capturing = providers.clone();
        capturing.truncate(if is_large { PARALLEL_PROVIDER_COUNT } else { 0 });
        // Requests that arrive in the same tick capture the same height.
        for peer in &capturing {
            notify_peer(source, *peer, SnapshotRequest::Capture);
        }
        let request = |peer| {
            (source.send_request(peer, SnapshotRequest::Manifest, Demand::Stored))
                .map(move |offer| Ok((peer, offer?)))
        };
        let outdated = &Mutex::new(Vec::new());
        let validate = |(peer, offer): (NodeId, SnapshotOffer)| async move {
            let decode = move || Manifest::decode(&offer.manifest);
            let manifest = (fetcher.runtime.compute(Priority::Background, decode).await)
                .inspect_err(|error| tracing::warn!(peer = peer.0, %error, "refused a snapshot"))
                .ok()?;
            let (header, master_height) = (manifest.header(), offer.master_height);
            match source.review_offer(header, master_height).await {
                OfferVerdict::Current => return Some((peer, manifest, master_height)),
                OfferVerdict::Outdated => outdated.lock().push((peer, manifest, master_height)),
                OfferVerdict::Useless => {}
                OfferVerdict::NotFinal => {
                    let (shard, height) = (header.shard.0, header.height);
                    tracing::warn!(
                        shard,
                        height,
                        master_height,
                        peer = peer.0,
                        "refused a snapshot"
                    );
                }
            }
            None
        };
        let offer = fetcher.fetch_and_validate(providers, Demand::Stored, request, validate);
        let (provider, manifest, master_height) = match offer.await {
            Ok(offer) => offer,
            Err(_) => (outdated.lock().drain(..))
                .max_by_key(|(_, manifest, _)| manifest.header().height)?,
        };
        capturing.retain(|peer| *peer != provider);
        capturing.insert(0, provider);
        let create_provider = |id| ChunkProvider {
            id,
            running_count: 0,
            lacks_capture: false,
            lacks_state: false,
        };
        Some(Self {
            source,
            manifest,
            master_height,
            providers: Mutex::new(capturing.into_iter().map(create_provider).collect()),
            admission,
            peak_window_bytes: AtomicU64::new(0),
            opened_at_ms: fetcher.runtime.monotonic_ms(),
        })
    }

    /// The provider of the manifest.
    pub fn get_provider(&self) -> NodeId {
        self.providers.lock()[0].id
    }

    /// Lets the providers free their captures, and the next download start.
    pub fn finish(self) {
        for provider in self.providers.into_inner() {
            notify_peer(self.source, provider.id, SnapshotRequest::Release);
        }
    }

    /// Yields the verified chunks `ids` in order. After a `None`, [`Self::reopen`] is needed.
    pub fn stream_chunks(
        &self,
        ids: Vec<ChunkId>,
    ) -> impl Stream<Item = Option<(ChunkId, Vec<u8>)>> + Send {
        let manifest = self.manifest.clone();
        let verify =
            move |id, bytes: Vec<u8>| (manifest.verify_chunk(id, &bytes)).map(|()| (id, bytes));
        (self.start_fetches(ids, verify)).buffered(MAX_CONCURRENT_CHUNKS)
    }

    /// Passes the chunks `ids` to `import`, which verifies them, in any order and on several threads.
    /// After a `None`, [`Self::reopen`] is needed.
    pub async fn import_chunks(
        &self,
        ids: Vec<ChunkId>,
        import: impl Fn(ChunkId, Vec<u8>) -> Result<(), SnapshotError> + Clone + Send + Sync + 'static,
    ) -> Option<()> {
        let results = (self.start_fetches(ids, import)).buffer_unordered(MAX_CONCURRENT_CHUNKS);
        let is_complete = results.all(|result| std::future::ready(result.is_some()));
        is_complete.await.then_some(())
    }

    fn start_fetches<T: Send + 'static>(
        &self,
        ids: Vec<ChunkId>,
        verify: impl Fn(ChunkId, Vec<u8>) -> Result<T, SnapshotError> + Clone + Send + Sync + 'static,
    ) -> impl Stream<Item = BoxFuture<'_, Option<T>>> + Send {
        stream::iter(ids).map(move |id| self.fetch_chunk(id, verify.clone()).boxed())
    }

    /// Returns `None` if no provider has the chunk any longer, or if a new manifest is probably quicker.
    async fn fetch_chunk<T: Send + 'static>(
        &self,
        id: ChunkId,
        verify: impl Fn(ChunkId, Vec<u8>) -> Result<T, SnapshotError> + Clone + Send + Sync + 'static,
    ) -> Option<T> {
        let (fetcher, hash) = (self.source.get_fetcher(), self.manifest.get_chunk_hash(id)?);
        let (runtime, accounts) = (&fetcher.runtime, self.manifest.get_account_range(id.number));
        let byte_count = estimate_column_bytes(id.column, accounts.len() as u64);
        let reservation = fetcher.reserve_bytes(byte_count).await;
        let (demand, piece_count) = (Demand::Bulk(&reservation), AtomicU64::new(0));
        let request = |peer| {
            (self.request_chunk(peer, id, hash, demand, &piece_count))
                .map(move |bytes| Ok((peer, bytes?)))
        };
        let validate = |(peer, bytes): (NodeId, Vec<u8>)| {
            let verify = verify.clone();
            piece_count.fetch_add(1, Ordering::Relaxed);
            runtime
                .compute(Priority::Background, move || verify(id, bytes))
                .map(move |result| {
                    result
                        .inspect_err(|error| self.exclude_provider(peer, error))
                        .ok()
                })
        };
        let fetch = async {
            loop {
                let providers = self.list_chunk_providers(id)?;
                if let Ok(value) = fetcher
                    .fetch_and_validate(providers, demand, &request, &validate)
                    .await
                {
                    return Some(value);
                }
                runtime.sleep(RETRY_DELAY).await;
            }
        };
        let (mut fetch, start) = (std::pin::pin!(fetch), reservation.start_transfer());
        loop {
            let age = Duration::from_millis(runtime.monotonic_ms() - self.opened_at_ms);
            let timeout =
                2 * fetcher.get_hedge_delay(self.get_provider(), demand) + age / AGE_DIVISOR;
            if let Some(value) = runtime.timeout(timeout, &mut fetch).await {
                self.admission.record_progress(byte_count);
                return value.filter(|_| !self.is_throttled());
            }
            if piece_count.swap(0, Ordering::Relaxed) == 0 {
                let (shard, peer) = (self.manifest.header().shard, self.get_provider());
                tracing::warn!(shard = shard.0, peer = peer.0, "abandoned a slow download");
                fetcher.record_timeout(peer, start);
                return None;
            }
        }
    }

    /// Whether the only provider with the state sends far more slowly than the link has been.
    fn is_throttled(&self) -> bool {
        let window_bytes = self.source.get_fetcher().get_window_bytes();
        let peak_bytes = self
            .peak_window_bytes
            .fetch_max(window_bytes, Ordering::Relaxed);
        window_bytes < peak_bytes / MAX_SLOWDOWN_FACTOR
            && self
                .providers
                .lock()
                .iter()
                .filter(|provider| !provider.lacks_state)
                .count()
                == 1
    }

    /// Whether chunk `id` is the same at every later height, as a full chunk of addresses is.
    fn is_shared(&self, id: ChunkId) -> bool {
        id.column == Column::Addresses
            && self.manifest.get_account_range(id.number).len() == CHUNK_ACCOUNT_COUNT
    }

    /// The providers that may have chunk `id`, the least busy first. A lost response is requested again.
    fn list_chunk_providers(&self, id: ChunkId) -> Option<Vec<NodeId>> {
        let providers = self.providers.lock();
        let may_have_chunk = |provider: &&ChunkProvider| {
            !provider.lacks_capture && (self.is_shared(id) || !provider.lacks_state)
        };
        let mut providers = Vec::from_iter(providers.iter().filter(may_have_chunk));
        providers.sort_by_key(|provider| provider.running_count);
        let ids = providers.iter().chain([providers.first()?]);
        Some(ids.map(|provider| provider.id).collect())
    }

    fn update_provider(&self, peer: NodeId, update: impl FnOnce(&mut ChunkProvider)) {
        (self
            .providers
            .lock()
            .iter_mut()
            .find(|provider| provider.id == peer))
        .map(update);
    }

    fn exclude_provider(&self, peer: NodeId, error: &SnapshotError) {
        let shard = self.manifest.header().shard;
        tracing::warn!(shard = shard.0, peer = peer.0, %error, "refused a snapshot");
        self.source.get_fetcher().demote_peer(peer);
        self.update_provider(peer, |provider| {
            (provider.lacks_capture, provider.lacks_state) = (true, true)
        });
    }

    /// Counts each full piece in `piece_count`.
    async fn request_chunk(
        &self,
        peer: NodeId,
        id: ChunkId,
        hash: Hash,
        demand: Demand<'_>,
        piece_count: &AtomicU64,
    ) -> Result<Vec<u8>, FetchError> {
        let max_account_bytes = <S::Application as Application>::MAX_ACCOUNT_BYTES;
        let max_bytes = self.manifest.get_max_chunk_bytes(id, max_account_bytes);
        self.update_provider(peer, |provider| provider.running_count += 1);
        let _guard = RunningRequest(self, peer);
        let mut bytes = Vec::new();
        loop {
            let offset = bytes.len() as u64;
            let byte_count = MAX_PIECE_BYTES.min(self.source.get_fetcher().get_max_piece_bytes());
            let request = SnapshotRequest::Chunk {
                id,
                hash,
                offset,
                byte_count,
            };
            let piece = self
                .source
                .send_request::<ChunkPiece>(peer, request, demand)
                .await;
            if matches!(piece, Err(FetchError::Absent)) {
                let is_shared = self.is_shared(id);
                self.update_provider(peer, |provider| {
                    (provider.lacks_capture, provider.lacks_state) =
                        (provider.lacks_capture || is_shared, true);
                });
            }
            let piece = piece?;
            let is_last = (piece.bytes.len() as u64) < byte_count;
            match offset {
                0 => bytes = piece.bytes,
                _ => bytes.extend(piece.bytes),
            }
            if is_last || bytes.len() as u64 >= piece.total_bytes.min(max_bytes) {
                return Ok(bytes);
            }
            piece_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Uncounts a request when it ends or is cancelled.
struct RunningRequest<'a, S: SnapshotSource>(&'a SnapshotDownload<'a, S>, NodeId);

impl<S: SnapshotSource> Drop for RunningRequest<'_, S> {
    fn drop(&mut self) {
        (self.0).update_provider(self.1, |provider| provider.running_count -= 1);
    }
}
