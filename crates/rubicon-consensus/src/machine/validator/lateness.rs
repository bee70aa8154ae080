//! Which validators this one reports as absent or late (`journal/decisions/consensus/leader-schedule.md`).
//!
//! A peer's *delay* is the round trip of its last probe, plus the time after a tick at which it says
//! that it votes. The first part shows its distance and its link, and the second its load. A peer that
//! understates its part only keeps its turns. Single samples suffice, because an exclusion needs the
//! reports of many validators.

use std::collections::{BTreeMap, VecDeque};

use rubicon_master::{Bitmap, TIMING};

use crate::machine::{context::Context, event::ProbeResult};

/// The own vote delay is the median of this many ticks.
const SAMPLE_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct Lateness {
    /// The delay of each peer that has answered its last probe.
    delays_ms: BTreeMap<u16, u64>,
    /// The times from the last ticks to this validator's votes, newest first.
    vote_delays_ms: VecDeque<u64>,
    sampled_tick_ms: u64,
}

impl Lateness {
    /// Samples the vote for a new tick, if there is one.
    pub fn record_vote(&mut self, context: &Context) {
        if let Some((tick_ms, voted_at_ms)) = context.voted_tick
            && std::mem::replace(&mut self.sampled_tick_ms, tick_ms) != tick_ms
        {
            let age_ms = context.now.chain_ms.saturating_sub(tick_ms);
            let delay_ms = age_ms.saturating_sub(context.now.monotonic_ms - voted_at_ms);
            self.vote_delays_ms.push_front(delay_ms);
            self.vote_delays_ms.truncate(SAMPLE_COUNT);
        }
    }

    pub fn get_vote_delay_ms(&self) -> u64 {
        find_median_ms(self.vote_delays_ms.iter().copied())
    }

    pub fn record_probe(&mut self, result: &ProbeResult) {
        match result.response {
            Some(response) if result.was_connected => {
                let delay_ms = result.round_trip_ms.saturating_add(response.vote_delay_ms);
                self.delays_ms.insert(result.leader, delay_ms);
            }
            _ => drop(self.delays_ms.remove(&result.leader)),
        }
    }

    /// The suspected validators, and those whose delays exceed the median by the margin. For one that is
    /// excluded in `window`, half of the margin suffices, so that a borderline case causes few updates.
    pub fn list_late_validators(&self, context: &Context, window: u64) -> Bitmap {
        let delays_ms = (self.delays_ms.iter()).filter(|&(&peer, _)| !context.is_suspected(peer));
        let delays_ms = delays_ms.map(|(_, &delay_ms)| delay_ms);
        let median_ms = find_median_ms(delays_ms.chain([self.get_vote_delay_ms()]));
        let is_late = |&peer: &u16| {
            let is_excluded = context.schedule.exclusions.is_excluded(window, peer);
            let margin_ms = TIMING.lateness_margin_ms >> u8::from(is_excluded);
            let delay_ms = self.delays_ms.get(&peer).copied().unwrap_or(0);
            context.is_suspected(peer) || delay_ms.saturating_sub(median_ms) > margin_ms
        };
        let validator_count = context.members.validator_nodes.len();
        let validators = (0..).take(validator_count).filter(is_late);
        Bitmap::new(validator_count, validators.map(usize::from))
    }
}

/// The lower median, or 0 without values.
fn find_median_ms(values_ms: impl Iterator<Item = u64>) -> u64 {
    let mut values_ms = Vec::from_iter(values_ms);
    values_ms.sort_unstable();
    let index = values_ms.len().saturating_sub(1) / 2;
    values_ms.get(index).copied().unwrap_or(0)
}
