//! Serving shard snapshots, and syncing from a peer's.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use rubicon_archive::protocol::compute_max_snapshot_bytes;
use rubicon_engine::Application;
use rubicon_fetch::{Demand, FetchError, REQUEST_TIMEOUT};
use rubicon_runtime::Priority;
use rubicon_shard::FinalTip;
use rubicon_types::NodeId;

use crate::{
    blocks::BlockStore,
    catch_up::download_final_block,
    chain::Chain,
    context::ShardContext,
    process::MAX_CONCURRENT_DOWNLOADS,
    protocol::{Request, SnapshotChunk},
    snapshot::{Snapshots, capture_snapshot, decode_snapshot},
    snapshot_transfer::ServedSnapshot,
};

const CHUNK_BYTES: usize = SnapshotChunk::FULL_BYTES;
/// A snapshot is served until no chunk has been requested for this long, and for at most this long
/// per chunk, so that a peer cannot keep an outdated one in service.
const SERVED_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A new download gets a new snapshot if the served one is this many blocks old, and has no reader.
const MAX_REUSED_AGE_BLOCKS: u64 = 2;
/// An older snapshot is downloaded only if no peer has a newer one: its successors may soon be pruned.
const MAX_PREFERRED_AGE_BLOCKS: u64 = 16;
/// A second provider is asked after this long, plus [`HEDGE_US_PER_ACCOUNT`]. It covers two round trips.
const DOWNLOAD_HEDGE_DELAY_US: u64 = 1_100_000;
/// One download's share of the slowest supported link, so that a slow link causes no second one.
const HEDGE_US_PER_ACCOUNT: u64 = 2_500;
/// A download may take this long, plus [`DOWNLOAD_US_PER_ACCOUNT`] for the share that has arrived.
const DOWNLOAD_GRACE_US: u64 = 5_000_000;
/// About 2 MB/s. It counts the accounts in the final header, because a provider can claim any size.
const DOWNLOAD_US_PER_ACCOUNT: u64 = 32;
/// Each slow download multiplies the next one's time up to this factor, since the local link may be the cause.
const MAX_DOWNLOAD_TIME_FACTOR: u64 = 64;

fn rank_providers(snapshots: &Snapshots<impl Application>) -> Vec<NodeId> {
    let (shard, last_provider) = (
        &snapshots.chain.blocks,
        *snapshots.chain.blocks.transfer.last_provider.lock(),
    );
    let mut providers = shard.get_holders().block_providers.clone();
    let index = providers
        .iter()
        .position(|provider| Some(*provider) == last_provider);
    providers.rotate_left(index.map_or(0, |index| index + 1));
    shard.process.peers.rank_providers(&providers)
}

/// Returns a chunk of the served snapshot. A new download captures one if none is being served.
pub(crate) async fn serve_chunk(
    snapshots: &Arc<Snapshots<impl Application>>,
    peer: NodeId,
    height: Option<u64>,
    offset: u64,
) -> Option<SnapshotChunk> {
    let shard = &snapshots.chain.blocks;
    let mut served = snapshots.chain.blocks.transfer.served.lock().await;
    served.take_if(|served| {
        height.is_none()
            && served.readers.iter().all(|reader| *reader == peer)
            && served.height + MAX_REUSED_AGE_BLOCKS <= shard.final_height()
    });
    if served.is_none() && height.is_none() && shard.status.borrow().has_state {
        let (height, write) = capture_snapshot(&snapshots.chain).await;
        let encode = move || {
            let mut bytes = Vec::new();
            write(&mut bytes).map(|()| bytes)
        };
        let bytes: Bytes = shard
            .process
            .runtime
            .compute(Priority::Service, encode)
            .await
            .ok()?
            .into();
        let release =
            release_served_snapshot(snapshots.clone(), height, bytes.len().div_ceil(CHUNK_BYTES));
        *served = Some(ServedSnapshot {
            height,
            bytes,
            was_requested: false,
            readers: BTreeSet::new(),
        });
        shard.process.runtime.spawn("served_snapshot", release);
    }
    let served = served
        .as_mut()
        .filter(|served| height.is_none_or(|height| height == served.height))?;
    // Only a download in progress keeps the snapshot, so that retries cannot pin an outdated one.
    served.was_requested |= height.is_some();
    let rest = served.bytes.get(usize::try_from(offset).ok()?..)?;
    match rest.len() > CHUNK_BYTES {
        true => served.readers.insert(peer),
        false => served.readers.remove(&peer),
    };
    Some(SnapshotChunk {
        height: served.height,
        total_bytes: served.bytes.len() as u64,
        bytes: rest[..rest.len().min(CHUNK_BYTES)].to_vec(),
    })
}

async fn release_served_snapshot(
    snapshots: Arc<Snapshots<impl Application>>,
    height: u64,
    chunk_count: usize,
) {
    let shard = &snapshots.chain.blocks;
    for remaining_count in (0..chunk_count).rev() {
        shard.process.runtime.sleep(SERVED_IDLE_TIMEOUT).await;
        let mut served = snapshots.chain.blocks.transfer.served.lock().await;
        let Some(current) = served.as_mut().filter(|served| served.height == height) else {
            return;
        };
        if remaining_count == 0 || !std::mem::take(&mut current.was_requested) {
            *served = None;
            return;
        }
    }
}

/// Installs a peer's snapshot if it is final and ahead of the local state.
pub(crate) async fn sync_from_peers(snapshots: &Snapshots<impl Application>) -> Option<FinalTip> {
    // A slow download may mean a slow link, which fewer downloads then share.
    let permit_count = (*snapshots.chain.blocks.transfer.download_time_factor.lock())
        .min(MAX_CONCURRENT_DOWNLOADS as u64);
    let _permit = snapshots
        .chain
        .blocks
        .process
        .download_permits
        .acquire_many(permit_count as u32)
        .await;
    tokio::select! {
        biased;
        tip = install_snapshot(snapshots) => tip,
        never = store_new_blocks(snapshots) => match never {},
    }
}

/// Logs each block that becomes final. The peers may prune it before a long download ends, and
/// the snapshot could then never be brought up to date.
async fn store_new_blocks(snapshots: &Snapshots<impl Application>) -> Infallible {
    let shard = &snapshots.chain.blocks;
    let mut height = shard.read_master_entry(|entry| entry.header.height).max(1);
    *snapshots.download_start_height.lock() = height;
    loop {
        shard
            .wait_for_master(|state| state.shards[shard.id.index()].header.height >= height)
            .await;
        download_final_block(shard, rank_providers(snapshots), height).await;
        height += 1;
    }
}

/// Sends an empty request to the providers in turn, until one answers. A large download is not
/// hedged, so each silent provider would cost its whole timeout.
async fn suspect_silent_providers(snapshots: &Snapshots<impl Application>) {
    let (shard, peers) = (
        snapshots.chain.blocks.id,
        &snapshots.chain.blocks.process.peers,
    );
    let request = Request::Batches {
        shard,
        hashes: Vec::new(),
    };
    let probe = async |peer| {
        let response = peers
            .request_from::<Vec<Vec<u8>>>(peer, &request, Demand::Stored)
            .await;
        (response != Err(FetchError::Failed))
            .then_some(())
            .ok_or(FetchError::Failed)
    };
    let _ = (peers.fetch(rank_providers(snapshots), Demand::Stored, probe)).await;
}

async fn install_snapshot(snapshots: &Snapshots<impl Application>) -> Option<FinalTip> {
    let shard = &snapshots.chain.blocks;
    suspect_silent_providers(snapshots).await;
    let (peer, chain) = fetch_snapshot(snapshots).await?;
    tracing::info!(
        shard = shard.id.0,
        height = chain.state.final_header().height,
        peer = peer.0,
        "installed a snapshot"
    );
    let tip = snapshots.chain.install_chain(chain).await;
    shard.status.send_modify(|status| {
        (status.lacks_history, status.has_outgoing_slices) = (shard.process.keeps_history, false);
        snapshots.outbox_repair.notify_one();
    });
    *snapshots.chain.blocks.transfer.download_time_factor.lock() = 1;
    *snapshots.chain.blocks.transfer.last_provider.lock() = Some(peer);
    Some(tip)
}

/// Downloads and verifies a snapshot, and returns it with its provider. A slow download ends the attempt.
async fn fetch_snapshot<A: Application>(snapshots: &Snapshots<A>) -> Option<(NodeId, Chain<A>)> {
    let (shard, peers) = (
        &snapshots.chain.blocks,
        &snapshots.chain.blocks.process.peers,
    );
    let time_factor = *snapshots.chain.blocks.transfer.download_time_factor.lock();
    let account_count = shard.read_master_entry(|entry| entry.header.account_count);
    let hedge_delay = Duration::from_micros(
        DOWNLOAD_HEDGE_DELAY_US + account_count * HEDGE_US_PER_ACCOUNT * time_factor,
    );
    let mut providers = rank_providers(snapshots);
    for max_age_blocks in [MAX_PREFERRED_AGE_BLOCKS, u64::MAX] {
        let outdated = Mutex::new(Vec::new());
        let download = async |peer| {
            match download_snapshot(shard, peer, max_age_blocks, time_factor).await {
                Ok(bytes) => return Some((peer, Some(bytes))),
                Err(DownloadError::Unavailable) => return None,
                Err(DownloadError::Outdated) => {
                    outdated.lock().push(peer);
                    return None;
                }
                Err(DownloadError::TooSlow { factor }) => {
                    *snapshots.chain.blocks.transfer.download_time_factor.lock() =
                        MAX_DOWNLOAD_TIME_FACTOR.min(factor * time_factor);
                }
            }
            tracing::warn!(
                shard = shard.id.0,
                peer = peer.0,
                "abandoned a slow download"
            );
            peers.suspect_peer(peer);
            Some((peer, None))
        };
        let verify = async |(peer, bytes): (NodeId, Option<Vec<u8>>)| {
            let Some(bytes) = bytes else {
                return Some(None);
            };
            let chain = verify_snapshot(shard, bytes).await.inspect_err(|error| {
                tracing::warn!(shard = shard.id.0, peer = peer.0, %error, "refused a snapshot");
                peers.suspect_peer(peer);
            });
            Some(Some((peer, chain.ok()?)))
        };
        // Behind a full link every provider counts as unreachable, so those are awaited too.
        let order = providers.into_iter();
        let result = peers.fetch_in_order(order, hedge_delay, |_| true, &download, &verify);
        match result.await {
            Some(snapshot) => return snapshot,
            None => providers = outdated.into_inner(),
        }
    }
    None
}

/// Whether a snapshot at `height` is ahead of the local state.
fn is_useful(shard: &ShardContext, height: u64) -> bool {
    let status = shard.status.borrow();
    !status.has_state || height > status.final_height
}

enum DownloadError {
    /// The peer failed, or has no snapshot ahead of the local state.
    Unavailable,
    /// Its snapshot is more than `max_age_blocks` old.
    Outdated,
    /// It sends below the minimum rate, so the next download gets `factor` times as long.
    TooSlow { factor: u64 },
}

async fn download_snapshot<A: Application>(
    shard: &BlockStore<A>,
    peer: NodeId,
    max_age_blocks: u64,
    time_factor: u64,
) -> Result<Vec<u8>, DownloadError> {
    let (account_count, final_height) =
        shard.read_master_entry(|entry| (entry.header.account_count, entry.header.height));
    let max_bytes = compute_max_snapshot_bytes::<A>(account_count);
    let started_at_us = shard.process.runtime.monotonic_us();
    let timeout = SERVED_IDLE_TIMEOUT.min(REQUEST_TIMEOUT * time_factor as u32);
    let (mut bytes, mut height) = (Vec::new(), None);
    loop {
        let request = Request::Snapshot {
            shard: shard.id,
            height,
            offset: bytes.len() as u64,
        };
        let requested_at_us = shard.process.runtime.monotonic_us();
        let response =
            (shard.process.peers).request_within::<SnapshotChunk>(peer, &request, timeout);
        let Ok(chunk) = response.await else {
            shard.process.peers.suspect_peer(peer);
            let elapsed_us = shard.process.runtime.monotonic_us() - requested_at_us;
            return Err(match elapsed_us >= timeout.as_micros() as u64 {
                // Less than one chunk per timeout is below a quarter of the minimum rate.
                true => DownloadError::TooSlow { factor: 4 },
                false => DownloadError::Unavailable,
            });
        };
        if chunk.total_bytes > max_bytes || !is_useful(shard, chunk.height) {
            return Err(DownloadError::Unavailable);
        }
        if final_height.saturating_sub(chunk.height) > max_age_blocks {
            return Err(DownloadError::Outdated);
        }
        bytes.extend_from_slice(&chunk.bytes);
        if bytes.len() as u64 >= chunk.total_bytes || chunk.bytes.len() < CHUNK_BYTES {
            return Ok(bytes);
        }
        let received_share = bytes.len() as f64 / chunk.total_bytes as f64;
        let transfer_us =
            ((account_count * DOWNLOAD_US_PER_ACCOUNT) as f64 * received_share) as u64;
        let elapsed_us = shard.process.runtime.monotonic_us() - started_at_us;
        if elapsed_us > DOWNLOAD_GRACE_US + transfer_us * time_factor {
            return Err(DownloadError::TooSlow { factor: 2 });
        }
        height = Some(chunk.height);
    }
}

async fn verify_snapshot<A: Application>(
    shard: &BlockStore<A>,
    bytes: Vec<u8>,
) -> Result<Chain<A>, String> {
    let chain = shard
        .process
        .runtime
        .compute(Priority::Background, move || decode_snapshot::<A>(&bytes))
        .await?;
    let (header, master_height) = (
        chain.state.final_header().clone(),
        chain.final_master_height,
    );
    let is_final = if header.height == 0 {
        master_height == 0 && header == shard.process.genesis.get_header(shard.id)
    } else {
        shard.read_master_entry(|entry| {
            entry.header == header && entry.finalized_at == master_height
        }) || shard
            .find_final_header(master_height, header.height)
            .await
            .is_some_and(|certified| certified.header == header)
    };
    if !is_final || !is_useful(shard, header.height) {
        return Err(format!(
            "the header at height {} is outdated, or not in master block {master_height}",
            header.height
        ));
    }
    Ok(chain)
}
