//! Replaces a replica's state by a peer's.
//!
//! The peers may prune the blocks that become final during a long download. So the replica collects
//! their commit records meanwhile, and applies those before it installs the state. A record verifies
//! against its header alone, and is about a sixth of its block.

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::RwLock;
use rubicon_engine::{
    Application, Column, Executor, ShardState, StateImport, decode_record_header,
};
use rubicon_fetch::{
    Demand, FetchError, Fetcher, REQUEST_TIMEOUT,
    snapshot::{OfferVerdict, SnapshotDownload, SnapshotRequest, SnapshotSource},
};
use rubicon_runtime::Priority;
use rubicon_shard::FinalTip;
use rubicon_types::{Header, NodeId};

use crate::{
    blocks::BlockStore,
    chain::{Chain, SharedChain},
    peers::RETRY_DELAY,
    protocol::{BlockResponse, Request},
    record_sync::sync_by_records,
    recovery::recover_state,
    retention_rules::{LARGE_STATE_BYTES, estimate_snapshot_bytes},
    snapshot::{Snapshots, save_state},
};

/// An older snapshot is downloaded only if no peer has a newer one: its successors may soon be pruned.
const MAX_PREFERRED_AGE_BLOCKS: u64 = 16;
/// After this many manifests the state machine decides again, since the log or a peer may have the next block.
const MAX_MANIFEST_COUNT: usize = 8;
/// Beyond this, a download restarts from a new manifest and keeps its addresses. On a link that can
/// carry the shard's blocks, the records stay below a fifth of the remaining columns.
const MAX_RECORD_BYTES_PER_ACCOUNT: u64 = 8;
const MIN_RECORD_LIMIT_BYTES: u64 = 32 << 20;
const MAX_CONCURRENT_RECORDS: usize = 4;

/// A commit record that matches a final header, and the master block that lists that header.
type FinalRecord = (Bytes, u64);

/// Jobs that were cancelled can still hold a reference, so the value is taken out to be consumed.
type SharedImport<E> = Arc<RwLock<Option<StateImport<E>>>>;

struct Replicas<'a, A: Application>(&'a BlockStore<A>);

impl<A: Application> SnapshotSource for Replicas<'_, A> {
    type Application = A;

    fn get_fetcher(&self) -> &Fetcher {
        &self.0.process.peers
    }

    fn list_providers(&self) -> Vec<NodeId> {
        self.0.get_holders().block_providers.clone()
    }

    async fn send_request<T: BorshDeserialize + Send>(
        &self,
        peer: NodeId,
        request: SnapshotRequest,
        demand: Demand<'_>,
    ) -> Result<T, FetchError> {
        let (shard, peers) = (self.0.id, &self.0.process.peers);
        (peers.request_from(peer, &Request::Snapshot { shard, request }, demand)).await
    }

    async fn review_offer(&self, header: &Header, master_height: u64) -> OfferVerdict {
        let (shard, status) = (self.0, self.0.status.borrow().clone());
        if status.has_state && header.height <= status.final_height {
            return OfferVerdict::Useless;
        }
        let is_final = match header.height {
            0 => master_height == 0 && *header == shard.process.genesis.get_header(shard.id),
            _ => is_header_final(shard, header, master_height).await,
        };
        let final_height = shard.read_master_entry(|entry| entry.header.height);
        match final_height.saturating_sub(header.height) {
            _ if !is_final => OfferVerdict::NotFinal,
            0..=MAX_PREFERRED_AGE_BLOCKS => OfferVerdict::Current,
            _ => OfferVerdict::Outdated,
        }
    }
}

async fn is_header_final(
    shard: &BlockStore<impl Application>,
    header: &Header,
    master_height: u64,
) -> bool {
    shard.read_master_entry(|entry| entry.header == *header && entry.finalized_at == master_height)
        || (shard.find_final_header(master_height, header.height).await)
            .is_some_and(|certified| certified.header == *header)
}

/// Skips to a later final state, by the peers' commit records or by a download.
pub(crate) async fn sync_from_peers(snapshots: &Snapshots<impl Application>) -> Option<FinalTip> {
    let shard = &snapshots.chain.blocks;
    *snapshots.download_start_height.lock() = shard.read_master_entry(|entry| entry.header.height);
    let first_height = shard.final_height();
    let tip = match sync_by_records(&snapshots.chain).await {
        Some(tip) if tip.height > first_height => tip,
        // Even an attempt without progress has undone the unfinalized blocks.
        tip => install_snapshot(snapshots).await.or(tip)?,
    };
    shard.status.send_modify(|status| {
        (status.lacks_history, status.has_outgoing_slices) = (shard.process.keeps_history, false);
        snapshots.outbox_repair.notify_one();
    });
    Some(tip)
}

/// A large state is freed before its replacement arrives, and read from the disk again if that fails.
async fn install_snapshot(snapshots: &Snapshots<impl Application>) -> Option<FinalTip> {
    let (shared, shard) = (&snapshots.chain, &snapshots.chain.blocks);
    let (source, status) = (Replicas(shard), shard.status.borrow().clone());
    let account_count = shard.read_master_entry(|entry| entry.header.account_count);
    let releases_state = status.has_state
        && !status.is_synced
        && estimate_snapshot_bytes(account_count) >= LARGE_STATE_BYTES
        && save_state(snapshots).await.ok()? == status.final_height;
    let download = SnapshotDownload::open(&source, account_count).await?;
    if releases_state {
        tracing::info!(shard = shard.id.0, "released the state for a download");
        shared.release_chain().await;
    }
    let mut result = download_chain(shared, download).await;
    if result.is_none() && releases_state {
        if let Some(tip) = recover_state(shared, status.final_height).await {
            return Some(tip);
        }
        // The disk is damaged, and the state machine cannot go back to having no state.
        while result.is_none() {
            shard.process.runtime.sleep(REQUEST_TIMEOUT).await;
            if let Some(download) = SnapshotDownload::open(&source, account_count).await {
                result = download_chain(shared, download).await;
            }
        }
    }
    let (peer, chain) = result?;
    tracing::info!(
        shard = shard.id.0,
        height = chain.state.final_header().height,
        peer = peer.0,
        "installed a snapshot"
    );
    Some(shared.install_chain(chain).await)
}

/// Returns a verified state, with the provider of its manifest.
async fn download_chain<A: Application>(
    chain: &SharedChain<A>,
    mut download: SnapshotDownload<'_, Replicas<'_, A>>,
) -> Option<(NodeId, Chain<A>)> {
    let (shard, runtime) = (&*chain.blocks, &chain.blocks.process.runtime);
    let import = SharedImport::<A::Executor>::default();
    for _ in 0..MAX_MANIFEST_COUNT {
        let (shared, manifest) = (import.clone(), download.manifest.clone());
        let addresses = chain.files.addresses.clone();
        let list_missing_chunks = move || {
            let mut slot = shared.write();
            let import = match slot.take() {
                Some(import) => import.rebase(manifest),
                None => StateImport::new(manifest, addresses),
            };
            let mut ids = import.list_missing_chunks();
            ids.retain(|id| {
                id.column != Column::Addresses || !import.check_stored_addresses(id.number)
            });
            // Addresses outlast a new manifest and a restart.
            ids.sort_by_key(|id| id.column != Column::Addresses);
            *slot = Some(import);
            ids
        };
        let shared = import.clone();
        let add_chunk = move |id, bytes: Vec<u8>| {
            (shared.read().as_ref()).map_or(Ok(()), |import| import.add_chunk(id, &bytes))
        };
        let import_chunks = async {
            let ids = runtime.compute(Priority::Background, list_missing_chunks);
            download.import_chunks(ids.await, add_chunk).await
        };
        let mut records = Vec::new();
        let result = tokio::select! {
            biased;
            result = import_chunks => result,
            () = collect_records(shard, download.manifest.header(), &mut records) => None,
        };
        if result.is_none() {
            download = download.reopen().await?;
            continue;
        }
        let peer = download.get_provider();
        let master_height = records
            .last()
            .map_or(download.master_height, |record| record.1);
        download.finish();
        let build = move || build_state(import.write().take().expect("it was created"), records);
        let state = (runtime.compute(Priority::Background, build).await)
            .inspect_err(|error| {
                tracing::warn!(
                    shard = shard.id.0,
                    error,
                    "cannot build the downloaded state"
                )
            })
            .ok()?;
        return Some((peer, Chain::new(state, master_height)));
    }
    None
}

fn build_state<E: Executor>(
    import: StateImport<E>,
    records: Vec<FinalRecord>,
) -> Result<ShardState<E>, String> {
    let mut replay = (import.finish().map_err(|error| error.to_string())?).start_replay();
    (records
        .into_iter()
        .try_for_each(|(record, _)| replay.apply_record(&record)))
    .and_then(|()| replay.finish())
    .map_err(|error| error.to_string())
}

/// Appends the record of each block after `header` as it becomes final. Returns once they are too large.
async fn collect_records(
    shard: &BlockStore<impl Application>,
    header: &Header,
    records: &mut Vec<FinalRecord>,
) {
    let mut remaining_bytes =
        MIN_RECORD_LIMIT_BYTES.max(header.account_count * MAX_RECORD_BYTES_PER_ACCOUNT);
    let mut fetches = stream::iter(header.height + 1..)
        .map(|height| fetch_record(shard, height))
        .buffered(MAX_CONCURRENT_RECORDS);
    while let Some(record) = fetches.next().await
        && let Some(byte_count) = remaining_bytes.checked_sub(record.0.len() as u64)
    {
        remaining_bytes = byte_count;
        records.push(record);
    }
}

/// Waits until the block at `height` is final, and a peer has sent its record.
async fn fetch_record(shard: &BlockStore<impl Application>, height: u64) -> FinalRecord {
    let (peers, runtime) = (&shard.process.peers, &shard.process.runtime);
    (shard.wait_for_master(|state| state.shards[shard.id.index()].header.height >= height)).await;
    let request = Request::Block {
        shard: shard.id,
        height,
    };
    let fetch = |peer| peers.request_from(peer, &request, Demand::Stored);
    let validate = |BlockResponse {
                        master_height,
                        body,
                    }| async move {
        let record = Bytes::from(body.record);
        let decode = move || Some((decode_record_header(&record).ok()?, record));
        let (header, record) = runtime.compute(Priority::Background, decode).await?;
        (header.height == height && is_header_final(shard, &header, master_height).await)
            .then_some((record, master_height))
    };
    let mut delay = RETRY_DELAY;
    loop {
        let providers = shard.get_holders().block_providers.clone();
        if let Ok(record) = peers
            .fetch_and_validate(providers, Demand::Stored, &fetch, &validate)
            .await
        {
            return record;
        }
        runtime.sleep(delay).await;
        delay = REQUEST_TIMEOUT.min(2 * delay);
    }
}
