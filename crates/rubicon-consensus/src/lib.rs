//! The master chain service of every process.

use std::{sync::Arc, time::Duration};

use rubicon_master::{CertifiedHeader, FinalMasterBlock, MasterState, Readiness};
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{Genesis, SecretKey, Topology};
use tokio::sync::watch;

/// A handle to the master chain. Cheap to clone.
#[derive(Clone)]
pub struct MasterChain;

/// Recovers the chain from `records` (all of the store's), and follows it.
pub async fn start_follower(
    _: Runtime,
    _: Network,
    _: Option<Store>,
    _records: &[(RecordKey, Location)],
    _: Arc<Genesis>,
    _: Arc<Topology>,
) -> MasterChain {
    todo!()
}

/// Recovers the chain from `records` (all of the store's), and joins consensus.
pub async fn start_validator(
    _: Runtime,
    _: Network,
    _: Store,
    _records: &[(RecordKey, Location)],
    _: Arc<Genesis>,
    _: Arc<Topology>,
    _: SecretKey,
) -> MasterChain {
    todo!()
}

/// Reads the stored final blocks, by height.
pub async fn read_stored_blocks(
    _: &Store,
    _: &[(RecordKey, Location)],
) -> std::collections::BTreeMap<u64, Arc<FinalMasterBlock>> {
    todo!()
}

impl MasterChain {
    /// The latest final state. It may skip heights.
    pub fn watch_state(&self) -> watch::Receiver<Arc<MasterState>> {
        todo!()
    }
    /// The latest final state.
    pub fn get_state(&self) -> Arc<MasterState> {
        todo!()
    }
    /// Whether peers have confirmed, since the start, that this process has caught up.
    pub fn is_synced(&self) -> bool {
        todo!()
    }
    /// A block from memory. There is no block at height 0.
    pub fn get_block(&self, _height: u64) -> Option<Arc<FinalMasterBlock>> {
        todo!()
    }
    /// A block from memory, disk or peers. Waits until it is final.
    pub async fn fetch_block(
        &self,
        _height: u64,
        _timeout: Duration,
    ) -> Option<Arc<FinalMasterBlock>> {
        todo!()
    }
    /// Submits a certificate until it is final or superseded.
    pub fn submit_certificate(&self, _: CertifiedHeader) {
        todo!()
    }
    /// Sends a statement to the leader once.
    pub fn submit_readiness(&self, _: Readiness) {
        todo!()
    }
    /// The leader's validator index, once synced.
    pub fn get_leader(&self) -> Option<u16> {
        todo!()
    }
}
