//! A verifier process's votes: one tick vote to the leader, and acknowledgements to the owners.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use rubicon_master::VoteSigner;
use rubicon_runtime::Priority;
use rubicon_types::{Header, NodeId, Role, ShardId, TICK_MS, encode};
use tokio::sync::Notify;

use crate::{
    chain::Chain,
    message::{ACKNOWLEDGEMENT_CHANNEL, Acknowledgement, TICK_CHANNEL, TickMessage},
};

/// How long after its tick a block is acknowledged. Most are final by then and need no signature of
/// their own, and the owner of any other still has a certificate before the next tick.
pub const ACKNOWLEDGEMENT_DELAY_MS: u64 = 400;
/// An unchanged grant is repeated after this long.
const GRANT_INTERVAL_MS: u64 = 3_000;
/// A grant counts as unchanged while it differs from the last one sent by at most one part in this many.
const GRANT_TOLERANCE_DIVISOR: u64 = 8;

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
    grant: u64,
    stored_at_ms: u64,
}

impl Report {
    fn get_due_time_ms(&self) -> u64 {
        self.header.chain_time_ms.min(self.stored_at_ms) + ACKNOWLEDGEMENT_DELAY_MS
    }

    fn repeats_grant(&self, sent: &Self) -> bool {
        self.owner == sent.owner
            && self.grant.abs_diff(sent.grant) <= sent.grant / GRANT_TOLERANCE_DIVISOR
            && self.stored_at_ms.abs_diff(sent.stored_at_ms) < GRANT_INTERVAL_MS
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

    /// Votes for `header`, and tells `owner` the work that this process grants the shard. The caller
    /// must have re-executed the block, checked its signatures and stored it durably. A repeated
    /// call repeats the acknowledgement.
    pub fn report_stored_block(&self, header: &Header, owner: NodeId, grant: u64) {
        let (chain, node) = (&self.0.chain, &self.0.chain.node);
        let hash = header.hash();
        (chain.stored_blocks.lock()).insert_block(header.clone(), hash, node.monotonic_ms());
        self.0.vote_change.notify_one();
        let report = Report {
            header: header.clone(),
            owner,
            grant,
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
            TICK_CHANNEL,
            &TickMessage::Vote { vote, voted_at_ms },
        );
        node.record_step("vote_sent", tick_ms);
    }

    async fn send_acknowledgements(self: Arc<Self>) {
        let (chain, node) = (&self.chain, &self.chain.node);
        let mut sent_reports = BTreeMap::new();
        while !chain.is_halted() {
            let now_ms = node.runtime.now_ms();
            let is_due = |_: &ShardId, report: &mut Report| report.get_due_time_ms() <= now_ms;
            let due_reports: Vec<_> = self.reports.lock().extract_if(.., is_due).collect();
            let state = chain.get_head().state;
            let mut batch = Vec::new();
            for (shard, report) in due_reports {
                let needs_vote = !state.has_final_height(shard, report.header.height);
                let sent: Option<&Arc<Report>> = sent_reports.get(&shard);
                if needs_vote || !sent.is_some_and(|sent| report.repeats_grant(sent)) {
                    let report = Arc::new(report);
                    sent_reports.insert(shard, Arc::clone(&report));
                    batch.push((report, needs_vote));
                }
            }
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

    /// Acknowledges each report, with a vote if its flag is set.
    async fn send_batch(&self, batch: Vec<(Arc<Report>, bool)>) {
        let (node, signer) = (&self.chain.node, self.signer.clone());
        let encode_message = move |(report, needs_vote): (Arc<Report>, bool)| {
            metrics::counter!("rubicon_master_fallback_votes_total").increment(needs_vote.into());
            let message = Acknowledgement {
                shard: report.header.shard,
                block_hash: report.header.hash(),
                grant: report.grant,
                stored_at_ms: report.stored_at_ms,
                vote: needs_vote.then(|| signer.sign(&report.header)),
            };
            (report.owner, encode(&message))
        };
        let encode_batch = move || Vec::from_iter(batch.into_iter().map(encode_message));
        for (owner, payload) in node.runtime.compute(Priority::Critical, encode_batch).await {
            node.network
                .send(owner, ACKNOWLEDGEMENT_CHANNEL, payload.into());
        }
    }
}
