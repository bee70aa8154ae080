//! Writing and decoding shard snapshots.
//!
//! A snapshot is `master_height:u64` followed by the engine's state snapshot. The master height
//! names the master block that made the snapshot's block final; it is 0 at genesis.

use std::{io::Write, sync::Arc};

use parking_lot::Mutex;
use rubicon_engine::{Application, Executor, ShardState};
use rubicon_store::StoreError;
use rubicon_types::ByteReader;
use tokio::sync::Notify;

use crate::chain::{Chain, SharedChain};

/// The newest, and one to fall back on if it is damaged.
const KEPT_SNAPSHOTS: usize = 2;

/// Writes the snapshots of one shard.
pub(crate) struct Snapshots<A: Application> {
    pub chain: Arc<SharedChain<A>>,
    /// The first height that the latest attempt to download a snapshot logs; 0 before any attempt.
    pub download_start_height: Mutex<u64>,
    /// Tells the retention task that a downloaded state is on no local disk, and may lack outgoing slices.
    pub outbox_repair: Notify,
    write_lock: tokio::sync::Mutex<()>,
}

impl<A: Application> Snapshots<A> {
    pub fn new(chain: Arc<SharedChain<A>>) -> Self {
        Self {
            download_start_height: Mutex::new(0),
            outbox_repair: Notify::new(),
            write_lock: Default::default(),
            chain,
        }
    }
}

/// Decodes a snapshot. The engine checks the state against the header in it; the caller checks that header.
pub(crate) fn decode_snapshot<A: Application>(bytes: &[u8]) -> Result<Chain<A>, String> {
    let mut reader = ByteReader::new(bytes);
    let master_height = reader.read_u64().map_err(|error| error.to_string())?;
    let state = ShardState::from_snapshot(reader.remaining()).map_err(|error| error.to_string())?;
    Ok(Chain::new(state, master_height))
}

/// Captures the final state. Returns its height and a function that encodes it.
pub(crate) async fn capture_snapshot<A: Application>(
    chain: &SharedChain<A>,
) -> (
    u64,
    impl FnOnce(&mut dyn Write) -> std::io::Result<()> + Send + use<A>,
) {
    let guard = chain.lock.read().await;
    let chain = guard.as_ref().expect("a state has been loaded");
    let write = create_snapshot_writer(&chain.state, chain.final_master_height);
    (chain.state.final_header().height, write)
}

/// Captures the final block's state, which master block `master_height` lists, for later encoding.
pub(crate) fn create_snapshot_writer<E: Executor>(
    state: &ShardState<E>,
    master_height: u64,
) -> impl FnOnce(&mut dyn Write) -> std::io::Result<()> + Send + use<E> {
    let snapshot = state.capture_snapshot();
    move |output| {
        output.write_all(&master_height.to_le_bytes())?;
        snapshot.write_to(output)
    }
}

/// Writes the final state to disk, and returns its height.
pub(crate) async fn write_snapshot(
    snapshots: &Snapshots<impl Application>,
) -> Result<u64, StoreError> {
    let shard = &snapshots.chain.blocks;
    let _guard = snapshots.write_lock.lock().await;
    let store = &shard.process.store;
    *snapshots.chain.replay_cost.lock() = 0;
    let (height, write) = capture_snapshot(&snapshots.chain).await;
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
