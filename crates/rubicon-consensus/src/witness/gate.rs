//! Collects and verifies the witnesses' reports for a starting validator.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_master::ProvenBlock;
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_store::Store;
use rubicon_types::{MonotonicMs, NodeId, Role, decode, encode};

use super::{
    message::WitnessReport,
    rules::{Decision, Findings},
};
use crate::{chain::Chain, epochs::install_epoch_starts};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RECENT_HEAD_AGE_MS: u64 = 60_000;

/// Asks each witness until it has reported, or the validator has resumed.
pub(crate) struct StartGate {
    chain: Arc<Chain>,
    started_at_ms: MonotonicMs,
    reports: Mutex<Reports>,
}

struct Reports {
    silent_witnesses: BTreeSet<NodeId>,
    is_archive_missing: bool,
    highest_block: Option<ProvenBlock>,
    has_resumed: bool,
}

impl StartGate {
    pub fn start(chain: &Arc<Chain>) -> Arc<Self> {
        let node = &chain.node;
        let roles = node.members.roles.iter().map(|(&id, &role)| (id, role));
        let witnesses =
            roles.filter(|(_, role)| !matches!(role, Role::Verifier { .. } | Role::Gateway));
        let is_archiver = |role| matches!(role, Role::Archiver { .. });
        let gate = Arc::new(Self {
            chain: Arc::clone(chain),
            started_at_ms: node.monotonic_ms(),
            reports: Mutex::new(Reports {
                silent_witnesses: witnesses.clone().map(|(id, _)| id).collect(),
                is_archive_missing: witnesses.clone().any(|(_, role)| is_archiver(role)),
                highest_block: None,
                has_resumed: false,
            }),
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

    /// [`Decision::Resume`] is permanent. `is_held` says whether the validator will continue from
    /// a later block although that is not its head.
    pub fn decide_start(
        &self,
        are_peers_voting: bool,
        is_held: impl Fn(&ProvenBlock) -> bool,
    ) -> Decision {
        let (chain, node) = (&self.chain, &self.chain.node);
        let mut reports = self.reports.lock();
        if reports.has_resumed {
            return Decision::Resume;
        }
        // The process is about to halt, or to enter a later epoch.
        if chain.is_halted() || chain.epochs.has_later_epoch() {
            return Decision::Pending;
        }
        let head = chain.get_head().state;
        let now_ms = match chain.is_clock_set() {
            true => node.runtime.now_ms(),
            false => node.runtime.read_wall_clock_us() / 1000,
        };
        let findings = Findings {
            elapsed_ms: node.monotonic_ms() - self.started_at_ms,
            later_height: (reports.highest_block.as_ref())
                .filter(|block| block.summary.height > head.height && !is_held(block))
                .map(|block| block.summary.height),
            has_silent_witness: !reports.silent_witnesses.is_empty(),
            is_archive_missing: reports.is_archive_missing,
            is_head_recent: head.height > 0
                && now_ms.abs_diff(head.time_ms) <= MAX_RECENT_HEAD_AGE_MS,
            are_peers_voting,
            is_start_confirmed: chain.store.as_ref().is_some_and(Store::is_start_confirmed),
        };
        let decision = findings.decide_start();
        reports.has_resumed = decision == Decision::Resume;
        decision
    }

    async fn poll_witness(self: Arc<Self>, witness: NodeId, is_archiver: bool) {
        while !self.reports.lock().has_resumed && !self.chain.is_halted() {
            if let Some(lacks_chain) = self.request_report(witness).await {
                let has_archive = is_archiver && !(lacks_chain && self.expects_archived_block());
                let mut reports = self.reports.lock();
                reports.silent_witnesses.remove(&witness);
                reports.is_archive_missing &= !has_archive;
                if has_archive || !is_archiver {
                    return;
                }
            }
            self.chain.node.runtime.sleep(RETRY_INTERVAL).await;
        }
    }

    /// An archive may be empty before the first block of the genesis or a recovery.
    /// Protocol version 1 had none.
    fn expects_archived_block(&self) -> bool {
        let (members, head) = (&self.chain.node.members, self.chain.get_head().state);
        !members.is_migrating() && head.height > 0 && head.config.epoch == members.epoch.number()
    }

    /// Records the valid content of one report, and returns its `lacks_chain`.
    async fn request_report(&self, witness: NodeId) -> Option<bool> {
        let node = &self.chain.node;
        let payload = encode(&node.members.epoch.number()).into();
        let response =
            (node.network).request(witness, Channel::WitnessReport, payload, REQUEST_TIMEOUT);
        let report: WitnessReport = decode(&response.await.ok()?).ok()?;
        install_epoch_starts(&self.chain, &report.epoch_starts).await;
        if let Some(block) = &report.block {
            // A witness that has just started may know the start of that epoch at the next request.
            self.chain.epochs.verified.get_epoch(block.summary.epoch)?;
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
            let highest = &mut self.reports.lock().highest_block;
            if highest
                .iter()
                .all(|highest| highest.summary.height < height)
            {
                *highest = Some(block);
            }
        }
        Some(report.lacks_chain)
    }
}
