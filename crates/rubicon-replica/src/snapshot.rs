//! Shard snapshots: writing them, serving them, and syncing from a peer's.
//!
//! A snapshot is `master_height:u64` followed by the engine's state snapshot. The master height
//! names the master block that made the snapshot's block final; it is 0 at genesis.

use std::{convert::Infallible, io::Write, sync::Arc, time::Duration};

use bytes::Bytes;
use rubicon_archive::protocol::compute_max_snapshot_bytes;
use rubicon_ledger::PaymentsState;
use rubicon_runtime::Priority;
use rubicon_store::StoreError;
use rubicon_types::{ByteReader, NodeId};

use crate::{
    chain::Chain,
    protocol::{Request, SnapshotChunk},
    shard::Shard,
};

/// The newest, and one to fall back on if it is damaged.
const KEPT_SNAPSHOTS: usize = 2;
const CHUNK_BYTES: usize = SnapshotChunk::FULL_BYTES;
/// A snapshot is served until no chunk has been requested for this long, and for at most this long
/// per chunk, so that a peer cannot keep an outdated one in service.
const SERVED_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The snapshot that peers are downloading. It is in memory, so rotation on disk cannot cut a download short.
pub(crate) struct ServedSnapshot {
    height: u64,
    bytes: Bytes,
    was_requested: bool,
}

/// Decodes a snapshot. The engine checks the state against the header in it; the caller checks that header.
pub(crate) fn decode_snapshot(bytes: &[u8]) -> Result<Chain, String> {
    let mut reader = ByteReader::new(bytes);
    let master_height = reader.read_u64().map_err(|error| error.to_string())?;
    let state =
        PaymentsState::from_snapshot(reader.remaining()).map_err(|error| error.to_string())?;
    Ok(Chain::new(state, master_height))
}

/// Captures the final state. Returns its height and a function that encodes it.
async fn capture_snapshot(
    shard: &Shard,
) -> (
    u64,
    impl FnOnce(&mut dyn Write) -> std::io::Result<()> + Send + use<>,
) {
    let capture = |chain: &Chain| {
        let write = create_snapshot_writer(&chain.state, chain.final_master_height);
        (chain.state.final_header().height, write)
    };
    shard.read_chain(capture).await
}

/// Captures the final block's state, which master block `master_height` lists, for later encoding.
pub(crate) fn create_snapshot_writer(
    state: &PaymentsState,
    master_height: u64,
) -> impl FnOnce(&mut dyn Write) -> std::io::Result<()> + Send + use<> {
    let snapshot = state.capture_snapshot();
    move |output| {
        output.write_all(&master_height.to_le_bytes())?;
        snapshot.write_to(output)
    }
}

/// Writes the final state to disk, and returns its height.
pub(crate) async fn write_snapshot(shard: &Shard) -> Result<u64, StoreError> {
    let _guard = shard.snapshot_lock.lock().await;
    let store = &shard.process.store;
    *shard.replay_cost.lock() = 0;
    let (height, write) = capture_snapshot(shard).await;
    // The snapshot's block must be durable first: its outgoing slices are not in the snapshot.
    store.sync().await?;
    store.write_snapshot(shard.id.0, height, write).await?;
    for old_height in store
        .list_snapshots(shard.id.0)
        .into_iter()
        .rev()
        .skip(KEPT_SNAPSHOTS)
    {
        store.delete_snapshot(shard.id.0, old_height).await?;
    }
    Ok(height)
}

/// Returns a chunk of the served snapshot. A new download captures one if none is being served.
pub(crate) async fn serve_chunk(
    shard: &Arc<Shard>,
    height: Option<u64>,
    offset: u64,
) -> Option<SnapshotChunk> {
    let mut served = shard.served_snapshot.lock().await;
    if served.is_none() && height.is_none() && shard.status.borrow().has_state {
        let (height, write) = capture_snapshot(shard).await;
        let encode = move || {
            let mut bytes = Vec::new();
            write(&mut bytes).map(|()| bytes)
        };
        let bytes: Bytes = shard
            .process
            .runtime
            .compute(Priority::Background, encode)
            .await
            .ok()?
            .into();
        let release = release_served_snapshot(shard.clone(), bytes.len().div_ceil(CHUNK_BYTES));
        *served = Some(ServedSnapshot {
            height,
            bytes,
            was_requested: false,
        });
        shard.process.runtime.spawn("served_snapshot", release);
    }
    let served = served
        .as_mut()
        .filter(|served| height.is_none_or(|height| height == served.height))?;
    // Only a download in progress keeps the snapshot, so that retries cannot pin an outdated one.
    served.was_requested |= height.is_some();
    let rest = served.bytes.get(usize::try_from(offset).ok()?..)?;
    Some(SnapshotChunk {
        height: served.height,
        total_bytes: served.bytes.len() as u64,
        bytes: rest[..rest.len().min(CHUNK_BYTES)].to_vec(),
    })
}

async fn release_served_snapshot(shard: Arc<Shard>, chunk_count: usize) {
    for remaining_count in (0..chunk_count).rev() {
        shard.process.runtime.sleep(SERVED_IDLE_TIMEOUT).await;
        let released =
            shard.served_snapshot.lock().await.take_if(|served| {
                remaining_count == 0 || !std::mem::take(&mut served.was_requested)
            });
        if released.is_some() {
            return;
        }
    }
}

/// Installs a peer's snapshot if it is final and ahead of the local state. Returns whether it did.
///
/// `providers` is rotated past the peer that served it, because a Byzantine peer could otherwise
/// serve one outdated snapshot after another.
pub(crate) async fn sync_from_peers(shard: &Arc<Shard>, providers: &mut [NodeId]) -> bool {
    let process = &shard.process;
    let Ok(_permit) = process.download_permits.acquire().await else {
        return false;
    };
    tokio::select! {
        biased;
        is_installed = install_snapshot(shard, providers) => is_installed,
        never = store_new_blocks(shard) => match never {},
    }
}

/// Logs each block that becomes final. The peers may prune it before a long download ends, and
/// the snapshot could then never be brought up to date.
async fn store_new_blocks(shard: &Arc<Shard>) -> Infallible {
    let mut height = shard.read_master_entry(|entry| entry.header.height).max(1);
    *shard.download_start_height.lock() = height;
    loop {
        shard
            .wait_for_master(|state| state.shards[shard.id.index()].header.height >= height)
            .await;
        if let Some((prepared, _)) = shard
            .fetch_from_providers(|peer| shard.fetch_block_from(peer, height, None))
            .await
        {
            shard.archive.store_block(&prepared);
        }
        height += 1;
    }
}

async fn install_snapshot(shard: &Arc<Shard>, providers: &mut [NodeId]) -> bool {
    let process = &shard.process;
    for peer in process.rank_providers(providers) {
        let Some(bytes) = download_snapshot(shard, peer).await else {
            continue;
        };
        match verify_snapshot(shard, bytes).await {
            Ok(chain) => {
                tracing::info!(
                    shard = shard.id.0,
                    height = chain.state.final_header().height,
                    peer = peer.0,
                    "installed a snapshot"
                );
                shard.install_chain(chain).await;
                shard.outbox_repair.notify_one();
                let index = providers.iter().position(|provider| *provider == peer);
                providers.rotate_left(index.map_or(0, |index| index + 1));
                return true;
            }
            Err(error) => {
                tracing::warn!(shard = shard.id.0, peer = peer.0, %error, "refused a snapshot");
                process.suspect_peer(peer);
            }
        }
    }
    false
}

/// Whether a snapshot at `height` is ahead of the local state.
fn is_useful(shard: &Shard, height: u64) -> bool {
    let status = shard.status.borrow();
    !status.has_state || height > status.final_height
}

async fn download_snapshot(shard: &Shard, peer: NodeId) -> Option<Vec<u8>> {
    let max_bytes = compute_max_snapshot_bytes::<rubicon_ledger::PaymentsApplication>(
        shard.read_master_entry(|entry| entry.header.account_count),
    );
    let (mut bytes, mut height) = (Vec::new(), None);
    loop {
        let request = Request::Snapshot {
            shard: shard.id,
            height,
            offset: bytes.len() as u64,
        };
        let Some(chunk) = shard
            .process
            .request_from::<SnapshotChunk>(peer, &request)
            .await
        else {
            shard.process.suspect_peer(peer);
            return None;
        };
        if chunk.total_bytes > max_bytes || !is_useful(shard, chunk.height) {
            return None;
        }
        bytes.extend_from_slice(&chunk.bytes);
        if bytes.len() as u64 >= chunk.total_bytes || chunk.bytes.len() < CHUNK_BYTES {
            return Some(bytes);
        }
        height = Some(chunk.height);
    }
}

async fn verify_snapshot(shard: &Shard, bytes: Vec<u8>) -> Result<Chain, String> {
    let chain = shard
        .process
        .runtime
        .compute(Priority::Background, move || decode_snapshot(&bytes))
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
