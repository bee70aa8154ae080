//! Halting on a fork: the evidence stays in the log, and goes to the validators and their followers.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_master::{FinalityVerifier, ForkDetector, ForkEvidence, ProvenBlock};
use rubicon_network::{Channel, Inbox};
use rubicon_runtime::Priority;
use rubicon_store::{Location, RecordKey, Store};

use crate::{
    chain::Chain,
    record::{RecordKind, encode_record, read_record},
};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);

/// Reads the evidence with which the owner of a log has halted, without verifying it.
pub async fn read_fork_evidence(
    store: &Store,
    records: &[(RecordKey, Location)],
) -> Option<ForkEvidence> {
    let mut evidence = None;
    for (_, location) in RecordKind::ForkEvidence.select_records(records) {
        evidence = read_record(store, location).await.or(evidence);
    }
    evidence
}

/// The [`ForkDetector`] of one process.
pub(crate) struct ForkGuard {
    verifier: FinalityVerifier,
    detector: Mutex<ForkDetector>,
}

impl ForkGuard {
    pub fn new(verifier: FinalityVerifier) -> Self {
        Self {
            verifier,
            detector: Mutex::default(),
        }
    }

    pub fn get_evidence(&self) -> Option<Arc<ForkEvidence>> {
        self.detector.lock().get_evidence(&self.verifier)
    }

    /// Returns whether the verified `block` may be used.
    pub fn observe_block(&self, block: ProvenBlock) -> bool {
        (self.detector.lock().observe_block(&self.verifier, block)).is_ok()
    }

    pub fn observe_evidence(&self, evidence: ForkEvidence) {
        let _ = self
            .detector
            .lock()
            .observe_evidence(&self.verifier, evidence);
    }
}

pub(crate) fn start_fork_handling(chain: &Arc<Chain>, store: Option<Store>) {
    metrics::gauge!("rubicon_master_fork_detected").set(0);
    let (runtime, inbox) = (
        &chain.node.runtime,
        chain.node.network.register(Channel::Fork),
    );
    runtime.spawn(
        "master_fork_inbox",
        receive_evidence(Arc::clone(chain), inbox),
    );
    runtime.spawn("master_fork", publish_evidence(Arc::clone(chain), store));
}

async fn receive_evidence(chain: Arc<Chain>, mut inbox: Inbox) {
    while let Some((_, payload)) = inbox.recv().await {
        if chain.is_halted() {
            continue;
        }
        let verifier = chain.node.members.finality.clone();
        let verify = move || {
            ForkEvidence::decode(&payload)
                .ok()
                .filter(|evidence| evidence.verify(&verifier))
        };
        if let Some(evidence) = chain
            .node
            .runtime
            .compute(Priority::Background, verify)
            .await
        {
            chain.fork_guard.observe_evidence(evidence);
            chain.notify_halt();
        }
    }
}

async fn publish_evidence(chain: Arc<Chain>, store: Option<Store>) {
    let evidence = chain.wait_until(|| chain.fork_guard.get_evidence()).await;
    tracing::error!(%evidence, "halted; keep every data directory, and run `rubicon recover`");
    metrics::gauge!("rubicon_master_fork_detected").set(1);
    if let Some(store) = store {
        // Pruning ends with the halt, so the record needs no copies.
        store.append(
            RecordKind::ForkEvidence.create_key(0),
            encode_record(&evidence),
        );
        drop(store.sync());
    }
    let node = &chain.node;
    let payload = bytes::Bytes::from(evidence.encode());
    (node.network).multicast(
        &node.members.validator_nodes,
        Channel::Fork,
        payload.clone(),
    );
    loop {
        node.runtime.sleep(ANNOUNCEMENT_INTERVAL).await;
        let peer = node.members.get_node(node.select_peer());
        node.network.send(peer, Channel::Fork, payload.clone());
    }
}
