//! A verifier process's votes: one tick vote to the leader, and an acknowledgement to the owner of
//! each block that is late to become final.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use rubicon_master::VoteSigner;
use rubicon_network::Channel;
use rubicon_runtime::Priority;
use rubicon_types::{Header, NodeId, Role, ShardId, TICK_MS, encode};
use tokio::sync::Notify;

use crate::{
    chain::Chain,
    message::{Acknowledgement, TickMessage},
};

/// How long after its tick a block is acknowledged. Most are final by then and need no signature of
/// their own, and the owner of any other still has a certificate before the next tick.
pub const ACKNOWLEDGEMENT_DELAY_MS: u64 = 400;

/// Signs and routes the votes of one verifier process. Cheap to clone.
#[derive(Clone)]
pub struct Voter(Arc<Inner>);

struct Inner {
    chain: Arc<Chain>,
    signer: VoteSigner,
    validator: u16,
    /// Each shard's last block, until its acknowledgement is due.
    reports: Mutex<BTreeMap<ShardId, Report>>,
    vote_change: Notify,
    report_change: Notify,
}

struct Report {
    header: Header,
    owner: NodeId,
    stored_at_ms: u64,
}

impl Report {
    fn get_due_time_ms(&self) -> u64 {
        self.header.chain_time_ms.min(self.stored_at_ms) + ACKNOWLEDGEMENT_DELAY_MS
    }
}

impl Voter {
    pub(crate) fn start(chain: &Arc<Chain>, signer: VoteSigner) -> Self {
        let local_id = chain.node.network.local_id();
        let Some(Role::Verifier { validator, .. }) = chain.node.get_role(local_id) else {
            panic!("node {local_id} is not a verifier");
        };
        let inner = Arc::new(Inner {
            chain: Arc::clone(chain),
            signer,
            validator,
            reports: Mutex::default(),
            vote_change: Notify::new(),
            report_change: Notify::new(),
        });
        let runtime = &chain.node.runtime;
        runtime.spawn("tick_votes", Arc::clone(&inner).send_tick_votes());
        runtime.spawn(
            "acknowledgements",
            Arc::clone(&inner).send_acknowledgements(),
        );
        Self(inner)
    }

    /// Votes for the block of `owner` with `header`. The caller must have re-executed the block,
    /// checked its signatures and stored it durably. A repeated call repeats the acknowledgement.
    pub fn report_stored_block(&self, header: &Header, owner: NodeId) {
        let (chain, node) = (&self.0.chain, &self.0.chain.node);
        let hash = header.hash();
        (chain.stored_blocks.lock()).insert_block(header.clone(), hash, node.monotonic_ms());
        self.0.vote_change.notify_one();
        let report = Report {
            header: header.clone(),
            owner,
            stored_at_ms: node.runtime.now_ms(),
        };
        self.0.reports.lock().insert(header.shard, report);
        self.0.report_change.notify_one();
    }
}

impl Inner {
    /// Sends each due vote to the leaders, and the current vote to each new leader.
    async fn send_tick_votes(self: Arc<Self>) {
        let (chain, node) = (&self.chain, &self.chain.node);
        let (mut supplied_leaders, mut voted_at_ms) = (Vec::new(), 0);
        let mut states = chain.watch_state();
        while !chain.is_halted() {
            let (now_ms, leaders) = (node.monotonic_ms(), chain.list_leaders());
            let vote_time_ms = chain.stored_blocks.lock().get_vote_time_ms();
            let mut delay_ms =
                vote_time_ms.map_or(TICK_MS, |time_ms| time_ms.saturating_sub(now_ms));
            if delay_ms == 0
                || leaders
                    .iter()
                    .any(|leader| !supplied_leaders.contains(leader))
            {
                if vote_time_ms.is_some() {
                    voted_at_ms = node.runtime.now_ms();
                }
                self.send_tick_vote(&leaders, voted_at_ms);
                (supplied_leaders, delay_ms) = (leaders, TICK_MS);
            }
            tokio::select! {
                biased;
                () = self.vote_change.notified() => {}
                Ok(()) = states.changed() => {}
                () = node.sleep_ms(delay_ms) => {}
            }
        }
    }

    fn send_tick_vote(&self, leaders: &[u16], voted_at_ms: u64) {
        let (node, state) = (&self.chain.node, self.chain.get_head().state);
        let mut stored = self.chain.stored_blocks.lock();
        let blocks = stored.take_vote(&state);
        let headers = blocks.keys().filter_map(|&shard| stored.get_header(shard));
        let Some(tick_ms) = headers.map(|header| header.chain_time_ms).max() else {
            return;
        };
        drop(stored);
        let vote = self.signer.sign_tick_vote(self.validator, blocks);
        node.send_to_each(
            leaders,
            Channel::Tick,
            &TickMessage::Vote { vote, voted_at_ms },
        );
        node.record_step("vote_sent", tick_ms);
    }

    async fn send_acknowledgements(self: Arc<Self>) {
        let (chain, node) = (&self.chain, &self.chain.node);
        while !chain.is_halted() {
            let now_ms = node.runtime.now_ms();
            let is_due = |_: &ShardId, report: &mut Report| report.get_due_time_ms() <= now_ms;
            let due_reports: Vec<_> = self.reports.lock().extract_if(.., is_due).collect();
            let state = chain.get_head().state;
            let batch: Vec<_> = (due_reports.into_iter())
                .filter(|(shard, report)| !state.has_final_height(*shard, report.header.height))
                .map(|(_, report)| report)
                .collect();
            if !batch.is_empty() {
                self.send_batch(batch).await;
            }
            let due_at_ms = self
                .reports
                .lock()
                .values()
                .map(Report::get_due_time_ms)
                .min();
            let delay_ms = due_at_ms
                .unwrap_or(u64::MAX)
                .saturating_sub(node.runtime.now_ms());
            tokio::select! {
                biased;
                () = self.report_change.notified() => {}
                () = node.sleep_ms(delay_ms.min(TICK_MS)) => {}
            }
        }
    }

    /// Signs on the compute threads, because 64 BLS votes take 10 ms.
    async fn send_batch(&self, batch: Vec<Report>) {
        metrics::counter!("rubicon_master_fallback_votes_total").increment(batch.len() as u64);
        let (node, signer) = (&self.chain.node, self.signer.clone());
        let encode_message = move |report: Report| {
            let message = Acknowledgement {
                shard: report.header.shard,
                block_hash: report.header.hash(),
                stored_at_ms: report.stored_at_ms,
                vote: signer.sign(&report.header),
            };
            (report.owner, encode(&message))
        };
        let encode_batch = move || Vec::from_iter(batch.into_iter().map(encode_message));
        for (owner, payload) in node.runtime.compute(Priority::Critical, encode_batch).await {
            node.network
                .send(owner, Channel::Acknowledgement, payload.into());
        }
    }
}
