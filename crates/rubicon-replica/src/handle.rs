//! The interface of a replica to admission and the API.

use std::sync::{Arc, atomic::Ordering};

use bytes::Bytes;
use rubicon_archive::ArchivedMasterBlock;
use rubicon_engine::{Application, Engine, ShardState};
use rubicon_runtime::Priority;
use rubicon_shard::MissingSlice;
use rubicon_types::ShardId;
use tokio::sync::{OwnedRwLockReadGuard, watch};

use crate::{
    block_cache::FinalBlock,
    blocks::ReadError,
    chain::{Chain, SharedChain},
    context::ShardStatus,
    mempool::SharedMempool,
    replan::replan_block,
};

/// A read lock on a shard's state. It delays the next block, so hold it briefly.
pub type StateGuard<A> =
    OwnedRwLockReadGuard<Option<Chain<A>>, ShardState<<A as Application>::Executor>>;

/// One shard's replica in this process.
pub struct ShardHandle<A: Application> {
    pub(crate) chain: Arc<SharedChain<A>>,
    pub(crate) mempool: watch::Receiver<Option<Arc<SharedMempool<A>>>>,
}

impl<A: Application> Clone for ShardHandle<A> {
    fn clone(&self) -> Self {
        Self {
            chain: self.chain.clone(),
            mempool: self.mempool.clone(),
        }
    }
}

impl<A: Application> ShardHandle<A> {
    /// The shard.
    pub fn shard(&self) -> ShardId {
        self.chain.blocks.id
    }

    /// Runs `task` for as long as this process holds the shard.
    pub fn spawn_task(&self, name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.chain.blocks.spawn_task(name, task);
    }

    /// Whether both handles are of one replica. A process that loses a shard and gains it again has a new one.
    pub fn is_same_replica(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.chain, &other.chain)
    }

    /// The status, updated after the state has changed.
    pub fn watch_status(&self) -> watch::Receiver<ShardStatus> {
        self.chain.blocks.status.subscribe()
    }

    /// The oldest slice that is overdue, if any.
    pub fn get_missing_slice(&self) -> Option<MissingSlice> {
        self.chain.inbound.get_missing_slice()
    }

    /// Whether a fault hook tells admission to accept payments to congested destinations.
    pub fn ignores_back_pressure(&self) -> bool {
        self.chain
            .blocks
            .process
            .ignores_back_pressure
            .load(Ordering::Relaxed)
    }

    /// Locks the state for reading. Returns `None` until a snapshot is loaded.
    pub async fn lock_state(&self) -> Option<StateGuard<A>> {
        let guard = self.chain.lock.clone().read_owned().await;
        OwnedRwLockReadGuard::try_map(guard, |chain| chain.as_ref().map(|chain| &chain.state)).ok()
    }

    /// Calls `read` with the locked state and the master height that made its final block final.
    /// Returns `None` until a snapshot is loaded.
    pub async fn read_state<R>(
        &self,
        read: impl FnOnce(&ShardState<A::Executor>, u64) -> R,
    ) -> Option<R> {
        let guard = self.chain.lock.read().await;
        guard
            .as_ref()
            .map(|chain| read(&chain.state, chain.final_master_height))
    }

    /// The executor and limits of the latest revision.
    pub fn get_latest_engine(&self) -> Arc<Engine<A::Executor>> {
        self.chain.blocks.engines.get_latest_engine()
    }

    /// The mempool of the current term, while this process owns the shard. It changes before the status does.
    pub fn get_mempool(&self) -> Option<Arc<SharedMempool<A>>> {
        self.mempool.borrow().clone()
    }

    /// Returns the final block at `height` (from 1), waiting for it if necessary. It comes from
    /// memory, the log or a peer.
    pub async fn read_final_block(&self, height: u64) -> Result<Arc<FinalBlock<A>>, ReadError> {
        self.chain.blocks.wait_for_height(height).await;
        self.chain.blocks.read_final_block(height).await
    }

    /// Returns master block `height` from an archiver, if the log lacks it and the archive has reduced it.
    pub async fn fetch_reduced_master_block(
        &self,
        height: u64,
    ) -> Option<Arc<ArchivedMasterBlock>> {
        self.chain.blocks.fetch_reduced_master_block(height).await
    }

    /// Returns the final block at `height` with its encoded trace, derived without execution.
    pub async fn trace_block(&self, height: u64) -> Result<(Arc<FinalBlock<A>>, Bytes), ReadError> {
        self.chain.blocks.wait_for_height(height).await;
        self.chain.inbound.record_trace(height);
        replan_block(
            &self.chain.inbound,
            height,
            Priority::Background,
            Engine::trace_block,
        )
        .await
    }
}
