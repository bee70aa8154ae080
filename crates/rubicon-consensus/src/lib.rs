//! The master chain service of every process.
//!
//! [`start_validator`] runs Simplex consensus and provides final blocks to followers.
//! [`start_follower`] verifies and applies the blocks of one provider. Both return a
//! [`MasterChain`]. `docs/internals/consensus.md` describes the protocol.
//!
//! The decisions are in `machine`, which has no I/O. A `driver` runs it, and the `runner` replaces
//! both at each epoch.

mod ancestry;
mod chain;
mod clock;
mod committed;
mod driver;
mod engine;
mod epochs;
#[doc(hidden)]
pub mod fuzzing;
mod handle;
mod head;
mod history;
mod known_epochs;
mod last_blocks;
mod machine;
mod mailbox;
mod members;
mod message;
mod node;
mod offline;
mod provider;
mod record;
mod recovery_review;
mod refresh;
mod runner;
mod schedule;
mod subscribers;
#[doc(hidden)]
pub mod test_messages;
mod waiting;
mod witness;

use std::sync::Arc;

use rubicon_master::{FinalityVerifier, MasterBlock};
use rubicon_network::Network;
use rubicon_runtime::Runtime;
use rubicon_store::{Location, RecordKey, Store};
use rubicon_types::{Genesis, SecretKey};
use tokio::sync::watch;

pub use ancestry::read_stored_summaries;
pub use clock::ClockRecord;
use committed::CommittedChain;
use driver::{ReplicaLink, ValidatorParts, run_journal_pruning};
pub use epochs::{APPROVAL_MARKER_FILE, StoredEpochs, append_epoch_starts, read_epoch_starts};
pub use handle::{MasterChain, Submitter, Voter};
pub use history::{StoredHeights, read_stored_blocks};
use known_epochs::KnownEpochs;
use machine::Event;
use mailbox::Mailbox;
use record::{MASTER_SHARD, RecordKind, read_record};
use runner::EpochRunner;

pub use machine::STORED_BLOCK_LOG_TARGET;
pub use message::{decode_tick_vote, decode_vote, is_epoch_end_proposal};

pub use offline::{
    append_checkpoint, append_final_block, list_stored_blocks, read_fork_evidence,
    read_stored_block, read_stored_checkpoints, read_stored_notarizations,
};
pub use recovery_review::{RecoveryReviewer, RecoveryVerdict};
pub use schedule::list_first_leaders;
pub use witness::Witness;

/// What the service runs on.
pub struct MasterParts {
    /// The clock and executors.
    pub runtime: Runtime,
    /// The peer network. The service keeps the membership of its topology current.
    pub network: Network,
    /// The chain's parameters.
    pub genesis: Arc<Genesis>,
    /// Unverified epoch starts that take precedence over those from peers.
    pub trusted_starts: Vec<rubicon_types::ApprovedEpochStart>,
}

/// Recovers the chain from `records`, as listed by [`Store::open`], and follows it.
pub async fn start_follower(
    parts: MasterParts,
    store: Option<Store>,
    records: &[(RecordKey, Location)],
) -> MasterChain {
    start_service(parts, store, records, None).await
}

/// Recovers the chain and this validator's votes from `records`, as listed by [`Store::open`]. The
/// process takes part in consensus in each epoch that lists `key`, and follows the chain in the others.
pub async fn start_validator(
    parts: MasterParts,
    store: Store,
    records: &[(RecordKey, Location)],
    key: SecretKey,
) -> MasterChain {
    let [high, low] = [(); 2].map(|()| u128::from(parts.runtime.random_u64()));
    let validator = ValidatorParts {
        key,
        run_id: high << 64 | low,
        store: store.clone(),
        journal: Arc::default(),
        records: (records.iter().copied())
            .filter(|(key, _)| key.shard == MASTER_SHARD)
            .collect(),
    };
    start_service(parts, Some(store), records, Some(validator)).await
}

async fn start_service(
    parts: MasterParts,
    store: Option<Store>,
    records: &[(RecordKey, Location)],
    validator: Option<ValidatorParts>,
) -> MasterChain {
    let vote_pruner = (validator.as_ref()).map(|parts| parts.store.register_pruner("master_votes"));
    let chain = recover_chain(parts, store, records).await;
    let (mailbox, inputs) = Mailbox::new();
    let mut runner = EpochRunner::new(Arc::clone(&chain), ReplicaLink::new(inputs), validator);
    let epoch_chain = Arc::clone(&runner.driver.chain);
    if let Some(store) = &chain.store
        && let Some(evidence) = read_fork_evidence(store, records).await
    {
        runner
            .driver
            .apply_event(Event::ForkProved(Box::new(evidence)));
    }
    if let Some(ValidatorParts { store, .. }) = &runner.validator {
        provider::start_providing(&chain);
        ancestry::start_recording(&chain, store.clone());
        let blocks = read_notarized_blocks(store, records, chain.get_height()).await;
        runner.commit_last_blocks(&blocks);
    }
    runner.clock_record = clock::rewind_clock(&chain, records).await;
    runner.start_tasks().await;
    if let Some((parts, pruner)) = runner.validator.as_ref().zip(vote_pruner) {
        let pruning = run_journal_pruning(
            Arc::clone(&chain),
            Arc::clone(&parts.journal),
            parts.store.clone(),
            pruner,
        );
        chain.runtime.spawn("master_vote_pruning", pruning);
    }
    let run_id = runner.validator.as_ref().map(|parts| parts.run_id);
    let (sender, current) = watch::channel(epoch_chain);
    chain.runtime.spawn("master_machine", runner.run(sender));
    MasterChain::new(chain, current, mailbox, run_id)
}

/// Recovers the epochs and the final blocks, and starts the tasks that keep them in the log.
async fn recover_chain(
    parts: MasterParts,
    store: Option<Store>,
    records: &[(RecordKey, Location)],
) -> Arc<CommittedChain> {
    let finality = match &store {
        Some(store) => {
            read_epoch_starts(store, records, &parts.genesis)
                .await
                .finality
        }
        None => FinalityVerifier::new(&parts.genesis),
    };
    let mut epochs = KnownEpochs::new(
        &parts.genesis,
        finality,
        RecoveryReviewer::new(parts.runtime.clone(), parts.network.clone()),
    );
    epochs.trusted_starts = parts.trusted_starts;
    let chain = CommittedChain::recover(
        parts.runtime,
        parts.network,
        parts.genesis,
        epochs,
        store,
        records,
    )
    .await;
    chain.start_pruning();
    epochs::start_serving(&chain);
    chain
}

/// Reads the notarized blocks above `final_height`, of any epoch.
async fn read_notarized_blocks(
    store: &Store,
    records: &[(RecordKey, Location)],
    final_height: u64,
) -> Vec<MasterBlock> {
    let mut blocks = Vec::new();
    for (height, location) in RecordKind::Proposal.select_records(records) {
        if height > final_height {
            blocks.extend(read_record::<MasterBlock>(store, location).await);
        }
    }
    blocks
}
