//! Fetching slices of final blocks: from this process if it holds the source, else from a provider.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rubicon_engine::{Application, InboundSlice, Segment, SliceContent};
use rubicon_fetch::{Demand, FetchError, LIVE_QUEUEING_ALLOWANCE};
use rubicon_shard::MissingSlice;
use rubicon_types::{Header, MonotonicMs, NodeId, ShardId, Slice};

use crate::{
    blocks::{BlockStore, HISTORY_TIMEOUT},
    context::{ShardMap, ShardMapWatch},
    master_blocks::import_master_block,
    peers::RETRY_DELAY,
    protocol::{CompactSlice, MAX_REQUESTED_SLICES, ProvenSlice, Request},
    segments::{Selection, list_sources},
    shard_log::MAX_UNWRITTEN_BYTES,
};

/// How long to wait for a local replica that has built a source block to learn that it is final.
const LOCAL_FINALITY_TIMEOUT: Duration = Duration::from_millis(100);
/// The hedge delay grows to this multiple, so that a slow link is not flooded with copies.
const MAX_HEDGE_FACTOR: u32 = 4;
const ARCHIVE_RETRY_DELAY_MS: u64 = 2_000;

/// Loads the inbound slices of one shard.
pub(crate) struct SliceLoader<A: Application> {
    /// The destination.
    pub shard: Arc<BlockStore<A>>,
    /// The shards that this process holds.
    local_sources: ShardMapWatch<BlockStore<A>>,
}

impl<A: Application> SliceLoader<A> {
    pub fn new(shard: Arc<BlockStore<A>>, local_sources: ShardMapWatch<BlockStore<A>>) -> Self {
        Self {
            shard,
            local_sources,
        }
    }
}

/// Loads a `selection` of the slices that master block `master_height` releases to `shard`. Retries until it has
/// them, and passes the first overdue one to `report_missing`.
pub(crate) async fn load_segment<A: Application>(
    SliceLoader {
        shard,
        local_sources,
    }: &SliceLoader<A>,
    master_height: u64,
    selection: &Selection,
    report_missing: impl Fn(MissingSlice),
) -> Segment {
    let runtime = &shard.process.runtime;
    let master_block = loop {
        match shard
            .process
            .master
            .fetch_block(master_height, HISTORY_TIMEOUT)
            .await
        {
            Some(block) => break block,
            None => report_missing(MissingSlice {
                source_block: None,
                master_height,
            }),
        }
        runtime.sleep(RETRY_DELAY).await;
    };
    let sources = || list_sources(&master_block, shard.id).enumerate();
    let headers: Vec<&Header> = sources()
        .filter_map(|(index, header)| selection.contains(index).then_some(header))
        .collect();
    let local_sources = &ShardMap::clone(&local_sources.borrow());
    let mut load = SegmentLoad {
        shard,
        local_sources,
        master_height,
        slices: vec![None; headers.len()],
        missing_count: headers.len(),
        headers,
        events: FuturesUnordered::new(),
        busy_peers: BTreeSet::new(),
    };
    let keeps_slices = shard.keeps_recent_data();
    let has_faults = !shard.process.slice_faults.is_empty();
    for (slice, header) in load.slices.iter_mut().zip(&load.headers) {
        // Waiting for each local source to finalize its block would take a timer and a wakeup per pair of shards.
        let source = local_sources.get(&header.shard).filter(|_| !has_faults);
        *slice = source.and_then(|source| source.cache.find_built_slice(header, shard.id));
        if slice.is_none() && keeps_slices {
            *slice = shard.log.read_inbound_slice(header).await;
        }
        load.missing_count -= usize::from(slice.is_some());
    }
    let (mut round, mut archive_request_at_ms) = (0, MonotonicMs::ZERO);
    while load.missing_count > 0 {
        let is_prunable = round > 1 && is_read_from_archive(shard, master_height);
        if (round == MAX_HEDGE_FACTOR || is_prunable)
            && runtime.monotonic_ms() >= archive_request_at_ms
        {
            archive_request_at_ms = runtime.monotonic_ms() + ARCHIVE_RETRY_DELAY_MS;
            load.request_archived_slices(is_prunable);
        }
        if round > 1
            && let Some(missing) = load.find_missing_slice()
        {
            report_missing(missing);
        }
        load.start_round(round);
        round = MAX_HEDGE_FACTOR.min(round + 1);
        let peers = &shard.process.peers;
        let hedge_delays = load
            .busy_peers
            .iter()
            .map(|peer| peers.get_hedge_delay(*peer, Demand::Live));
        let hedge_delay = hedge_delays
            .max()
            .unwrap_or_default()
            .max(LIVE_QUEUEING_ALLOWANCE * round);
        if runtime
            .timeout(hedge_delay, load.handle_events())
            .await
            .is_none()
        {
            load.busy_peers
                .iter()
                .for_each(|peer| peers.suspect_peer(*peer));
        } else if load.missing_count > 0 && round > 1 {
            runtime.sleep(RETRY_DELAY).await;
        }
    }
    // The traces of this shard's blocks need them, and their sources may prune them first.
    if keeps_slices && shard.process.store.pending_bytes() < MAX_UNWRITTEN_BYTES {
        for (header, slice) in load.headers.iter().zip(load.slices.iter().flatten()) {
            if !local_sources.contains_key(&header.shard) {
                shard.log.store_inbound_slice(header, slice);
            }
        }
    }
    let mut slices = load.slices.into_iter().flatten();
    let create_entry = |(index, header): (usize, &Header)| InboundSlice {
        source_shard: header.shard,
        source_height: header.height,
        content: match selection.contains(index) {
            true => SliceContent::Messages(slices.next().expect("the load is complete")),
            false => SliceContent::Unknown,
        },
    };
    Segment {
        slices: sources().map(create_entry).collect(),
    }
}

/// Whether the replicas may have pruned the segment at `master_height`, and `shard` then reads it from the archive.
pub(crate) fn is_read_from_archive(
    shard: &BlockStore<impl Application>,
    master_height: u64,
) -> bool {
    master_height < shard.read_master_entry(|entry| entry.header.retain_from_master_height)
        && shard.reads_archive()
}

/// Fails with [`FetchError::Absent`] if every replica lacks master block `master_height`, or one of its slices for `shard`.
pub(crate) async fn check_segment<A: Application>(
    SliceLoader {
        shard,
        local_sources,
    }: &SliceLoader<A>,
    master_height: u64,
) -> Result<(), FetchError> {
    let process = &shard.process;
    let Some(master_block) = (process.master.fetch_block(master_height, HISTORY_TIMEOUT)).await
    else {
        return check_master_block(shard, master_height).await;
    };
    for header in list_sources(&master_block, shard.id) {
        if shard.log.read_inbound_slice(header).await.is_some() {
            continue;
        }
        let local_source = local_sources.borrow().get(&header.shard).cloned();
        if let Some(source) = local_source
            && source
                .read_outgoing_slice(header.height, shard.id)
                .await
                .is_some()
        {
            continue;
        }
        fetch_slice(shard, header, shard.id).await?;
    }
    Ok(())
}

/// Asks each other replica of `shard` once for master block `master_height`, and stores it.
async fn check_master_block<A: Application>(
    shard: &BlockStore<A>,
    master_height: u64,
) -> Result<(), FetchError> {
    let (peers, holders) = (&shard.process.peers, shard.get_holders());
    let fetch = |peer| import_master_block(&shard.process, peer, master_height);
    (peers
        .fetch(holders.providers.clone(), Demand::Stored, fetch)
        .await)
        .map_err(|missing| missing.to_error(&holders.replicas))
}

/// Asks each other holder of the block with `header` once for its slice for `destination`.
pub(crate) async fn fetch_slice<A: Application>(
    shard: &BlockStore<A>,
    header: &Header,
    destination: ShardId,
) -> Result<ProvenSlice, FetchError> {
    let process = &shard.process;
    let request = Request::Slices {
        destination,
        sources: vec![(header.shard, header.height)],
    };
    let peers = &process.peers;
    let fetch = async |peer| {
        let mut slices: Vec<Option<CompactSlice>> =
            peers.request_from(peer, &request, Demand::Stored).await?;
        let slice = (slices.pop().ok_or(FetchError::Failed)?).ok_or(FetchError::Absent)?;
        verify_slice(shard, slice, header, destination, peer).ok_or(FetchError::Failed)
    };
    let holders = peers.get_holders(header.shard);
    (peers
        .fetch(holders.providers.clone(), Demand::Stored, &fetch)
        .await)
        .map_err(|missing| missing.to_error(&holders.replicas))
}

/// Like [`fetch_slice`], from the archivers. Master block `master_height` lists `header`.
pub(crate) async fn fetch_archived_slice<A: Application>(
    shard: &BlockStore<A>,
    master_height: u64,
    header: &Header,
    destination: ShardId,
) -> Option<ProvenSlice> {
    let (peers, topology) = (&shard.process.peers, shard.process.network.get_topology());
    let request = Request::ArchivedSlice {
        master_height,
        source_block: (header.shard, header.height),
        destination,
    };
    let fetch = async |peer| {
        let slice = peers.request_from(peer, &request, Demand::Stored).await?;
        verify_slice(shard, slice, header, destination, peer).ok_or(FetchError::Failed)
    };
    (peers
        .fetch(topology.list_archivers(), Demand::Stored, &fetch)
        .await)
        .ok()
}

fn verify_slice<A: Application>(
    shard: &BlockStore<A>,
    slice: CompactSlice,
    header: &Header,
    destination: ShardId,
    peer: NodeId,
) -> Option<ProvenSlice> {
    let proof = slice.proof.clone();
    let slice = slice.verify::<A>(&shard.process.chain_id, header, destination, peer)?;
    let bytes = slice.as_bytes().to_vec();
    Some(ProvenSlice { proof, bytes })
}

enum Event {
    /// A provider's answer for the slices at these indexes.
    Response(NodeId, Vec<usize>, Vec<Option<CompactSlice>>),
    /// The verified slice at this index, or `None` if the attempt failed.
    Delivery(usize, Option<Slice>),
}

/// The state of [`load_segment`]. Each round asks new providers; earlier requests stay in flight.
struct SegmentLoad<'a, A: Application> {
    shard: &'a BlockStore<A>,
    local_sources: &'a ShardMap<BlockStore<A>>,
    master_height: u64,
    headers: Vec<&'a Header>,
    slices: Vec<Option<Slice>>,
    missing_count: usize,
    events: FuturesUnordered<BoxFuture<'a, Event>>,
    busy_peers: BTreeSet<NodeId>,
}

impl<'a, A: Application> SegmentLoad<'a, A> {
    fn find_missing_slice(&self) -> Option<MissingSlice> {
        let header = self.headers[self.slices.iter().position(Option::is_none)?];
        Some(MissingSlice {
            source_block: Some((header.shard, header.height)),
            master_height: self.master_height,
        })
    }

    /// Asks the archivers for each missing slice without a reachable provider. A running provider repairs
    /// its own copy, unless the segment `is_prunable`.
    fn request_archived_slices(&self, is_prunable: bool) {
        let (shard, process) = (self.shard, &self.shard.process);
        for (index, &header) in self.headers.iter().enumerate() {
            let providers = &process.peers.get_holders(header.shard).providers;
            if self.slices[index].is_none()
                && (is_prunable
                    || !providers
                        .iter()
                        .any(|peer| process.network.is_reachable(*peer)))
            {
                let fetch = fetch_archived_slice(shard, self.master_height, header, shard.id);
                self.deliver_slice(
                    index,
                    fetch.map(|slice| Slice::decode(slice?.bytes.into()).ok()),
                );
            }
        }
    }

    fn start_round(&mut self, round: u32) {
        let (process, destination) = (&self.shard.process, self.shard.id);
        let mut requests: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
        for index in (0..self.headers.len())
            .rev()
            .filter(|&index| self.slices[index].is_none())
        {
            let header = self.headers[index];
            if let Some(source) = self.local_sources.get(&header.shard) {
                self.deliver_slice(index, read_local_slice(source, header.height, destination));
                if round == 0 {
                    continue;
                }
            }
            let holders = process.peers.get_holders(header.shard);
            let providers =
                (holders.providers.iter().copied()).filter(|peer| !self.busy_peers.contains(peer));
            let is_remote = |peer: &NodeId| process.peers.is_remote(*peer);
            let peer = process.peers.choose_provider(providers.clone());
            // The providers of the local site often wait for the same block.
            let remote_peer = (peer.filter(|peer| round > 0 && !is_remote(peer)))
                .and_then(|_| process.peers.choose_provider(providers.filter(is_remote)));
            for peer in peer.into_iter().chain(remote_peer) {
                requests.entry(peer).or_default().push(index);
            }
        }
        for (peer, mut indexes) in requests {
            indexes.truncate(MAX_REQUESTED_SLICES);
            let sources = indexes
                .iter()
                .map(|&index| (self.headers[index].shard, self.headers[index].height))
                .collect();
            let request = Request::Slices {
                destination,
                sources,
            };
            self.busy_peers.insert(peer);
            self.events.push(
                async move {
                    let response = process
                        .peers
                        .request_from(peer, &request, Demand::Live)
                        .await;
                    Event::Response(peer, indexes, response.unwrap_or_default())
                }
                .boxed(),
            );
        }
    }

    /// Returns when the segment is complete, or nothing is in flight.
    async fn handle_events(&mut self) {
        while self.missing_count > 0 {
            match self.events.next().await {
                Some(Event::Response(peer, indexes, response)) => {
                    self.handle_response(peer, indexes, response)
                }
                Some(Event::Delivery(index, Some(slice))) => {
                    self.missing_count -= usize::from(self.slices[index].replace(slice).is_none())
                }
                Some(Event::Delivery(_, None)) => {}
                None => return,
            }
        }
    }

    fn handle_response(
        &mut self,
        peer: NodeId,
        indexes: Vec<usize>,
        response: Vec<Option<CompactSlice>>,
    ) {
        self.busy_peers.remove(&peer);
        let mut response = response.into_iter();
        for index in indexes {
            let (chain_id, header) = (&self.shard.process.chain_id, self.headers[index]);
            let verified = (response.next().flatten())
                .map(|slice| slice.verify::<A>(chain_id, header, self.shard.id, peer));
            // A false slice can be costly to expand, so the rest of its response is dropped.
            if verified == Some(None) {
                response = Default::default();
            }
            match verified.flatten() {
                Some(slice) => self.deliver_slice(index, std::future::ready(Some(slice))),
                None => self.shard.process.peers.suspect_peer(peer),
            }
        }
    }

    fn deliver_slice(&self, index: usize, read: impl Future<Output = Option<Slice>> + Send + 'a) {
        let (shard, source, master_height) =
            (self.shard, self.headers[index].shard, self.master_height);
        let deliver = async move {
            let slice = read.await;
            let is_delivered = slice.is_some()
                && shard
                    .process
                    .slice_faults
                    .pass_delivery(&shard.process, source, shard.id, master_height)
                    .await;
            Event::Delivery(index, slice.filter(|_| is_delivered))
        };
        self.events.push(deliver.boxed());
    }
}

async fn read_local_slice<A: Application>(
    source: &Arc<BlockStore<A>>,
    height: u64,
    destination: ShardId,
) -> Option<Slice> {
    if !source.wait_if_next(height, LOCAL_FINALITY_TIMEOUT).await {
        return None;
    }
    match source.cache.get_recent_block(height) {
        Some(recent) => recent.block.diff.get_slice(destination).cloned(),
        None => Slice::decode(
            source
                .read_outgoing_slice(height, destination)
                .await?
                .bytes
                .into(),
        )
        .ok(),
    }
}
