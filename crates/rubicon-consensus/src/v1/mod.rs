//! The migration of a chain from protocol version 1. `docs/migration.md` describes it.
//!
//! No block is built in epoch 0. Its validators only exchange final blocks, and run the
//! [`agreement`] on where epoch 1 starts.

mod agreement;
mod branch;
mod journal;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rubicon_master::{FinalMasterBlock, FinalityProof, ProvenBlock};
use rubicon_network::Channel;
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::{ApprovedEpochStart, SecretKey, decode, encode};

use crate::{
    chain::Chain,
    epochs::install_epoch_starts,
    message::Checkpoint,
    node::FETCH_TIMEOUT,
    record::{RecordKind, encode_record, read_record},
    waiting::WaitReason,
    witness::{Decision, StartGate},
};
use agreement::{Agreement, DurableState, Status, StatusRequest};
use journal::Journal;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Extends the interval, so that a validator sends at most 250 requests per second.
const POLL_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(4);

struct Migration {
    chain: Arc<Chain>,
    store: Store,
    /// Releases nothing, so that the journal and the agreement's records stay.
    _pruner: Pruner,
    journal: Journal,
    gate: Arc<StartGate>,
    agreement: Agreement,
    stored_state: DurableState,
}

/// Starts a validator's part in the migration. It ends by installing the start of epoch 1.
pub(crate) async fn start_migration(
    chain: &Arc<Chain>,
    store: Store,
    pruner: Pruner,
    records: &[(RecordKey, Location)],
    key: SecretKey,
) {
    let node = &chain.node;
    let index = node.members.get_local_validator();
    let mut journal = Journal::read(&store, records, &chain.get_head()).await;
    let state = read_state(&store, records).await;
    journal.is_incomplete |= state.is_none();
    let state = state.unwrap_or_default();
    tracing::info!(
        journal.highest_view,
        journal.is_incomplete,
        "migration from protocol version 1 started"
    );
    let migration = Migration {
        chain: Arc::clone(chain),
        store,
        _pruner: pruner,
        agreement: Agreement::new(
            node.members.epoch.clone(),
            index,
            key,
            journal.highest_view,
            state.clone(),
        ),
        journal,
        gate: StartGate::start(chain),
        stored_state: state,
    };
    let chain = Arc::clone(chain);
    node.runtime.spawn("migration", async move {
        if let Some(approved) = migration.run().await {
            tracing::info!(
                parent_height = approved.start.parent_height,
                "migration approved"
            );
            install_epoch_starts(&chain, &[approved]).await;
        }
    });
}

/// Commits the blocks that only the start of epoch 1 made final, if this validator has them.
pub(crate) async fn commit_last_blocks(
    chain: &Chain,
    store: &Store,
    records: &[(RecordKey, Location)],
    mut commit: impl FnMut(Checkpoint),
) -> Option<()> {
    let state = read_state(store, records).await?;
    let candidate = (state.get_locked_candidate())
        .filter(|candidate| candidate.tip.hash == chain.node.members.epoch.parent_hash)?;
    let mut blocks =
        (candidate.branch.blocks.iter()).skip_while(|block| block.height <= chain.get_height());
    while let Some(block) = blocks.next() {
        let state = chain
            .node
            .members
            .apply_block(&chain.get_head().state, block)
            .ok()?;
        let descendants = blocks.clone().map(|block| block.summarize()).collect();
        let block = FinalMasterBlock {
            block: Arc::unwrap_or_clone(Arc::clone(block)),
            proof: FinalityProof::from_epoch_start(descendants),
        };
        commit(Checkpoint {
            block: Arc::new(block),
            state: Arc::new(state),
        });
    }
    Some(())
}

/// Returns `None` if the record is unreadable.
async fn read_state(store: &Store, records: &[(RecordKey, Location)]) -> Option<DurableState> {
    match RecordKind::Migration.select_records(records).last() {
        Some((_, location)) => read_record(store, location).await,
        None => Some(DurableState::default()),
    }
}

/// Requests the status of `validator`, and then the final blocks that its branches build on.
async fn poll_status(chain: &Arc<Chain>, validator: u16, request: StatusRequest) -> Option<Status> {
    let node = &chain.node;
    let delay =
        POLL_INTERVAL + POLL_INTERVAL_PER_VALIDATOR * node.members.validator_nodes.len() as u32;
    node.runtime.sleep(delay).await;
    let (height, status): (u64, Status) =
        (node.request(validator, Channel::Migration, request, FETCH_TIMEOUT)).await?;
    if height > chain.get_height() {
        node.request_update(validator, FETCH_TIMEOUT).await;
    }
    Some(status)
}

impl Migration {
    /// Returns `None` if the store fails.
    async fn run(mut self) -> Option<ApprovedEpochStart> {
        let chain = &Arc::clone(&self.chain);
        let mut requests = chain.node.network.serve(Channel::Migration);
        let poll = |validator, request| {
            poll_status(chain, validator, request).map(move |status| (validator, status))
        };
        let mut polls: FuturesUnordered<_> = (0..chain.node.members.validator_nodes.len() as u16)
            .map(|validator| poll(validator, StatusRequest::default()))
            .collect();
        loop {
            tokio::select! {
                biased;
                Some((validator, status)) = polls.next() => {
                    if let Some(status) = status {
                        self.handle_status(validator, status);
                        self.store_state().await?;
                    }
                    if let Some(approved) = self.agreement.assemble_start() {
                        return Some(approved);
                    }
                    polls.push(poll(validator, self.agreement.create_request()));
                }
                Some((origin, payload, responder)) = requests.recv() => {
                    if let (Some(_), Ok(request)) = (chain.node.members.find_validator(origin), decode(&payload)) {
                        let status = self.agreement.create_status(request);
                        responder.respond(encode(&(chain.get_height(), status)).into());
                    }
                }
            }
        }
    }

    /// A validator that may have lost votes or blocks only exchanges branches.
    fn handle_status(&mut self, validator: u16, mut status: Status) {
        let head = self.chain.get_head();
        for branch in self
            .journal
            .list_branches(&head)
            .chain(status.branch.take())
        {
            self.agreement.handle_branch(branch, &head.state);
        }
        let is_incomplete = self.journal.is_incomplete || self.store.is_incomplete();
        let is_abstaining = is_incomplete && !self.store.is_start_confirmed();
        let is_held = |block: &ProvenBlock| self.agreement.extends_block(block.summary.hash());
        let decision = self.gate.decide_start(false, is_held);
        self.chain
            .wait_reasons
            .lock()
            .set_own_reason(match decision {
                Decision::Wait(reason) => Some(reason),
                _ => is_abstaining.then_some(WaitReason::IncompleteMigration),
            });
        if decision == Decision::Resume && !is_abstaining {
            self.agreement.handle_status(validator, status, &head.state);
            self.agreement.advance(self.chain.node.monotonic_ms());
        }
    }

    async fn store_state(&mut self) -> Option<()> {
        let state = self.agreement.durable_state();
        if *state != self.stored_state {
            (self.store).append(RecordKind::Migration.create_key(0), encode_record(state));
            self.stored_state = state.clone();
            self.store.sync().await.ok()?;
        }
        Some(())
    }
}
