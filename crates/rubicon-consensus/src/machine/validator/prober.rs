//! Probes of the next leaders. They identify the failed ones before their views begin, open the
//! connections to the others, and measure the delay that network and CPU load add to a round trip.
//! Each round also probes a few other validators, so that the lateness reports cover all.

use std::collections::{BTreeSet, VecDeque};

use rubicon_master::TIMING;
use rubicon_types::{MonotonicMs, compute_quorum};

use super::lateness::Lateness;
use crate::machine::{
    action::ConsensusAction,
    catch_up::request_update,
    context::Context,
    event::{ProbeResult, UpdatePurpose},
};

const PROBED_LEADER_COUNT: usize = 6;
/// The probed validators may be further away than a quorum.
const PROBE_ROUND_TRIPS: u64 = 2;

/// All times are on the monotonic clock.
#[derive(Default)]
pub(super) struct Prober {
    pub lateness: Lateness,
    /// The other validators that are due, and how many of them the next round takes beyond its share.
    sweep_queue: VecDeque<u16>,
    urgent_count: usize,
    /// The validators of the last round that are not about to lead.
    swept_validators: Vec<u16>,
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

    pub fn handle_results(&mut self, context: &mut Context, all_results: &[ProbeResult]) {
        self.is_probing = false;
        // Only the leaders are a fair sample of all validators.
        let mut results = all_results.to_vec();
        results.retain(|result| !self.swept_validators.contains(&result.leader));
        let (results, timeout_ms) = (&results, self.timeout_ms);
        let has_timed_out =
            |result: &&ProbeResult| result.response.is_none() && result.round_trip_ms >= timeout_ms;
        let timeout_count = results.iter().filter(has_timed_out).count();
        let voters = (results.iter()).filter(|result| result.is_voting());
        self.is_timeout_too_short =
            timeout_count > 0 && voters.count() < count_needed_peers(results);
        // If all are late, the cause is the timeout, and not any one leader.
        if timeout_count > 1 && timeout_count == results.len() {
            return;
        }
        for result in all_results {
            self.lateness.record_probe(result);
            let has_failed = match self.voting_round_count > 1 {
                true => !result.is_voting(),
                false => has_timed_out(&result),
            };
            if !has_failed || self.recent_voters.contains(&result.leader) {
                context.suspects.remove(&result.leader);
            } else if context.suspects.insert(result.leader) {
                self.prioritize_site(context, result.leader);
            }
        }

        if let Some(sample_ms) =
            find_quorum_round_trip_ms(results, !context.round_trip.has_sample())
        {
            context.round_trip.record_sample(sample_ms);
        }
        let allowance_s = context.round_trip.get_allowance_ms(PROBE_ROUND_TRIPS) as f64 / 1e3;
        metrics::gauge!("rubicon_master_timeout_slack_seconds").set(allowance_s);
    }

    /// Adds the site of `failed_validator` to the next round, because the whole site may have failed.
    fn prioritize_site(&mut self, context: &Context, failed_validator: u16) {
        let sites = &context.members.validator_sites;
        for (peer, site) in (0..).zip(sites).filter(|_| context.members.site_count > 1) {
            if *site == sites[usize::from(failed_validator)]
                && !context.is_suspected(peer)
                && !(self.sweep_queue.iter().take(self.urgent_count)).any(|&queued| queued == peer)
            {
                self.sweep_queue.retain(|&queued| queued != peer);
                self.sweep_queue.push_front(peer);
                self.urgent_count += 1;
            }
        }
    }

    /// The next leaders, and then the other validators that are due.
    fn select_validators(&mut self, context: &Context) -> Vec<u16> {
        let is_peer = |&validator: &u16| !context.members.is_local(validator);
        let list_peers =
            || (context.schedule.list_next_leaders(context.get_view() - 1)).filter(is_peer);
        let leaders = Vec::from_iter(list_peers().take(PROBED_LEADER_COUNT));
        if self.sweep_queue.is_empty() {
            self.sweep_queue = list_peers().skip(PROBED_LEADER_COUNT).collect();
        }
        let round_count = (TIMING.keepalive_interval_ms / TIMING.probe_interval_ms) as usize;
        let count = context.members.validator_nodes.len().div_ceil(round_count)
            + std::mem::take(&mut self.urgent_count);
        let swept = self.sweep_queue.drain(..count.min(self.sweep_queue.len()));
        self.swept_validators =
            (swept.filter(|peer| is_peer(peer) && !leaders.contains(peer))).collect();
        [leaders, self.swept_validators.clone()].concat()
    }

    pub fn make_decisions(&mut self, context: &mut Context, is_voting: bool) {
        self.lateness.record_vote(context);
        if !self.is_probing && context.poll_deadline(self.probe_at_ms) {
            self.is_probing = true;
            self.voting_round_count += u64::from(is_voting);
            self.recent_voters.clear();
            self.probe_at_ms = context.now.monotonic_ms + TIMING.probe_interval_ms;
            let leaders = self.select_validators(context);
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
            self.compare_at_ms = context.schedule_timeout(TIMING.head_comparison_interval_ms);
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
        .filter_map(|result| Some((!result.response?.is_voting, result.round_trip_ms)))
        .collect();
    answers.sort_unstable();
    answers.truncate(count_needed_peers(results));
    let round_trips_ms = answers.into_iter().map(|(_, round_trip_ms)| round_trip_ms);
    round_trips_ms.max()
}
