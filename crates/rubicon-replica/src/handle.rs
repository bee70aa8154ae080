//! The interface of a replica to admission and the API.

use std::sync::{Arc, atomic::Ordering};

use bytes::Bytes;
use rubicon_ledger::{PaymentsState, SignedPayment};
use rubicon_runtime::Priority;
use rubicon_types::ShardId;
use serde::Serialize;
use tokio::sync::{OwnedRwLockReadGuard, watch};

use crate::{FinalBlock, ReadError, blocks, chain::Chain, shard::Shard};

/// A slice that the shard is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error(
    "slice from shard {source_shard} at height {source_height} is missing (master height {master_height})"
)]
pub struct MissingSlice {
    /// The shard that emitted the slice.
    pub source_shard: ShardId,
    /// The block that emitted the slice.
    pub source_height: u64,
    /// The master block that released the slice.
    pub master_height: u64,
}

/// A replica's progress.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ShardStatus {
    /// Whether a snapshot has been loaded.
    pub has_state: bool,
    /// Whether the replica has caught up with the master chain. Until then it neither votes nor answers.
    pub is_synced: bool,
    /// The ownership term, while this process owns the shard and accepts batches.
    pub owner_term: Option<u64>,
    /// The height of the last final block.
    pub final_height: u64,
    /// The master block that made that block final.
    pub final_master_height: u64,
    /// That block's chain time.
    pub final_chain_time_ms: u64,
    /// The declared work of the batches that wait for a block.
    pub pool_work: u64,
    /// The declared work that the next block can take, while execution capacity limits it.
    pub max_pool_work: Option<u64>,
    /// The time from tick to certificate of the owner's last block, or so far if it has none yet.
    pub certification_ms: u64,
    /// Until this time no payments should be submitted, because the verifiers are behind with signatures.
    pub paused_until_ms: u64,
    /// Whether no payments may be submitted, because too many verifiers' disks are filling with unarchived blocks.
    pub is_storage_full: bool,
    /// The height of the last block that this verifier voted for since it started.
    pub voted_height: u64,
}

/// A read lock on a shard's state. It delays the next block, so hold it briefly.
pub type StateGuard = OwnedRwLockReadGuard<Option<Chain>, PaymentsState>;

/// One shard's replica in this process.
#[derive(Clone)]
pub struct ShardHandle(pub(crate) Arc<Shard>);

impl ShardHandle {
    /// The shard.
    pub fn shard(&self) -> ShardId {
        self.0.id
    }

    /// The status, updated after the state has changed.
    pub fn watch_status(&self) -> watch::Receiver<ShardStatus> {
        self.0.status.subscribe()
    }

    /// The oldest slice that is overdue, if any.
    pub fn get_missing_slice(&self) -> Option<MissingSlice> {
        self.0.inbound.get_missing_slice()
    }

    /// Whether a fault hook tells admission to accept payments to congested destinations.
    pub fn ignores_back_pressure(&self) -> bool {
        self.0.process.ignores_back_pressure.load(Ordering::Relaxed)
    }

    /// Locks the state for reading. Returns `None` until a snapshot is loaded.
    pub async fn lock_state(&self) -> Option<StateGuard> {
        let guard = self.0.chain.clone().read_owned().await;
        OwnedRwLockReadGuard::try_map(guard, |chain| chain.as_ref().map(|chain| &chain.state)).ok()
    }

    /// Calls `read` with the locked state and the master height that made its final block final.
    /// Returns `None` until a snapshot is loaded.
    pub async fn read_state<R>(&self, read: impl FnOnce(&PaymentsState, u64) -> R) -> Option<R> {
        let guard = self.0.chain.read().await;
        guard
            .as_ref()
            .map(|chain| read(&chain.state, chain.final_master_height))
    }

    /// Streams `payments`, whose signatures the caller has verified, to the verifiers and pools them.
    ///
    /// Payments enter blocks in the order of submission. Those of an abandoned block return to the
    /// head of the pool. The pool is dropped when `term` ends. The caller bounds it by `pool_work`.
    pub fn submit_batch(&self, term: u64, payments: Vec<SignedPayment>) {
        (self.0.owner).submit_payments(term, self.0.process.runtime.now_ms(), payments);
    }

    /// Returns the final block at `height` (from 1), waiting for it if necessary. It comes from
    /// memory, the log or a peer.
    pub async fn read_final_block(&self, height: u64) -> Result<Arc<FinalBlock>, ReadError> {
        self.0
            .wait_for_status(|status| status.final_height >= height)
            .await;
        blocks::read_final_block(&self.0, height).await
    }

    /// Returns the final block at `height` with its encoded trace, derived without execution.
    pub async fn trace_block(&self, height: u64) -> Result<(Arc<FinalBlock>, Bytes), ReadError> {
        self.0
            .wait_for_status(|status| status.final_height >= height)
            .await;
        blocks::replan_block(
            &self.0,
            height,
            Priority::Background,
            |engine, header, position, block, queue| {
                engine.trace_block(header, position, block, queue)
            },
        )
        .await
    }
}
