//! Probes of the next leaders. They identify the failed ones before their views begin, open the
//! connections to the others, and measure the delay that network and CPU load add to a round trip.

use std::collections::BTreeSet;

use rubicon_master::TIMING;
use rubicon_types::{MonotonicMs, compute_quorum};

use crate::machine::{
    action::ConsensusAction,
    catch_up::request_update,
    context::Context,
    event::{ProbeResult, UpdatePurpose},
};

const PROBED_LEADER_COUNT: usize = 6;
const COMPARISON_INTERVAL_MS: u64 = 1_000;
/// The probed validators may be further away than a quorum.
const PROBE_ROUND_TRIPS: u64 = 2;

/// All times are on the monotonic clock.
#[derive(Default)]
pub(super) struct Prober {
    /// The validators that have voted since the last round of probes began. Their results are outdated.
    recent_voters: BTreeSet<u16>,
    is_probing: bool,
    /// The rounds that have begun since this validator votes. During the first, the others may still be starting.
    voting_round_count: u64,
    probe_at_ms: MonotonicMs,
    /// The timeout of the last round of probes, and whether a peer that a quorum needs reached it.
    timeout_ms: u64,
    is_timeout_too_short: bool,
    /// The head's height at the start of the current comparison interval, and the interval's end.
    compared_height: Option<u64>,
    compare_at_ms: MonotonicMs,
}

impl Prober {
    /// Whether a peer that a quorum needs did not answer the last round of probes in time.
    pub fn has_quorum_timed_out(&self) -> bool {
        self.is_timeout_too_short
    }

    pub fn clear_suspicion(&mut self, context: &mut Context, validator: u16) {
        context.suspects.remove(&validator);
        self.recent_voters.insert(validator);
    }

    pub fn handle_results(&mut self, context: &mut Context, results: &[ProbeResult]) {
        self.is_probing = false;
        let has_timed_out = |result: &&ProbeResult| {
            result.is_voting.is_none() && result.round_trip_ms >= self.timeout_ms
        };
        let timeout_count = results.iter().filter(has_timed_out).count();
        let voters = (results.iter()).filter(|result| result.is_voting == Some(true));
        self.is_timeout_too_short =
            timeout_count > 0 && voters.count() < count_needed_peers(results);
        // If all are late, the cause is the timeout, and not any one leader.
        if timeout_count > 1 && timeout_count == results.len() {
            return;
        }
        context.suspects = (results.iter())
            .filter(|result| match self.voting_round_count > 1 {
                true => result.is_voting != Some(true),
                false => has_timed_out(result),
            })
            .map(|result| result.leader)
            .filter(|leader| !self.recent_voters.contains(leader))
            .collect();

        if let Some(sample_ms) =
            find_quorum_round_trip_ms(results, !context.round_trip.has_sample())
        {
            context.round_trip.record_sample(sample_ms);
        }
        let allowance_s = context.round_trip.get_allowance_ms(PROBE_ROUND_TRIPS) as f64 / 1e3;
        metrics::gauge!("rubicon_master_timeout_slack_seconds").set(allowance_s);
    }

    pub fn make_decisions(&mut self, context: &mut Context, is_voting: bool) {
        if !self.is_probing && context.poll_deadline(self.probe_at_ms) {
            self.is_probing = true;
            self.voting_round_count += u64::from(is_voting);
            self.recent_voters.clear();
            self.probe_at_ms = context.now.monotonic_ms + TIMING.probe_interval_ms;
            let members = &context.members;
            let leaders = (members.schedule.list_next_leaders(context.get_view() - 1))
                .filter(|&leader| !members.is_local(leader))
                .take(PROBED_LEADER_COUNT)
                .collect();
            // Only an answer measures the delay, so the timeout doubles until enough arrive.
            let backoff_ms = u64::from(self.is_timeout_too_short) * 2 * self.timeout_ms;
            self.timeout_ms = backoff_ms.clamp(
                TIMING.probe_timeout_ms + context.round_trip.get_allowance_ms(PROBE_ROUND_TRIPS),
                TIMING.probe_timeout_ms + TIMING.max_round_trip_allowance_ms,
            );
            context.push_action(ConsensusAction::ProbeLeaders {
                leaders,
                timeout_ms: self.timeout_ms,
            });
        }
        // While the head stands still, it is compared with a peer's. The others may be on a fork
        // whose views are so low that this validator ignores their messages.
        if context.poll_deadline(self.compare_at_ms) {
            self.compare_at_ms = context.schedule_timeout(COMPARISON_INTERVAL_MS);
            if self.compared_height.replace(context.get_height()) == self.compared_height {
                let peer = context.select_peer(None);
                request_update(context, peer, UpdatePurpose::Comparison);
            }
        }
    }
}

/// The number of peers in a quorum of this validator and the probed ones.
fn count_needed_peers(results: &[ProbeResult]) -> usize {
    compute_quorum(results.len() + 1) - 1
}

/// The round trip that completes a quorum. A new connection's first probe also measures its handshake,
/// so it counts only `without_estimate`.
fn find_quorum_round_trip_ms(results: &[ProbeResult], without_estimate: bool) -> Option<u64> {
    let mut answers: Vec<_> = (results.iter())
        .filter(|result| result.was_connected || without_estimate)
        .filter_map(|result| Some((!result.is_voting?, result.round_trip_ms)))
        .collect();
    answers.sort_unstable();
    answers.truncate(count_needed_peers(results));
    let round_trips_ms = answers.into_iter().map(|(_, round_trip_ms)| round_trip_ms);
    round_trips_ms.max()
}
