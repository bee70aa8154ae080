//! Measures how long this process's batches wait for its links.

use std::collections::{BTreeSet, VecDeque};

use parking_lot::Mutex;
use rubicon_network::{SendProgress, SendState};
use rubicon_shard::window::UplinkMeter;
use rubicon_types::{MonotonicMs, ShardId, TICK_MS};

/// Further batches are not measured. The oldest ones already show the backlog.
const MAX_UNSENT_BATCHES: usize = 1024;

#[derive(Default)]
pub(crate) struct Uplink(Mutex<State>);

#[derive(Default)]
struct State {
    meter: UplinkMeter,
    /// Each batch with its total work, oldest first.
    unsent: VecDeque<(SendProgress, u64)>,
    /// The time, shard and total work of the last tick's batches, oldest first.
    recent: VecDeque<(MonotonicMs, ShardId, u64)>,
}

impl Uplink {
    pub fn add_batch(
        &self,
        now_ms: MonotonicMs,
        shard: ShardId,
        progress: SendProgress,
        work: u64,
    ) {
        let State { unsent, recent, .. } = &mut *self.0.lock();
        recent.push_back((now_ms, shard, work));
        if unsent.len() < MAX_UNSENT_BATCHES {
            unsent.push_back((progress, work));
        }
    }

    /// The limit on the total work of the externals in a block of `shard`, or `u64::MAX`. The shard gets
    /// what the process's other shards leave of the link, and at least an equal share.
    pub fn get_limit(&self, now_ms: MonotonicMs, shard: ShardId) -> u64 {
        let state = &mut *self.0.lock();
        (state.recent).retain(|(added_at_ms, ..)| now_ms < *added_at_ms + TICK_MS);
        let limit = state.compute_link_limit(now_ms);
        if limit == u64::MAX {
            return limit;
        }
        let others = state.recent.iter().filter(|entry| entry.1 != shard);
        let other_count = BTreeSet::from_iter(others.clone().map(|entry| entry.1)).len() as u64;
        (limit.saturating_sub(others.map(|entry| entry.2).sum())).max(limit / (other_count + 1))
    }
}

impl State {
    fn compute_link_limit(&mut self, now_ms: MonotonicMs) -> u64 {
        let Self { meter, unsent, .. } = self;
        let states = unsent.iter().map(|(progress, _)| progress.get_state());
        let states = Vec::from_iter(states);
        // A batch that a later one has overtaken waits for its recipients, not for the uplink.
        let ended_count = (states.iter())
            .rposition(|state| matches!(state, SendState::Sent(..)))
            .map_or(0, |index| index + 1);
        let mut states = states.into_iter();
        let (mut index, mut oldest_queued_at_ms) = (0, None);
        unsent.retain(|(_, work)| {
            index += 1;
            match states.next() {
                Some(SendState::Sent(queued_at_us, sent_at_us)) => {
                    meter.record_batch(queued_at_us.to_ms(), sent_at_us.to_ms(), *work);
                    false
                }
                Some(SendState::Queued(queued_at_us)) if index > ended_count => {
                    oldest_queued_at_ms.get_or_insert(queued_at_us.to_ms());
                    true
                }
                state => state == Some(SendState::Starting),
            }
        });
        meter.get_limit(now_ms, oldest_queued_at_ms)
    }
}
