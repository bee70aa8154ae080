//! The master chain service of every process.
//!
//! [`start_validator`] runs Simplex consensus and provides final blocks to followers.
//! [`start_follower`] verifies and applies the blocks of one provider. Both return a
//! [`MasterChain`]. `docs/consensus.md` describes the protocol.

mod ancestry;
mod certifier;
mod chain;
mod clock;
mod epochs;
mod follower;
mod fork;
#[doc(hidden)]
pub mod fuzzing;
mod handle;
mod history;
mod leader_feed;
mod message;
mod node;
mod offline;
mod provider;
mod record;
mod refresh;
mod schedule;
mod submission;
#[doc(hidden)]
pub mod test_messages;
mod v1;
mod validator;
mod voter;
mod waiting;
mod witness;

use std::sync::Arc;

use rubicon_master::FinalityVerifier;
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{Genesis, SecretKey, Topology};

pub use certifier::Certifier;
use chain::Chain;
pub use epochs::{APPROVAL_MARKER_FILE, StoredEpochs, append_epoch_starts, read_epoch_starts};
pub use fork::read_fork_evidence;
pub use handle::MasterChain;
pub use history::{StoredHeights, read_stored_blocks};
pub use message::{Acknowledgement, decode_tick_vote, decode_vote};
use node::Node;
pub use offline::{
    append_checkpoint, append_final_block, read_stored_checkpoints, read_stored_notarizations,
};
pub use schedule::TERM_LENGTH;
pub use voter::{ACKNOWLEDGEMENT_DELAY_MS, Voter};
use waiting::WaitReason;
pub use witness::Witness;

/// Recovers the chain from `records`, as listed by [`Store::open`], and follows it.
///
/// # Panics
///
/// Panics if `topology` lacks the consensus process of a validator in `genesis`.
pub async fn start_follower(
    runtime: Runtime,
    network: Network,
    store: Option<Store>,
    records: &[(RecordKey, Location)],
    genesis: Arc<Genesis>,
    topology: Arc<Topology>,
) -> MasterChain {
    let finality = match &store {
        Some(store) => read_epoch_starts(store, records, &genesis).await.finality,
        None => FinalityVerifier::new(&genesis),
    };
    let node = Node::new(runtime, network, genesis, finality, &topology);
    let chain = Chain::start(node, store.clone(), records).await;
    // Without a clock the chain never counts as synced, so no shard builds a block in epoch 0.
    if chain.node.epoch.number() > 0 {
        clock::start_clock(&chain, store, records).await;
    }
    witness::start_reporting(&chain);
    follower::start_following(&chain, &topology);
    MasterChain::new(chain, None)
}

/// Recovers the chain and this validator's votes from `records`, as listed by [`Store::open`],
/// and joins consensus. `key` is the validator's signing key.
///
/// # Panics
///
/// Panics if `topology` lacks the consensus process of a validator in `genesis`, or if the local
/// process is not one of those.
pub async fn start_validator(
    runtime: Runtime,
    network: Network,
    store: Store,
    records: &[(RecordKey, Location)],
    genesis: Arc<Genesis>,
    topology: Arc<Topology>,
    key: SecretKey,
) -> MasterChain {
    let finality = read_epoch_starts(&store, records, &genesis).await.finality;
    let node = Node::new(runtime, network, genesis, finality, &topology);
    let vote_pruner = store.register_pruner("master_votes");
    let chain = Chain::start(node, Some(store.clone()), records).await;
    provider::start_providing(&chain);
    witness::start_comparing(&chain);
    if chain.node.epoch.number() == 0 {
        v1::start_migration(&chain, store, vote_pruner, records, key).await;
        return MasterChain::new(chain, None);
    }
    v1::commit_last_blocks(&chain, &store, records).await;
    clock::start_clock(&chain, Some(store.clone()), records).await;
    history::start_backfill(&chain);
    ancestry::start_recording(&chain, store.clone());
    let validator = validator::start_validator(&chain, store, vote_pruner, records, key).await;
    MasterChain::new(chain, Some(validator))
}
