//! Logging epoch starts, and learning them from peers.
//!
//! The service starts in the latest epoch that its log shows, and enters a reconfiguration's epoch
//! in place. When it learns of an upgrade or a recovery, it logs the start and signals
//! [`MasterChain::wait_for_epoch_end`](crate::MasterChain::wait_for_epoch_end). Its owner then starts it again.

use std::{sync::Arc, time::Duration};

use rubicon_master::{FinalityVerifier, ProvenBlock, StateProof, TIMING};
use rubicon_network::{Channel, Requests, UNLISTED_NODE};
use rubicon_runtime::Priority;
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::{
    ApprovedEpochStart, BlockCoverage, Genesis, MonotonicMs, NodeId, Role, StartReason, decode,
    encode,
};

use crate::{
    RecoveryVerdict,
    chain::Chain,
    committed::CommittedChain,
    message::{EpochPosition, EpochRequest},
    record::{RecordKind, encode_record, read_record},
    refresh::has_recent_head,
};

/// In the data directory of a validator that has approved a recovery, until that is applied.
pub const APPROVAL_MARKER_FILE: &str = "approved_recovery";
const MAX_STARTS_PER_RESPONSE: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Applies while the process is not synced, or an epoch is prepared.
const SHORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Without a recent block, one in this many polls may go to a process that runs no consensus.
/// Otherwise a validator sends it to a collator, which may know a start that all validators have lost.
const POLLS_PER_REPLICA_POLL: u64 = 4;
/// A process whose head is older also asks the dialers that its topology lacks.
const MIN_OUTDATED_HEAD_AGE_MS: u64 = 2_000;
/// Bounds the work that such dialers, which can be anyone, cause.
const UNLISTED_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long a process that has learned a start waits for the block before it.
const LAST_BLOCK_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a recovery without a verdict keeps a starting validator from voting. It exceeds one review.
const REVIEW_TIMEOUT_MS: u64 = 6_000;
/// How often a process that is not synced asks whether the chain has taken its last recovery.
const DRILL_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// The epochs that one log shows.
pub struct StoredEpochs {
    /// Knows every logged epoch start.
    pub finality: FinalityVerifier,
    /// Whether the log's other records precede an upgrade, or a recovery that may have dropped them.
    pub is_log_obsolete: bool,
}

/// Reads and verifies the epoch starts in `records`, as listed by [`Store::open`].
pub async fn read_epoch_starts(
    store: &Store,
    records: &[(RecordKey, Location)],
    genesis: &Genesis,
) -> StoredEpochs {
    let (finality, mut log_epoch) = (FinalityVerifier::new(genesis), 0);
    for (epoch, location) in RecordKind::EpochStarts.select_records(records) {
        log_epoch = log_epoch.max(epoch);
        let starts: Vec<_> = read_record(store, location).await.unwrap_or_default();
        if let Err(error) = finality.add_epoch_starts(&starts) {
            tracing::error!(%error, "logged epoch start refused");
        }
    }
    let is_log_obsolete = finality.list_epoch_starts().iter().any(|approved| {
        approved.start.reason.replaces_stores()
            && u64::from(approved.start.config.epoch) > log_epoch
    });
    StoredEpochs {
        finality,
        is_log_obsolete,
    }
}

/// Appends all of a chain's `starts` to a log whose other records are valid in `log_epoch`.
pub fn append_epoch_starts(
    store: &Store,
    starts: &[ApprovedEpochStart],
    log_epoch: u32,
) -> (RecordKey, Location) {
    let key = RecordKind::EpochStarts.create_key(log_epoch.into());
    (key, store.append(key, encode_record(&starts)))
}

/// Verifies `starts`, and signals that the process must enter a later epoch or restart.
pub(crate) async fn install_epoch_starts(chain: &Chain, starts: &[ApprovedEpochStart]) {
    let epochs = &chain.epochs;
    for (index, approved) in starts.iter().enumerate() {
        if epochs.verified.is_signed_successor(approved)
            && !(accept_recovery(chain, &starts[index..]).await
                && extends_head(chain, approved).await)
        {
            break;
        }
        if let Err(error) = epochs
            .verified
            .add_epoch_starts(std::slice::from_ref(approved))
        {
            tracing::warn!(%error, "epoch start refused");
            break;
        }
    }
    if !epochs.has_later_epoch() || *epochs.is_restart_due.borrow() {
        return;
    }
    if !epochs.needs_restart() {
        return epochs.new_start.notify_one();
    }
    if let Some(store) = &chain.store
        && !store_known_starts(chain, store).await
    {
        return;
    }
    let latest = epochs.verified.latest_epoch();
    tracing::info!(
        epoch = latest.number(),
        latest.parent_height,
        "epoch start logged"
    );
    epochs.is_restart_due.send_replace(true);
}

/// False if the first of `starts` is a recovery that the chain may not have taken.
async fn accept_recovery(chain: &Chain, starts: &[ApprovedEpochStart]) -> bool {
    let (epochs, start, head) = (&chain.epochs, &starts[0].start, chain.get_head().state);
    if start.reason != StartReason::Recovery {
        return true;
    }
    // The host's checkpoint ends with no recovery, so a later change of members confirms this one.
    if epochs.trusted_starts.contains(&starts[0]) {
        return !start.is_proposed_before(head.time_ms);
    }
    if start.classify_block(head.height, head.time_ms) == BlockCoverage::Known {
        *epochs.review_deadline_ms.lock() = chain.node.monotonic_ms() + REVIEW_TIMEOUT_MS;
    }
    let review =
        (epochs.reviewer).review_start(&epochs.verified, starts, (head.height, head.time_ms));
    let verdict = review.await;
    if verdict == RecoveryVerdict::Refused {
        *epochs.review_deadline_ms.lock() = MonotonicMs::ZERO;
    }
    // The head may have advanced during the review.
    verdict == RecoveryVerdict::Accepted
        && !start.is_proposed_before(chain.get_head().state.time_ms)
}

/// Explains why a process that has started on the data directory of a drill does not sync.
async fn detect_drill(chain: Arc<Chain>) {
    let epochs = &chain.epochs;
    while !chain.is_synced() {
        chain.node.runtime.sleep(DRILL_CHECK_INTERVAL).await;
        let result = match chain.is_synced() {
            true => Ok(()),
            false => epochs.reviewer.check_last_recovery(&epochs.entered).await,
        };
        let reason = (result.err()).map(|reason| format!("{reason}; empty the data directory"));
        if let (None, Some(reason)) = (&*epochs.drill_reason.lock(), &reason) {
            tracing::error!(reason, "cannot follow the master chain");
        }
        *epochs.drill_reason.lock() = reason;
    }
    *epochs.drill_reason.lock() = None;
}

/// False if `approved` is a reconfiguration that excludes a final block of this process. The process
/// then halts, if the two blocks prove the fork. A halted process only looks for a later recovery.
async fn extends_head(chain: &Chain, approved: &ApprovedEpochStart) -> bool {
    let parent = ProvenBlock::from_epoch_start(approved)
        .filter(|_| !chain.is_halted() && !chain.epochs.needs_restart());
    let Some(parent) = parent else {
        return true;
    };
    let (epoch, height) = (parent.summary.epoch, parent.summary.height);
    if !chain.node.observe_block(parent).await {
        return false;
    }
    let head = chain.get_head().state;
    let has_passed_end = head.config.epoch <= epoch && head.height >= height;
    if has_passed_end {
        tracing::error!(
            epoch,
            height,
            head.height,
            "an epoch start ends the epoch below the final height"
        );
    }
    !has_passed_end
}

/// Starts the tasks that serve the known starts and keep them in the log.
pub(crate) fn start_serving(chain: &Arc<CommittedChain>) {
    let (runtime, requests) = (&chain.runtime, chain.network.serve(Channel::Epoch));
    runtime.spawn("epoch_serve", serve_requests(Arc::clone(chain), requests));
    if let Some(store) = chain.store.clone() {
        let pruner = store.register_pruner("epoch_starts");
        runtime.spawn(
            "epoch_pruning",
            run_pruning(Arc::clone(chain), store, pruner),
        );
    }
}

/// Starts asking peers for later starts.
pub(crate) fn start_polling(chain: &Arc<Chain>) {
    (chain.node.runtime).spawn("epoch_poll", poll_peers(Arc::clone(chain)));
    (chain.node.runtime).spawn("unlisted_poll", poll_unlisted_peers(Arc::clone(chain)));
    (chain.node.runtime).spawn("drill_check", detect_drill(Arc::clone(chain)));
}

/// Returns whether the record is durable. The store reports its own failure.
async fn store_known_starts(chain: &CommittedChain, store: &Store) -> bool {
    let epochs = &chain.epochs;
    let log_epoch = epochs.entered.latest_epoch().number();
    let starts = match epochs.needs_restart() {
        true => epochs.verified.list_epoch_starts(),
        false => epochs.entered.list_epoch_starts(),
    };
    if starts.is_empty() {
        return true;
    }
    append_epoch_starts(store, &starts, log_epoch);
    store.sync().await.is_ok()
}

async fn run_pruning(chain: Arc<CommittedChain>, store: Store, mut pruner: Pruner) {
    loop {
        let segment = pruner.wait_for_request().await.min(store.current_segment());
        if !store_known_starts(&chain, &store).await {
            return;
        }
        pruner.release(segment);
    }
}

async fn serve_requests(chain: Arc<CommittedChain>, mut requests: Requests) {
    while let Some((_, payload, responder)) = requests.recv().await {
        let response = match decode(&payload) {
            Ok(EpochRequest::Starts { known_epoch }) => {
                let starts = chain.epochs.verified.iter_starts_after(known_epoch);
                encode(&Vec::from_iter(starts.take(MAX_STARTS_PER_RESPONSE)))
            }
            Ok(EpochRequest::State) => encode(&chain.get_head().prove_state()),
            Ok(EpochRequest::Position { epoch }) => {
                let head = chain.get_head().state;
                encode(&EpochPosition {
                    epoch_id: chain.epochs.verified.get_epoch(epoch).map(|epoch| epoch.id),
                    height: head.height,
                    time_ms: head.time_ms,
                })
            }
            Err(_) => continue,
        };
        responder.respond(response.into());
    }
}

async fn poll_peers(chain: Arc<Chain>) {
    let runtime = &chain.node.runtime;
    let is_complete = chain.node.members.is_complete;
    for poll_count in 1_u64.. {
        let is_replica_poll = poll_count.is_multiple_of(POLLS_PER_REPLICA_POLL);
        // The validators that this process knows may all have left.
        let includes_replicas = !is_complete || (is_replica_poll && !has_recent_head(&chain));
        let asks_collator = is_replica_poll && chain.node.members.local_validator.is_some();
        let is_candidate = |role| match role {
            Role::Verifier { runs_consensus, .. } => {
                includes_replicas || (runs_consensus && !asks_collator)
            }
            Role::Collator { .. } => includes_replicas || asks_collator,
            _ => false,
        };
        if let Some(peer) = select_peer(&chain, is_candidate) {
            runtime.spawn("epoch_fetch", fetch_starts(Arc::clone(&chain), peer));
            if !is_complete {
                runtime.spawn("members_fetch", fetch_members(Arc::clone(&chain), peer));
            }
        }
        let interval = match chain.is_synced() && chain.get_head().state.handover.pending.is_none()
        {
            true => POLL_INTERVAL,
            false => SHORT_POLL_INTERVAL,
        };
        runtime.sleep(interval).await;
    }
}

/// Learns the starts and the members from the processes that joined while this one was away, since
/// none that it knows may be running.
async fn poll_unlisted_peers(chain: Arc<Chain>) {
    let (runtime, network) = (&chain.node.runtime, &chain.network);
    loop {
        let head_age_ms = (runtime.now_ms()).saturating_sub(chain.get_head().state.time_ms);
        // After the loss of the log, only the topology excludes the holders of retired keys.
        let is_epoch_known = (network.get_topology().get_membership())
            .is_none_or(|known| known.epoch <= chain.node.members.epoch.number());
        if head_age_ms > MIN_OUTDATED_HEAD_AGE_MS && is_epoch_known {
            let Some(_peer) = network.accept_unlisted_peer(UNLISTED_POLL_INTERVAL).await else {
                continue;
            };
            fetch_starts(Arc::clone(&chain), UNLISTED_NODE).await;
            if !chain.node.members.is_complete {
                fetch_members(Arc::clone(&chain), UNLISTED_NODE).await;
            }
        }
        runtime.sleep(UNLISTED_POLL_INTERVAL).await;
    }
}

/// Selects another process whose role satisfies `is_candidate`, preferring a reachable one.
pub(crate) fn select_peer(
    chain: &CommittedChain,
    is_candidate: impl Fn(Role) -> bool,
) -> Option<NodeId> {
    let network = &chain.network;
    let mut peers: Vec<_> = (network.get_topology().iter_all())
        .filter(|(id, entry, _)| *id != network.local_id() && is_candidate(entry.role))
        .map(|(id, ..)| id)
        .collect();
    let first_index = chain.runtime.random_u64().checked_rem(peers.len() as u64)?;
    peers.rotate_left(first_index as usize);
    (peers.iter().find(|&&peer| network.is_reachable(peer)))
        .or(peers.first())
        .copied()
}

async fn fetch_starts(chain: Arc<Chain>, peer: NodeId) {
    // An outdated log ends with an epoch whose keys may be retired, and in the hands of `peer`.
    let epochs = &chain.epochs;
    let install = || install_epoch_starts(&chain, &epochs.trusted_starts);
    epochs.trusted_starts_check.get_or_init(install).await;
    let known_epoch = chain.epochs.verified.latest_epoch().number();
    let starts: Vec<_> = request_peer(&chain, peer, EpochRequest::Starts { known_epoch }).await;
    // With the epoch's last block, a validator can skip the recovery query of the next epoch.
    if !starts.is_empty()
        && chain.is_synced()
        && let Some(validator) = chain.node.members.find_validator(peer)
    {
        chain
            .node
            .request_update(validator, LAST_BLOCK_TIMEOUT)
            .await;
    }
    install_epoch_starts(&chain, &starts).await;
}

/// Takes the members from the final state of `peer`. The runner then rebuilds the machine with them.
async fn fetch_members(chain: Arc<Chain>, peer: NodeId) {
    let proof: Option<StateProof> = request_peer(&chain, peer, EpochRequest::State).await;
    let verifier = chain.epochs.entered.clone();
    // The keys of an earlier epoch may be retired.
    let verify = move || {
        (proof?.verify_state(&verifier).ok())
            .filter(|state| state.config.epoch == verifier.latest_epoch().number())
    };
    if let Some(state) = chain.runtime.compute(Priority::Consensus, verify).await {
        chain.update_membership(&state);
    }
}

/// Returns the default if the request fails or the response is malformed.
async fn request_peer<T: borsh::BorshDeserialize + Default>(
    chain: &CommittedChain,
    peer: NodeId,
    request: EpochRequest,
) -> T {
    let response = (chain.network).request(
        peer,
        Channel::Epoch,
        encode(&request).into(),
        Duration::from_millis(TIMING.block_response_timeout_ms),
    );
    decode(&response.await.unwrap_or_default()).unwrap_or_default()
}
