//! Stops an owner from streaming payments faster than its verifiers check the signatures.
//!
//! A verifier whose checks queue for too long asks the owner to pause, and to resume once that
//! shard's checks are done. Admission waits while the paused verifiers could block a certificate.
//! A committee that keeps up sends nothing (`journal/overload.md`).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rubicon_master::compute_quorum;
use rubicon_runtime::Priority;
use rubicon_types::{Hash, ShardId, TICK_MS, encode};

use crate::{protocol::FLOW_CHANNEL, shard::Shard};

/// The queueing delay of signature checks at which a verifier asks for a pause.
const MAX_CHECK_DELAY_MS: u64 = 100;
/// A verifier that is further behind the master chain checks no signatures ahead of a proposal.
const MAX_CHECK_LAG_BLOCKS: u64 = 1;
/// A pause ends by itself after this long, in case the message that ends it is lost.
const PAUSE_TIMEOUT_MS: u64 = TICK_MS;

/// From a verifier to a shard's owner.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FlowMessage {
    pub shard: ShardId,
    pub is_paused: bool,
}

/// A verifier process's unfinished signature checks, each with the time at which it was queued.
#[derive(Default)]
pub(crate) struct CheckQueue(Mutex<BTreeSet<(u64, Hash)>>);

#[derive(Default)]
pub(crate) struct FlowState {
    /// On a verifier: this shard's unfinished checks.
    check_count: usize,
    /// On a verifier: when it last asked for a pause that it has not ended.
    paused_at_ms: Option<u64>,
    /// On a collator: the end of each validator's pause.
    pauses: BTreeMap<u16, u64>,
}

impl Shard {
    /// Checks the signatures of the live batch `hash` in the background.
    pub fn start_signature_check(self: &Arc<Self>, hash: Hash) {
        let now_ms = self.process.runtime.now_ms();
        let is_behind = {
            let mut checks = self.process.checks.0.lock();
            checks.insert((now_ms, hash));
            checks
                .first()
                .is_some_and(|(queued_at_ms, _)| queued_at_ms + MAX_CHECK_DELAY_MS < now_ms)
        };
        let mut flow = self.flow.lock();
        flow.check_count += 1;
        if is_behind
            && flow
                .paused_at_ms
                .is_none_or(|at_ms| at_ms + PAUSE_TIMEOUT_MS / 2 < now_ms)
        {
            flow.paused_at_ms = Some(now_ms);
            metrics::counter!("rubicon_flow_pauses_total").increment(1);
            self.send_flow_message(true);
        }
        drop(flow);
        let shard = self.clone();
        // The job starts at once. It does nothing if the batch became final or expired meanwhile,
        // so a verifier that is behind the quorum does not fall further behind.
        drop(self.process.runtime.compute(Priority::Background, move || {
            let master_final_height = shard.read_master_entry(|entry| entry.header.height);
            if master_final_height <= shard.final_height() + MAX_CHECK_LAG_BLOCKS {
                shard
                    .batches
                    .get(&hash)
                    .map(|batch| batch.verify_signatures());
            }
            shard.process.checks.0.lock().remove(&(now_ms, hash));
            let mut flow = shard.flow.lock();
            flow.check_count -= 1;
            if flow.check_count == 0 && flow.paused_at_ms.take().is_some() {
                shard.send_flow_message(false);
            }
        }));
    }

    fn send_flow_message(&self, is_paused: bool) {
        if let Some(owner) = self.find_current_owner() {
            let message = encode(&FlowMessage {
                shard: self.id,
                is_paused,
            });
            self.process
                .network
                .send(owner, FLOW_CHANNEL, message.into());
        }
    }

    /// Publishes until when the validators that have not asked for a pause are short of a quorum.
    pub fn handle_flow_message(&self, validator: u16, message: &FlowMessage) {
        let mut flow = self.flow.lock();
        match message.is_paused {
            true => flow
                .pauses
                .insert(validator, self.process.runtime.now_ms() + PAUSE_TIMEOUT_MS),
            false => flow.pauses.remove(&validator),
        };
        let member_count = self.process.committees.get_members(self.id).len();
        let mut ends_ms: Vec<u64> = flow.pauses.values().copied().collect();
        ends_ms.sort_unstable();
        let blocking_end_ms = ends_ms
            .iter()
            .nth_back(member_count - compute_quorum(member_count));
        let paused_until_ms = blocking_end_ms.copied().unwrap_or(0);
        self.status.send_if_modified(|status| {
            std::mem::replace(&mut status.paused_until_ms, paused_until_ms) != paused_until_ms
        });
    }
}
