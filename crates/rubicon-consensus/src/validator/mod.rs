//! A validator's part in master consensus.
//!
//! The Simplex [`engine`] tracks views, assembles certificates and says what to vote for, but it
//! neither signs nor stores anything. The [`driver`] checks each vote against the [`guard`], makes
//! it durable in the [`journal`] and routes it. A validator's own vote reaches its engine as a
//! message, like any other, so no certificate ever contains a vote that a crash could erase.

mod application;
mod dissemination;
mod driver;
mod engine;
mod guard;
mod intake;
mod journal;
#[cfg(test)]
mod model;
mod outbox;
mod pacemaker;
mod probe;
mod proposals;
mod recovery_query;
mod rejoin;
mod resignation;
mod tick_intake;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use borsh::BorshDeserialize;
use futures::future::join_all;
use parking_lot::Mutex;
use rubicon_master::{
    Certificate, CertifiedHeader, Committees, Mempool, Proposal, QuorumCertificate, VoteSubject,
};
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_store::{Location, Pruner, RecordKey, Store};
use rubicon_types::SecretKey;
use tokio::sync::mpsc;

use crate::{WaitReason, chain::Chain, message::PeerRequest, node::Node};
use driver::Driver;
use journal::Journal;
use proposals::Proposals;
use rejoin::{RecoveryQuery, RecoveryQueryOutcome};

const MAX_QUEUED_EVENTS: usize = 4096;
/// Smaller jobs lose the gain of batch verification (`journal/shard-certificates.md`).
const MIN_CERTIFICATES_PER_JOB: usize = 4;

/// What the simulation charges for one Ed25519 signature in a batch.
const SIGNATURE_COST_US: u64 = 22;
/// The number of those that take as long as one BLS certificate.
const SIGNATURES_PER_PAIRING: usize = 35;

/// The state that a validator's tasks share.
pub(crate) struct Validator {
    chain: Arc<Chain>,
    index: u16,
    committees: Committees,
    mempool: Mutex<Mempool>,
    proposals: Mutex<Proposals>,
    /// The highest finalization that the engine has reported.
    finalization: Mutex<Option<Arc<QuorumCertificate>>>,
    /// The upcoming leaders that failed their last probe.
    suspects: Mutex<BTreeSet<u16>>,
    /// The allowance for measured network and CPU delay that extends every timeout.
    slack_ms: AtomicU64,
    /// The leader to which the mempool was last forwarded, and when, on the monotonic clock.
    supplied_leader: Mutex<(u16, u64)>,
    is_voting: AtomicBool,
    store: Store,
    events: mpsc::Sender<Event>,
}

/// An input of the [`Driver`] from a local task.
enum Event {
    /// The engine would cast a notarize or finalize vote.
    VoteRequested(VoteSubject),
    /// The engine has assembled or verified a certificate.
    CertificateVerified(QuorumCertificate),
    /// The notarized proposal and its ancestors are available.
    Certified(Proposal),
    /// The proposal of this view is invalid.
    ProposalRefused(u64),
    /// The certificates are the highest finalization and entry certificate, if they are news.
    RecoveryQueryCompleted(RecoveryQuery, Vec<QuorumCertificate>),
    /// A witness has shown this verified finalization.
    FinalizationWitnessed(QuorumCertificate),
}

impl Validator {
    /// Whether this validator votes with a complete log.
    pub fn has_rejoined(&self) -> bool {
        self.is_voting() && !self.store.is_incomplete()
    }

    fn set_query_outcome(&self, outcome: RecoveryQueryOutcome) {
        self.chain
            .wait_reasons
            .lock()
            .set_own_reason(match outcome {
                RecoveryQueryOutcome::Inconclusive => Some(WaitReason::IncompleteQuorum),
                RecoveryQueryOutcome::Blocked => Some(WaitReason::LostVote),
                RecoveryQueryOutcome::Rejoining => None,
            });
    }

    /// Returns `None` if the request fails, or `peer` runs another epoch.
    async fn request_peer<T: BorshDeserialize>(
        &self,
        peer: u16,
        request: PeerRequest,
        timeout: Duration,
    ) -> Option<T> {
        let request = (self.node().members.epoch.number(), request);
        (self
            .node()
            .request(peer, Channel::ValidatorRequest, request, timeout))
        .await
    }

    fn is_voting(&self) -> bool {
        self.is_voting.load(Ordering::Relaxed)
    }

    fn node(&self) -> &Node {
        &self.chain.node
    }

    fn charge_signature_checks(&self, signature_count: usize) {
        (self.node().runtime).charge_cpu_time(signature_count as u64 * SIGNATURE_COST_US);
    }

    fn get_slack_ms(&self) -> u64 {
        self.slack_ms.load(Ordering::Relaxed)
    }

    /// Whether `validator` is probably unable to lead or to collect votes.
    fn is_suspected(&self, validator: u16) -> bool {
        validator != self.index
            && (!self.node().is_reachable(validator) || self.suspects.lock().contains(&validator))
    }

    /// Returns the valid members of `certificates`. The checks use every compute thread, because
    /// the cores are idle at this point of the tick and every payment waits for the result.
    async fn select_valid_certificates(
        &self,
        priority: Priority,
        certificates: &[CertifiedHeader],
    ) -> Vec<CertifiedHeader> {
        let runtime = &self.node().runtime;
        for certified in certificates {
            self.charge_signature_checks(match &certified.certificate {
                Certificate::Ed25519 { signatures, .. } => signatures.len(),
                _ => SIGNATURES_PER_PAIRING,
            });
        }
        let job_length = certificates.len().div_ceil(runtime.thread_count());
        let chunks = certificates.chunks(job_length.max(MIN_CERTIFICATES_PER_JOB));
        let jobs = chunks.map(|chunk| {
            let (committees, chunk) = (self.committees.clone(), chunk.to_vec());
            runtime.compute(priority, move || committees.retain_valid(chunk))
        });
        join_all(jobs).await.into_iter().flatten().collect()
    }

    /// A dropped event can cost a view, but not safety.
    fn send_event(&self, event: Event) {
        if let Err(mpsc::error::TrySendError::Full(_)) = self.events.try_send(event) {
            tracing::warn!(MAX_QUEUED_EVENTS, "consensus event dropped");
        }
    }
}

pub(crate) async fn start_validator(
    chain: &Arc<Chain>,
    store: Store,
    pruner: Pruner,
    records: &[(RecordKey, Location)],
    key: SecretKey,
) -> Arc<Validator> {
    let node = &chain.node;
    let local_id = node.network.local_id();
    let (events, event_receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
    let validator = Arc::new(Validator {
        chain: Arc::clone(chain),
        index: node
            .members
            .find_validator(local_id)
            .unwrap_or_else(|| panic!("node {local_id} does not run consensus")),
        committees: Committees::new(&node.members.epoch),
        mempool: Mutex::new(Mempool::new(&node.members.genesis)),
        proposals: Mutex::default(),
        finalization: Mutex::default(),
        suspects: Mutex::default(),
        slack_ms: AtomicU64::new(0),
        supplied_leader: Mutex::new((chain.get_leader(), node.monotonic_ms())),
        is_voting: AtomicBool::new(false),
        store: store.clone(),
        events,
    });
    let (journal, recovery) = Journal::open(
        store,
        pruner,
        records,
        &chain.get_head(),
        node.members.epoch.id,
    )
    .await;
    recovery_query::start_recovery_query(&validator, &recovery);
    intake::start_intake(&validator);
    tick_intake::start_tick_intake(&validator);
    proposals::start_committing(&validator);
    probe::start_probing(&validator);
    let driver = Driver::new(Arc::clone(&validator), key, journal, recovery);
    driver.start(event_receiver);
    validator
}
