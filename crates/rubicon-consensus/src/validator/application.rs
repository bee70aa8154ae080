//! Builds and checks master blocks for the engine.

use std::{sync::Arc, time::Duration};

use rubicon_master::{CertifiedHeader, MasterBlock, MasterState};
use rubicon_runtime::Priority;
use rubicon_types::{Hash, ShardId, ShardSet, TICK_MS};

use super::{Event, Validator};
use crate::schedule::compute_term_start;

/// A voter waits until a proposal's time is at most this far ahead of its clock.
const MAX_TIME_LEAD_MS: u64 = 1_000;
/// A voter refuses a proposal whose time is further behind its clock.
const MAX_TIME_LAG_MS: u64 = 2_000;

/// How long a voter holds a certificate before it refuses proposals that omit its shard.
const INCLUSION_TIMEOUT_MS: u64 = TICK_MS;
/// The same for a proposal that also replaces the shard's owner. It covers forwarding to the leader.
const FAILOVER_INCLUSION_TIMEOUT_MS: u64 = 100;

impl Validator {
    /// Waits until a block is due, builds it, and returns its hash.
    pub(super) async fn propose_block(self: &Arc<Self>, view: u64, parent_hash: Hash) -> Hash {
        self.chain
            .wait_until(|| (self.is_voting() && self.chain.is_clock_set()).then_some(()))
            .await;
        let parent = self.obtain_state(parent_hash).await;
        // A term's first block is due at once: it shows everyone that the new leader is live.
        if view != compute_term_start(view) {
            self.wait_for_proposal_time(&parent).await;
        }
        let node = self.node();
        let (block, state) = (self.mempool.lock()).build_block(
            &node.members.epoch.config,
            &parent,
            node.runtime.now_ms(),
        );
        let hash = state.block_hash;
        (self.proposals.lock()).insert(hash, Arc::new(block), Some(Arc::new(state)));
        hash
    }

    async fn wait_for_proposal_time(&self, parent: &MasterState) {
        let runtime = &self.node().runtime;
        let get_time_ms = |now_ms| self.mempool.lock().get_proposal_time_ms(parent, now_ms);
        loop {
            let now_ms = runtime.now_ms();
            let time_ms = get_time_ms(now_ms);
            if time_ms <= now_ms {
                return;
            }
            let has_changed = || (get_time_ms(runtime.now_ms()) != time_ms).then_some(());
            let delay = Duration::from_millis(time_ms - now_ms);
            runtime
                .timeout(delay, self.chain.wait_until(has_changed))
                .await;
        }
    }

    /// Whether this validator accepts the block `block_hash` as the child of `parent_hash`.
    pub(super) async fn verify_proposal(
        self: &Arc<Self>,
        view: u64,
        block_hash: Hash,
        parent_hash: Hash,
    ) -> bool {
        let find_block = || self.proposals.lock().get_block(&block_hash);
        let block = self.chain.wait_until(find_block).await;
        (self
            .chain
            .wait_until(|| self.chain.is_clock_set().then_some(())))
        .await;
        let parent = self.obtain_state(parent_hash).await;
        match self.check_block(view, parent, Arc::clone(&block)).await {
            Ok(state) => {
                self.node().record_block_step("proposal_verified", &block);
                self.insert_certificates(&block);
                (self.proposals.lock()).insert(block_hash, block, Some(Arc::new(state)));
                true
            }
            Err(reason) => {
                tracing::warn!(
                    view,
                    height = block.height,
                    reason,
                    "master proposal refused"
                );
                self.send_event(Event::ProposalRefused(view));
                false
            }
        }
    }

    /// Keeps a verified block's certificates, so that a resubmission or a proposal in a later term
    /// needs no second verification.
    fn insert_certificates(&self, block: &MasterBlock) {
        let (mut mempool, now_ms) = (self.mempool.lock(), self.node().runtime.now_ms());
        for certified in &block.headers {
            mempool.insert_certificate(certified.clone(), now_ms);
        }
    }

    /// The inclusion duty: the shards that `block` omits although the leader has had `timeout_ms`
    /// to receive their certificates from this validator.
    fn list_omitted_shards(
        &self,
        view: u64,
        parent: &MasterState,
        block: &MasterBlock,
        timeout_ms: u64,
    ) -> ShardSet {
        let (node, timeout_ms) = (self.node(), timeout_ms + self.get_slack_ms());
        let (leader, supplied_at_ms) = *self.supplied_leader.lock();
        if leader != node.members.schedule.get_leader(view)
            || node.monotonic_ms() < supplied_at_ms + timeout_ms
        {
            return ShardSet::default();
        }
        let held_since_ms = node.runtime.now_ms().saturating_sub(timeout_ms);
        (self.mempool.lock()).list_omitted_shards(parent, block, held_since_ms)
    }

    /// Refuses a `block` that times out an owner whose next block is certified. The leader chooses
    /// `time_ms`, so each timeout is first awaited on the local clock.
    async fn check_failovers(
        &self,
        view: u64,
        parent: &MasterState,
        block: &MasterBlock,
        state: &MasterState,
    ) -> Result<(), String> {
        for (shard, entry) in (0..).map(ShardId).zip(&parent.shards) {
            if entry.term != state.shards[shard.index()].term
                && block.get_shard_headers(shard).is_empty()
                && let Some(timeout_at_ms) = parent.find_timeout_time_ms(shard, state)
            {
                self.node().runtime.sleep_until_ms(timeout_at_ms).await;
                if self
                    .list_omitted_shards(view, parent, block, FAILOVER_INCLUSION_TIMEOUT_MS)
                    .contains(shard)
                {
                    return Err(format!(
                        "it replaces the owner of shard {shard}, whose next block is certified"
                    ));
                }
            }
        }
        Ok(())
    }

    async fn check_block(
        &self,
        view: u64,
        parent: Arc<MasterState>,
        block: Arc<MasterBlock>,
    ) -> Result<MasterState, String> {
        let node = self.node();
        let (now_ms, time_ms) = (node.runtime.now_ms(), block.time_ms);
        let max_lag_ms = MAX_TIME_LAG_MS + self.get_slack_ms();
        if now_ms.saturating_sub(time_ms) > max_lag_ms {
            return Err(format!(
                "time_ms {time_ms} is over {max_lag_ms} ms behind the clock ({now_ms})"
            ));
        }
        let omitted_shards = self.list_omitted_shards(view, &parent, &block, INCLUSION_TIMEOUT_MS);
        if let Some(shard) = omitted_shards.iter().next() {
            return Err(format!("it omits an overdue certificate of shard {shard}"));
        }
        let state = (parent.apply(&node.members.epoch.config, &block))
            .map_err(|error| error.to_string())?;
        self.check_failovers(view, &parent, &block, &state).await?;
        if let Some(signed) = &block.config_change {
            (signed.verify(
                &node.members.genesis,
                &node.members.epoch,
                &parent.revisions,
            ))
            .map_err(|error| error.0)?;
        }
        let result = self.verify_signatures(&block).await.map(|()| state);
        (node.runtime)
            .sleep_until_ms(time_ms.saturating_sub(MAX_TIME_LEAD_MS))
            .await;
        result
    }

    /// Verifies the signatures of a block whose size `MasterState::apply` has bounded.
    async fn verify_signatures(&self, block: &Arc<MasterBlock>) -> Result<(), String> {
        let (committees, shared_block) = (self.committees.clone(), Arc::clone(block));
        let verify_bundle = move || committees.verify_bundle(&shared_block);
        let verdict = self
            .node()
            .runtime
            .compute(Priority::Consensus, verify_bundle);
        verdict.await.map_err(|error| error.to_string())?;
        for readiness in &block.readiness {
            (self.committees.verify_readiness(readiness)).map_err(|error| error.to_string())?;
        }
        // Certificates in the mempool are already verified.
        let is_unverified = |certified: &&CertifiedHeader| {
            certified.certificate.is_standalone() && !self.mempool.lock().contains(certified)
        };
        let unverified: Vec<_> = block
            .headers
            .iter()
            .filter(is_unverified)
            .cloned()
            .collect();
        let valid = self
            .select_valid_certificates(Priority::Consensus, &unverified)
            .await;
        match unverified.len() - valid.len() {
            0 => Ok(()),
            invalid_count => Err(format!("{invalid_count} shard certificates are invalid")),
        }
    }
}
