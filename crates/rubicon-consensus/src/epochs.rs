//! Logging epoch starts, and learning them from peers.
//!
//! The service runs in the latest epoch that its log shows. When it learns of a later one, it logs
//! the start and signals [`MasterChain::wait_for_epoch_end`](crate::MasterChain::wait_for_epoch_end).
//! Its owner then starts it again.

use std::{sync::Arc, time::Duration};

use rubicon_master::FinalityVerifier;
use rubicon_network::{Channel, Requests};
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::{ApprovedEpochStart, Genesis, PROTOCOL_VERSION, StartReason, decode, encode};

use crate::{
    chain::Chain,
    node::FETCH_TIMEOUT,
    record::{RecordKind, encode_record, read_record},
};

/// In the data directory of a validator that has approved a recovery, until that is applied.
pub const APPROVAL_MARKER_FILE: &str = "approved_recovery";
const MAX_STARTS_PER_RESPONSE: usize = 16;
const SYNCED_POLL_INTERVAL: Duration = Duration::from_secs(1);
const UNSYNCED_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The epochs that one log shows.
pub struct StoredEpochs {
    /// Knows every logged epoch start.
    pub finality: FinalityVerifier,
    /// Whether the log's other records precede a recovery, and so may be from a dropped branch.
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
        approved.start.reason == StartReason::Recovery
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

/// Verifies `starts`. If they end the epoch of `chain`, logs them durably and signals that end.
pub(crate) async fn install_epoch_starts(chain: &Chain, starts: &[ApprovedEpochStart]) {
    let node = &chain.node;
    if let Err(error) = node.known_epochs.add_epoch_starts(starts) {
        tracing::error!(%error, "epoch start refused");
    }
    let latest = node.known_epochs.latest_epoch();
    if let Some(approved) = starts
        .iter()
        .find(|approved| approved.start.previous_id == latest.id)
        && approved.start.config.protocol_version > PROTOCOL_VERSION
        && node.known_epochs.is_signed_successor(approved)
    {
        let config = &approved.start.config;
        node.upgrade_reason.send_replace(Some(format!(
            "this program is too old: epoch {} uses protocol version {}, and it supports up to \
             {PROTOCOL_VERSION}; start a newer version on the same data directory",
            config.epoch, config.protocol_version
        )));
    }
    if latest.id == node.members.epoch.id || *node.has_epoch_ended.borrow() {
        return;
    }
    if let Some(store) = &chain.store
        && !store_known_starts(chain, store).await
    {
        return;
    }
    tracing::info!(
        epoch = latest.number(),
        latest.parent_height,
        "epoch start logged"
    );
    node.has_epoch_ended.send_replace(true);
}

pub(crate) fn start_exchanging(chain: &Arc<Chain>) {
    let (runtime, requests) = (
        &chain.node.runtime,
        chain.node.network.serve(Channel::Epoch),
    );
    runtime.spawn("epoch_serve", serve_requests(Arc::clone(chain), requests));
    runtime.spawn("epoch_poll", poll_peers(Arc::clone(chain)));
    if let Some(store) = chain.store.clone() {
        let pruner = store.register_pruner("epoch_starts");
        runtime.spawn(
            "epoch_pruning",
            run_pruning(Arc::clone(chain), store, pruner),
        );
    }
}

/// Returns whether the record is durable. The store reports its own failure.
async fn store_known_starts(chain: &Chain, store: &Store) -> bool {
    let starts = chain.node.known_epochs.list_epoch_starts();
    if starts.is_empty() {
        return true;
    }
    append_epoch_starts(store, &starts, chain.node.members.epoch.number());
    store.sync().await.is_ok()
}

async fn run_pruning(chain: Arc<Chain>, store: Store, mut pruner: Pruner) {
    loop {
        let segment = pruner.wait_for_request().await.min(store.current_segment());
        if !store_known_starts(&chain, &store).await {
            return;
        }
        pruner.release(segment);
    }
}

async fn serve_requests(chain: Arc<Chain>, mut requests: Requests) {
    while let Some((_, payload, responder)) = requests.recv().await {
        if let Ok(known_epoch) = decode::<u32>(&payload) {
            let mut starts = chain.node.known_epochs.list_epoch_starts();
            starts.retain(|approved| approved.start.config.epoch > known_epoch);
            starts.truncate(MAX_STARTS_PER_RESPONSE);
            responder.respond(encode(&starts).into());
        }
    }
}

async fn poll_peers(chain: Arc<Chain>) {
    let runtime = &chain.node.runtime;
    loop {
        runtime.spawn("epoch_fetch", fetch_starts(Arc::clone(&chain)));
        let interval = match chain.is_synced() {
            true => SYNCED_POLL_INTERVAL,
            false => UNSYNCED_POLL_INTERVAL,
        };
        runtime.sleep(interval).await;
    }
}

async fn fetch_starts(chain: Arc<Chain>) {
    let node = &chain.node;
    let known_epoch = node.known_epochs.latest_epoch().number();
    let request = node.request::<Vec<_>>(
        node.select_peer(),
        Channel::Epoch,
        known_epoch,
        FETCH_TIMEOUT,
    );
    if let Some(starts) = request.await {
        install_epoch_starts(&chain, &starts).await;
    }
}
