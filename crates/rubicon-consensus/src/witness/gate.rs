//! Collects and verifies the witnesses' reports for a starting validator.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use rubicon_master::ProvenBlock;
use rubicon_runtime::Priority;
use rubicon_store::Store;
use rubicon_types::{MonotonicMs, NodeId, Role};

use super::{
    message::fetch_report,
    rules::{Decision, Findings},
};
use crate::{chain::Chain, epochs::install_epoch_starts};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A witness that has reported is asked again, because it may have restarted with newer data.
const REFRESH_INTERVAL_MS: u64 = 500;
const MAX_RECENT_HEAD_AGE_MS: u64 = 60_000;

/// Polls each witness until the validator votes.
pub(crate) struct StartGate {
    chain: Arc<Chain>,
    witnesses: BTreeSet<NodeId>,
    reports: Mutex<Reports>,
}

struct Reports {
    round: Round,
    is_archive_missing: bool,
    is_unwitnessed: bool,
    highest_block: Option<ProvenBlock>,
    /// Since when the head has been below a reported block.
    behind_since_ms: MonotonicMs,
}

/// The requests since the start, or since the operator's last confirmation.
struct Round {
    confirmation_count: u8,
    started_at_ms: MonotonicMs,
    silent_witnesses: BTreeSet<NodeId>,
    /// The witnesses whose first request has neither succeeded nor failed.
    pending_witnesses: BTreeSet<NodeId>,
}

impl Round {
    fn new(chain: &Chain, witnesses: &BTreeSet<NodeId>) -> Self {
        Self {
            confirmation_count: count_confirmations(chain),
            started_at_ms: chain.node.monotonic_ms(),
            silent_witnesses: witnesses.clone(),
            pending_witnesses: witnesses.clone(),
        }
    }
}

fn count_confirmations(chain: &Chain) -> u8 {
    (chain.store.as_ref()).map_or(0, |store| {
        u8::from(store.is_clock_confirmed()) + u8::from(store.is_start_confirmed())
    })
}

impl StartGate {
    pub fn start(chain: &Arc<Chain>) -> Arc<Self> {
        let node = &chain.node;
        let roles = node.members.roles.iter().map(|(&id, &role)| (id, role));
        let witnesses =
            roles.filter(|(_, role)| !matches!(role, Role::Verifier { .. } | Role::Gateway));
        let is_archiver = |role| matches!(role, Role::Archiver { .. });
        let ids = witnesses.clone().map(|(id, _)| id).collect();
        let gate = Arc::new(Self {
            chain: Arc::clone(chain),
            reports: Mutex::new(Reports {
                round: Round::new(chain, &ids),
                is_archive_missing: witnesses.clone().any(|(_, role)| is_archiver(role)),
                is_unwitnessed: true,
                highest_block: None,
                behind_since_ms: node.monotonic_ms(),
            }),
            witnesses: ids,
        });
        for (witness, role) in witnesses {
            let task = Arc::clone(&gate).poll_witness(witness, is_archiver(role));
            node.runtime.spawn("witness_query", task);
        }
        gate
    }

    /// The highest final block that a witness has shown, if it is above the head.
    pub fn get_later_block(&self) -> Option<ProvenBlock> {
        let block = self.reports.lock().highest_block.clone();
        block.filter(|block| block.summary.height > self.chain.get_height())
    }

    /// Starts a new round if a confirmation has arrived.
    fn lock_reports(&self) -> MutexGuard<'_, Reports> {
        let mut reports = self.reports.lock();
        if reports.round.confirmation_count != count_confirmations(&self.chain) {
            reports.round = Round::new(&self.chain, &self.witnesses);
        }
        reports
    }

    /// Decides from the reports so far; a later report can revoke [`Decision::Resume`]. `is_held`
    /// says whether the validator will continue from a later block although that is not its head.
    pub fn decide_start(
        &self,
        are_peers_voting: bool,
        is_held: impl Fn(&ProvenBlock) -> bool,
    ) -> Decision {
        let (chain, node) = (&self.chain, &self.chain.node);
        let is_start_confirmed = chain.store.as_ref().is_some_and(Store::is_start_confirmed);
        let mut reports = self.lock_reports();
        // The process is about to halt, or to enter a later epoch.
        if chain.is_halted()
            || chain.epochs.has_later_epoch()
            || node.monotonic_ms() < *chain.epochs.review_deadline_ms.lock()
        {
            return Decision::Pending;
        }
        let head = chain.get_head().state;
        let now_ms = match chain.is_clock_set() {
            true => node.runtime.now_ms(),
            false => node.runtime.read_wall_clock_us() / 1000,
        };
        let later_height = (reports.highest_block.as_ref())
            .filter(|block| block.summary.height > head.height && !is_held(block))
            .map(|block| block.summary.height);
        let since_ms = match later_height {
            Some(_) => reports.behind_since_ms,
            None => reports.round.started_at_ms,
        };
        let findings = Findings {
            elapsed_ms: node.monotonic_ms() - since_ms,
            later_height,
            has_silent_witness: !reports.round.silent_witnesses.is_empty(),
            has_pending_request: !reports.round.pending_witnesses.is_empty(),
            is_archive_missing: reports.is_archive_missing,
            is_unwitnessed: reports.is_unwitnessed,
            is_head_recent: head.height > 0
                && now_ms.abs_diff(head.time_ms) <= MAX_RECENT_HEAD_AGE_MS,
            are_peers_voting,
            is_start_confirmed,
        };
        let decision = findings.decide_start();
        // A head that was recent enough does not need the archive once it has aged.
        reports.is_archive_missing &= decision != Decision::Resume;
        reports.is_unwitnessed &= decision != Decision::Resume;
        decision
    }

    async fn poll_witness(self: Arc<Self>, witness: NodeId, is_archiver: bool) {
        let node = &self.chain.node;
        let mut refresh_at_ms = MonotonicMs::ZERO;
        while !self.chain.is_voting() && !self.chain.is_halted() {
            let is_silent = (self.lock_reports().round.silent_witnesses).contains(&witness);
            if is_silent || node.monotonic_ms() >= refresh_at_ms {
                let confirmation_count = count_confirmations(&self.chain);
                let lacks_chain = self.request_report(witness).await;
                refresh_at_ms = node.monotonic_ms() + REFRESH_INTERVAL_MS;
                let has_chain =
                    lacks_chain.is_some_and(|lacks| !(lacks && self.expects_archived_block()));
                let mut reports = self.lock_reports();
                reports.is_archive_missing &= !(is_archiver && has_chain);
                reports.is_unwitnessed &= !has_chain;
                if reports.round.confirmation_count == confirmation_count {
                    reports.round.pending_witnesses.remove(&witness);
                    if lacks_chain.is_some() {
                        reports.round.silent_witnesses.remove(&witness);
                    }
                }
            }
            node.runtime.sleep(RETRY_INTERVAL).await;
        }
    }

    /// An archive may be empty before the first block that consensus builds after the genesis, a
    /// recovery or an upgrade.
    fn expects_archived_block(&self) -> bool {
        let (epoch, head) = (&self.chain.node.members.epoch, self.chain.get_head().state);
        let is_upgrade_base =
            epoch.base_height > epoch.parent_height && head.height <= epoch.base_height;
        head.height > 0 && head.config.epoch == epoch.number() && !is_upgrade_base
    }

    /// Records the valid content of one report, and returns its `lacks_chain`.
    async fn request_report(&self, witness: NodeId) -> Option<bool> {
        let node = &self.chain.node;
        let report = fetch_report(node, witness, node.members.epoch.number()).await?;
        install_epoch_starts(&self.chain, &report.epoch_starts).await;
        if let Some(block) = &report.block {
            // A witness that has just started may know the start of that epoch at the next request.
            self.chain.epochs.verified.get_epoch(block.summary.epoch)?;
            let highest = &self.reports.lock().highest_block;
            if (highest.as_ref()).is_some_and(|highest| highest.summary == block.summary) {
                return Some(report.lacks_chain);
            }
        }
        let verifier = node.members.finality.clone();
        let verify = move || report.block.filter(|block| block.is_valid(&verifier));
        if let Some(block) = node.runtime.compute(Priority::Consensus, verify).await
            && node.observe_block(block.clone()).await
        {
            let (height, head_height) = (block.summary.height, self.chain.get_height());
            if height > head_height {
                tracing::info!(%witness, height, head_height, "a witness shows a later final block");
            }
            let mut reports = self.reports.lock();
            let highest_height = (reports.highest_block.as_ref()).map(|block| block.summary.height);
            if highest_height <= Some(head_height) {
                reports.behind_since_ms = node.monotonic_ms();
            }
            if highest_height < Some(height) {
                reports.highest_block = Some(block);
            }
        }
        Some(report.lacks_chain)
    }
}
