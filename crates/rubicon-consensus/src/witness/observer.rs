//! The witness in an archiver or indexer, which does not run the master chain service.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rubicon_master::{FinalityVerifier, ForkEvidence, ProvenBlock};
use rubicon_network::{Channel, Network};
use rubicon_runtime::{Priority, Runtime};
use rubicon_types::{NodeId, decode, encode};

use super::{
    message::{Comparison, WitnessReport},
    service::serve_reports,
};

const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);

/// Shows a process's newest final block to starting validators, and has running ones compare it
/// with their chain. It stays silent until the first [`record_block`](Self::record_block).
/// Cheap to clone.
#[derive(Clone)]
pub struct Witness {
    verifier: FinalityVerifier,
    knowledge: Arc<Mutex<Option<Knowledge>>>,
}

struct Knowledge {
    block: Option<ProvenBlock>,
    /// Blocks that an empty process copies from waiting validators say nothing about later ones.
    started_empty: bool,
    /// The number of comparisons that a synced validator has answered.
    synced_answer_count: u64,
    evidence: Option<ForkEvidence>,
}

impl Witness {
    /// Starts the witness of the local process of `network`, replacing any earlier one's reports.
    pub fn start(runtime: &Runtime, network: &Network, verifier: FinalityVerifier) -> Self {
        let witness = Self {
            verifier,
            knowledge: Arc::default(),
        };
        let (requests, reporter) = (network.serve(Channel::WitnessReport), witness.clone());
        let reports = serve_reports(requests, network.clone(), move || reporter.create_report());
        runtime.spawn("witness_reports", reports);
        let comparisons = (witness.clone()).run_comparisons(runtime.clone(), network.clone());
        runtime.spawn("witness_comparisons", comparisons);
        witness
    }

    /// Records a verified block of the process's chain, or `None` if its storage has none.
    pub fn record_block(&self, block: Option<ProvenBlock>) {
        let mut knowledge = self.knowledge.lock();
        let knowledge = knowledge.get_or_insert(Knowledge {
            block: None,
            started_empty: block.is_none(),
            synced_answer_count: 0,
            evidence: None,
        });
        knowledge.block = (knowledge.block.take().into_iter().chain(block))
            .filter(|block| !self.verifier.is_dropped(&block.summary))
            .max_by_key(|block| block.summary.height);
    }

    /// The height and `time_ms` of the recorded block, or zeros.
    pub fn get_head(&self) -> (u64, u64) {
        let knowledge = self.knowledge.lock();
        let block = (knowledge.as_ref()).and_then(|knowledge| knowledge.block.as_ref());
        block.map_or((0, 0), |block| {
            (block.summary.height, block.summary.time_ms)
        })
    }

    /// The proof that the validators have left the recorded chain, until a recovery resolves that.
    pub fn get_fork_evidence(&self) -> Option<ForkEvidence> {
        let evidence = self.knowledge.lock().as_ref()?.evidence.clone();
        evidence.filter(|evidence| !evidence.is_resolved(&self.verifier))
    }

    /// How often a validator has shown that it no longer waits at its start.
    pub fn count_synced_answers(&self) -> u64 {
        (self.knowledge.lock().as_ref()).map_or(0, |knowledge| knowledge.synced_answer_count)
    }

    fn create_report(&self) -> Option<WitnessReport> {
        self.knowledge
            .lock()
            .as_ref()
            .map(|knowledge| WitnessReport {
                epoch_starts: self.verifier.list_epoch_starts(),
                block: knowledge.block.clone(),
                lacks_chain: knowledge.started_empty && knowledge.synced_answer_count == 0,
            })
    }

    async fn run_comparisons(self, runtime: Runtime, network: Network) {
        for round in 0.. {
            let interval = runtime.sleep(COMPARISON_INTERVAL);
            let index = round % self.verifier.latest_epoch().config.validators.len();
            if let Some(validator) = network.get_topology().find_consensus_node(index as u16) {
                self.compare_block(&runtime, &network, validator).await;
            }
            interval.await;
        }
    }

    async fn compare_block(
        &self,
        runtime: &Runtime,
        network: &Network,
        validator: NodeId,
    ) -> Option<()> {
        let known = self.knowledge.lock().as_ref()?.block.clone()?;
        let request = network.request(
            validator,
            Channel::Comparison,
            encode(&known).into(),
            2 * COMPARISON_INTERVAL,
        );
        let Comparison {
            is_synced,
            conflicting,
        } = decode(&request.await.ok()?).ok()?;
        self.knowledge.lock().as_mut()?.synced_answer_count += u64::from(is_synced);
        let (conflicting, verifier) = (conflicting?, self.verifier.clone());
        let verify = move || {
            let excluded = ForkEvidence::find_conflicting_start(&verifier, &conflicting);
            let mut candidates = [ForkEvidence { known, conflicting }]
                .into_iter()
                .chain(excluded);
            candidates.find(|evidence| evidence.verify(&verifier))
        };
        let evidence = runtime.compute(Priority::Background, verify).await?;
        self.knowledge.lock().as_mut()?.evidence = Some(evidence);
        Some(())
    }
}
