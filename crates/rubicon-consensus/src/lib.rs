//! The master chain service of every process.
//!
//! [`start_validator`] runs Simplex consensus and provides final blocks to followers.
//! [`start_follower`] verifies and applies the blocks of one provider. Both return a
//! [`MasterChain`]. `docs/consensus.md` describes the protocol.
//!
//! The decisions are in `machine`, which has no I/O. One task, the `driver`, runs it.

mod ancestry;
mod chain;
mod clock;
mod driver;
mod engine;
mod epochs;
#[doc(hidden)]
pub mod fuzzing;
mod handle;
mod head;
mod history;
mod machine;
mod mailbox;
mod members;
mod message;
mod node;
mod offline;
mod provider;
mod record;
mod refresh;
mod schedule;
#[doc(hidden)]
pub mod test_messages;
mod v1;
mod v1_checkpoint;
mod waiting;
mod witness;

use std::sync::Arc;

use rubicon_master::FinalityVerifier;
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{Genesis, SecretKey, Topology};

use chain::Chain;
use driver::Driver;
pub use epochs::{APPROVAL_MARKER_FILE, StoredEpochs, append_epoch_starts, read_epoch_starts};
pub use handle::{Certifier, MasterChain, Voter};
pub use history::{StoredHeights, read_stored_blocks};
pub use machine::ACKNOWLEDGEMENT_DELAY_MS;
use machine::Event;
use mailbox::Mailbox;
use members::Members;
pub use message::{Acknowledgement, decode_tick_vote, decode_vote};
use node::Node;
pub use offline::{
    append_checkpoint, append_final_block, read_fork_evidence, read_stored_checkpoints,
    read_stored_notarizations,
};
pub use schedule::TERM_LENGTH;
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
    let (chain, driver) =
        recover_chain(runtime, network, store.clone(), records, genesis, &topology).await;
    // Without a clock the chain never counts as synced, so no shard builds a block in epoch 0.
    if !chain.node.members.is_migrating() {
        clock::start_clock(&chain, store, records).await;
    }
    witness::start_reporting(&chain);
    driver.start();
    MasterChain::new(chain)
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
    let vote_pruner = store.register_pruner("master_votes");
    let (chain, mut driver) = recover_chain(
        runtime,
        network,
        Some(store.clone()),
        records,
        genesis,
        &topology,
    )
    .await;
    provider::start_providing(&chain);
    witness::start_comparing(&chain);
    if chain.node.members.is_migrating() {
        v1::start_migration(&chain, store, vote_pruner, records, key).await;
    } else {
        let commit = |checkpoint| driver.apply_event(Event::BlockAdopted(checkpoint));
        v1::commit_last_blocks(&chain, &store, records, commit).await;
        clock::start_clock(&chain, Some(store.clone()), records).await;
        history::start_backfill(&chain);
        ancestry::start_recording(&chain, store.clone());
        (driver.join_consensus(store, vote_pruner, records, key)).await;
    }
    driver.start();
    MasterChain::new(chain)
}

/// Builds the machine of the latest epoch in the log, and starts the tasks of every process.
async fn recover_chain(
    runtime: Runtime,
    network: Network,
    store: Option<Store>,
    records: &[(RecordKey, Location)],
    genesis: Arc<Genesis>,
    topology: &Topology,
) -> (Arc<Chain>, Driver) {
    let (finality, evidence) = match &store {
        Some(store) => (
            read_epoch_starts(store, records, &genesis).await.finality,
            read_fork_evidence(store, records).await,
        ),
        None => (FinalityVerifier::new(&genesis), None),
    };
    let members = Members::new(network.local_id(), genesis, finality, topology);
    let (mailbox, inputs) = Mailbox::new();
    let node = Node::new(runtime, network, members, mailbox);
    let chain = Chain::recover(node, store, records).await;
    let mut driver = Driver::new(&chain, inputs);
    if let Some(evidence) = evidence {
        driver.apply_event(Event::ForkProved(Box::new(evidence)));
    }
    chain.start_pruning();
    epochs::start_exchanging(&chain);
    (chain, driver)
}
