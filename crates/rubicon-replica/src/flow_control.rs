//! Stops an owner from streaming payments faster than its verifiers check the signatures.
//!
//! A verifier whose checks queue for too long asks the owner to pause, and to resume once that
//! shard's checks are done. Admission waits while the paused verifiers could block a certificate.
//! A committee that keeps up sends nothing (`journal/overload.md`).

use std::{cmp::Reverse, collections::BTreeMap};

use borsh::{BorshDeserialize, BorshSerialize};
use rubicon_types::{ShardId, TICK_MS};

use crate::{protocol::FLOW_CHANNEL, shard::Shard};

/// The queueing delay of signature checks at which a verifier asks for a pause.
const MAX_CHECK_DELAY_MS: u64 = 100;
/// A pause ends by itself after this long, in case the message that ends it is lost.
const PAUSE_TIMEOUT_MS: u64 = TICK_MS;

/// From a verifier to a shard's owner.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FlowMessage {
    pub shard: ShardId,
    pub is_paused: bool,
}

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
    /// Counts a new check, and asks for a pause if the process's oldest unfinished one is overdue.
    pub fn record_queued_check(&self, oldest_queued_at_ms: u64, now_ms: u64) {
        let mut flow = self.flow.lock();
        flow.check_count += 1;
        if oldest_queued_at_ms + MAX_CHECK_DELAY_MS < now_ms
            && flow
                .paused_at_ms
                .is_none_or(|at_ms| at_ms + PAUSE_TIMEOUT_MS / 2 < now_ms)
        {
            flow.paused_at_ms = Some(now_ms);
            metrics::counter!("rubicon_flow_pauses_total").increment(1);
            self.send_flow_message(true);
        }
    }

    /// Ends the pause after this shard's last check.
    pub fn record_finished_check(&self) {
        let mut flow = self.flow.lock();
        flow.check_count -= 1;
        if flow.check_count == 0 && flow.paused_at_ms.take().is_some() {
            self.send_flow_message(false);
        }
    }

    fn send_flow_message(&self, is_paused: bool) {
        let shard = self.id;
        self.send_to_owner(FLOW_CHANNEL, &FlowMessage { shard, is_paused });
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
        let blocking_end = self.find_blocking_value(flow.pauses.values().copied().map(Reverse));
        let paused_until_ms = blocking_end.map_or(0, |Reverse(end_ms)| end_ms);
        self.status.send_if_modified(|status| {
            std::mem::replace(&mut status.paused_until_ms, paused_until_ms) != paused_until_ms
        });
    }
}
