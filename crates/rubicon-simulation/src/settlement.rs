//! Drives the SDK's `CreditTracker`, which follows the clients' debits to settlement.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rubicon_admission::{Admission, EvidenceError, OUTCOME_WINDOW_MS};
use rubicon_client::evidence::CreditQuery;
use rubicon_ledger::PaymentsApplication;
use rubicon_store::Store;
use rubicon_types::{
    CreditSet, NodeId, SearchStep, SettlementProof, SettlementSearch, ShardId, TICK_MS,
};

use crate::{
    Cluster,
    client::{CALL_TIMEOUT, FLUSH_INTERVAL_MS},
};

/// The SDK's. Across regions, a collator needs over 2 s to find that no peer has a pruned block.
const PROOF_TIMEOUT: Duration = Duration::from_secs(4);
/// The kind of a block's log record in `rubicon-replica`.
const BLOCK_KIND: u8 = 17;

impl Cluster {
    pub(crate) async fn settle_payments(self) {
        loop {
            self.sleep_ms(FLUSH_INTERVAL_MS).await;
            let master = self.get_master_state();
            let mut credits = self.clients.credits.lock();
            for entry in &master.shards {
                for query in credits.apply_header(&entry.header, entry.finalized_at) {
                    self.runtime
                        .spawn("credit_query", self.clone().answer_query(query));
                }
                if let Some(set) = credits.take_probe(&entry.header, false) {
                    let probe = self.clone().answer_probe(entry.header.shard, set);
                    self.runtime.spawn("credit_probe", probe);
                }
            }
            for (index, result) in credits.take_results() {
                self.events
                    .count_event(format!("result {:?} None", result.status()));
                self.clients.state.lock().payments[index]
                    .record_answer(&result, self.runtime.now_ms());
            }
        }
    }

    async fn answer_probe(self, shard: ShardId, set: CreditSet) {
        let mut evidence = None;
        if let Some(admission) = self.choose_admission(shard) {
            let call = admission.prove_settlement(set.clone());
            evidence = (self.runtime.timeout(CALL_TIMEOUT, call).await).and_then(Result::ok);
        }
        if let Some(evidence) = &evidence {
            (self.clients.verifier)
                .verify_settlement(shard, &set, evidence)
                .expect("the server is honest");
        }
        let queries = self
            .clients
            .credits
            .lock()
            .apply_probe(shard, evidence.as_ref());
        for query in queries {
            self.runtime
                .spawn("credit_query", self.clone().answer_query(query));
        }
    }

    async fn answer_query(self, query: CreditQuery) {
        loop {
            if let Some((bounced_lts, master_height)) = self.fetch_bounces(&query).await {
                let mut credits = self.clients.credits.lock();
                return credits.apply_bounces(query, &bounced_lts, master_height);
            }
            self.sleep_ms(FLUSH_INTERVAL_MS).await;
        }
    }

    /// Returns the logical times of the bounced credits, and a master height at which they are final.
    async fn fetch_bounces(&self, query: &CreditQuery) -> Option<(Vec<u64>, u64)> {
        let collator = self.choose_item(&self.chain.list_collators(query.shard));
        let admission = (self.get_node(collator)?.admissions).find_admission(query.shard)?;
        let corrupted_count = self.history.count_corrupted_shard_data(collator);
        let replica_corrupted_count = self.count_corrupted_replica_data(query.shard);
        let call = admission.prove_settlement(query.set.clone());
        match self.runtime.timeout(PROOF_TIMEOUT, call).await? {
            Ok(evidence) => {
                let bounced_lts = (self.clients.verifier)
                    .verify_settlement(query.shard, &query.set, &evidence)
                    .expect("the server is honest");
                Some((bounced_lts, evidence.block.master_height()))
            }
            // A corrupted request can name data that no peer has, so the query is repeated.
            Err(_) if self.history.count_corrupted_shard_data(collator) > corrupted_count => None,
            Err(EvidenceError::Pruned(_)) => {
                let proof = self.search_history(query)?;
                // A Byzantine replica with the last copy of a block can deny it, and serve it later.
                let may_be_withheld = self.count_corrupted_replica_data(query.shard)
                    > replica_corrupted_count
                    && !self.has_honest_copies(query.shard, &proof);
                let check = can_serve_proof(&admission, &proof);
                assert!(
                    self.runtime.timeout(CALL_TIMEOUT, check).await != Some(true)
                        || may_be_withheld,
                    "a collator reports as pruned the blocks that it has: {query:?}"
                );
                self.events
                    .count_event("settlement proved from history".to_owned());
                let bounced_lts = proof.verify(&query.set).expect("the history is final");
                Some((bounced_lts, self.get_master_state().height))
            }
            Err(_) => None,
        }
    }

    fn list_replicas(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        (self.chain.list_collators(shard).into_iter()).chain(self.chain.list_verifiers(shard))
    }

    fn count_corrupted_replica_data(&self, shard: ShardId) -> u64 {
        (self.list_replicas(shard))
            .map(|id| self.history.count_corrupted_shard_data(id))
            .sum()
    }

    /// Whether each block of `proof` is in the log of a replica whose shard data was never corrupted.
    fn has_honest_copies(&self, shard: ShardId, proof: &SettlementProof) -> bool {
        let heights: BTreeSet<u64> = (self.list_replicas(shard))
            .filter(|&id| self.history.count_corrupted_shard_data(id) == 0)
            .filter_map(|id| {
                let disk = Arc::new(self.get_disk(id).fork_durable());
                Store::open_read_only(disk, self.chain.chain_id).ok()
            })
            .flat_map(|(_, records)| records)
            .filter(|(key, _)| (key.kind, key.shard) == (BLOCK_KIND, shard.0))
            .map(|(key, _)| key.height)
            .collect();
        (proof.blocks.iter()).all(|block| heights.contains(&block.header.height))
    }

    /// Does the work of an indexer, which the simulation does not run.
    fn search_history(&self, query: &CreditQuery) -> Option<SettlementProof> {
        let blocks = self.history.list_blocks(query.shard);
        let mut search =
            SettlementSearch::new(query.set.clone(), 1, blocks.last()?.block.header.height);
        loop {
            let index = blocks
                .binary_search_by_key(&search.next_height(), |entry| entry.block.header.height);
            let block = &blocks[index.ok()?].block;
            match search.add_block(&block.header, &block.position, &block.bounces) {
                SearchStep::Continue => {}
                SearchStep::Found(proof) => return Some(proof),
                SearchStep::Incomplete | SearchStep::Pruned => return None,
            }
        }
    }
}

/// Whether `admission` can read every block from the start of `proof` to its newest. A collator does
/// not search below a gap.
async fn can_serve_proof(
    admission: &Admission<PaymentsApplication>,
    proof: &SettlementProof,
) -> bool {
    let (shard, first_height) = (admission.shard(), proof.blocks[0].header.height);
    let final_height = shard.watch_status().borrow().final_height;
    if first_height + 2 * OUTCOME_WINDOW_MS / TICK_MS < final_height {
        return false;
    }
    for height in first_height..=final_height {
        if shard.read_final_block(height).await.is_err() {
            return false;
        }
    }
    true
}
