//! Decides when a validator abandons the current leader.

use std::collections::BTreeMap;

use rubicon_master::PROPOSAL_DEADLINE_MS;
use rubicon_types::{MonotonicMs, TICK_MS};

use crate::schedule::compute_term_start;

/// From a finalization to the next proposal: the longest regular gap, plus slack.
const PROPOSAL_TIMEOUT_MS: u64 = TICK_MS + PROPOSAL_DEADLINE_MS + 250;
/// From a nullification to the new leader's proposal, which it makes at once.
const FIRST_PROPOSAL_TIMEOUT_MS: u64 = 400;
/// Replaces the two timeouts above while the leader is suspected.
const SUSPECT_TIMEOUT_MS: u64 = 30;
/// From a proposal to its finalization.
const FINALIZATION_TIMEOUT_MS: u64 = 800;
/// Suspicion is ignored after this many terms without a finalization, in case it is wrong.
const MAX_SKIPPED_TERMS: u64 = 16;
const MAX_TIMEOUT_FACTOR: u64 = 4;
/// A proposal, a notarize vote and a finalize vote each wait for a sync, which can queue behind another.
const VOTE_DELAYS_PER_SLACK: u64 = 6;
/// The ordinary timeouts cover a shorter time from a vote to its certificate.
const MIN_VOTE_DELAY_MS: u64 = 500;
const MAX_VOTE_SLACK_MS: u64 = 120_000;
/// The ordinary timeouts cover shorter syncs.
const MIN_SLOW_SYNC_MS: u64 = 150;
/// The peers' syncs may be slower than the local ones.
const SYNCS_PER_SLACK: u64 = 3;
/// It bounds what one stall of the local disk adds to the replacement of a leader.
const MAX_SYNC_SLACK_MS: u64 = 3_000;

const RETRY_INTERVAL_MS: u64 = 200;
/// The first attempt, counted from 0, at which a nullify vote goes to every validator.
const FIRST_BROADCAST_ATTEMPT: u64 = 4;
const ATTEMPTS_PER_BROADCAST: u64 = 10;

/// What the probes and the network report.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub is_leader_suspected: bool,
    /// Whether the validators that are reachable and have not abandoned the view are no quorum.
    pub lacks_quorum: bool,
    /// Added to every timeout.
    pub slack_ms: u64,
}

/// How to send a due nullify vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Routing {
    Collectors,
    Broadcast,
}

/// All times are on the monotonic clock.
pub(super) struct Pacemaker {
    view: u64,
    finalized_view: u64,
    finalized_at_ms: MonotonicMs,
    /// The last finalization, nullification or start of voting.
    progress_at_ms: MonotonicMs,
    /// The arrival time of each unfinalized view's proposal.
    proposed_at_ms: BTreeMap<u64, MonotonicMs>,
    /// The view that is abandoned without waiting.
    abandoned_view: u64,
    /// The terms nullified since the last finalization, and those among them whose leader was not suspected.
    nullified_term_count: u64,
    slow_term_count: u64,
    attempt_count: u64,
    retry_at_ms: MonotonicMs,
    /// When the first nullify vote of the current view was due.
    timed_out_at_ms: Option<MonotonicMs>,
    /// The time from that vote to the nullification, in the last terms since a finalization.
    /// Several are kept, because an outage makes one of them long.
    vote_delays_ms: [u64; 3],
    vote_slack_ms: u64,
    /// The durations of the last local syncs.
    syncs_ms: [u64; 4],
}

impl Pacemaker {
    pub fn new(now_ms: MonotonicMs) -> Self {
        Self {
            view: 1,
            finalized_view: 0,
            finalized_at_ms: now_ms,
            progress_at_ms: now_ms,
            proposed_at_ms: BTreeMap::new(),
            abandoned_view: 0,
            nullified_term_count: 0,
            slow_term_count: 0,
            attempt_count: 0,
            retry_at_ms: MonotonicMs::ZERO,
            timed_out_at_ms: None,
            vote_delays_ms: [0; 3],
            vote_slack_ms: 0,
            syncs_ms: [0; 4],
        }
    }

    pub fn view(&self) -> u64 {
        self.view
    }

    /// The extension of the timeouts while a quorum's votes are slow, as they are with a slow disk.
    /// Probes do not measure that. The local syncs show it without any failed term if all disks are slow.
    pub fn get_vote_slack_ms(&self) -> u64 {
        let slow_syncs_ms =
            (self.syncs_ms.into_iter()).filter(|&time_ms| time_ms >= MIN_SLOW_SYNC_MS);
        let sync_slack_ms = SYNCS_PER_SLACK * slow_syncs_ms.max().unwrap_or(0);
        self.vote_slack_ms.max(sync_slack_ms.min(MAX_SYNC_SLACK_MS))
    }

    pub fn record_sync(&mut self, duration_ms: u64) {
        self.syncs_ms.rotate_right(1);
        self.syncs_ms[0] = duration_ms;
    }

    /// Forgets the vote slack and its measurements. Call it when the network explains the delays.
    pub fn discard_vote_delays(&mut self) {
        (self.timed_out_at_ms, self.vote_delays_ms) = (None, [0; 3]);
        self.vote_slack_ms = 0;
    }

    /// Call it after the log's nullifications, which do not show whether their terms were slow.
    pub fn reset_timeout_factor(&mut self) {
        self.slow_term_count = 0;
    }

    pub fn get_stalled_ms(&self, now_ms: MonotonicMs) -> u64 {
        now_ms - self.finalized_at_ms
    }

    pub fn enter_view(&mut self, view: u64) {
        (self.view, self.attempt_count, self.retry_at_ms) = (view, 0, MonotonicMs::ZERO);
        self.timed_out_at_ms = None;
    }

    pub fn restart_timeout(&mut self, now_ms: MonotonicMs) {
        self.progress_at_ms = now_ms;
    }

    pub fn handle_finalization(&mut self, view: u64, now_ms: MonotonicMs) {
        let latency_ms = (self.proposed_at_ms.get(&view)).map_or(0, |&time_ms| now_ms - time_ms);
        self.vote_slack_ms = (4 * latency_ms).clamp(self.vote_slack_ms / 2, self.vote_slack_ms);
        self.vote_delays_ms.fill(0);
        self.finalized_view = view;
        (self.finalized_at_ms, self.progress_at_ms) = (now_ms, now_ms);
        (self.nullified_term_count, self.slow_term_count) = (0, 0);
        self.proposed_at_ms = self.proposed_at_ms.split_off(&(view + 1));
    }

    pub fn handle_nullification(&mut self, was_leader_suspected: bool, now_ms: MonotonicMs) {
        self.progress_at_ms = now_ms;
        self.vote_delays_ms.rotate_right(1);
        self.vote_delays_ms[0] = self.timed_out_at_ms.map_or(0, |time_ms| now_ms - time_ms);
        if let Some(delay_ms @ MIN_VOTE_DELAY_MS..) = self.vote_delays_ms.into_iter().min() {
            self.vote_slack_ms =
                (VOTE_DELAYS_PER_SLACK * delay_ms).clamp(self.vote_slack_ms, MAX_VOTE_SLACK_MS);
        }
        self.nullified_term_count += 1;
        self.slow_term_count += u64::from(!was_leader_suspected);
    }

    /// Returns whether this is the first proposal of `view`.
    pub fn handle_proposal(&mut self, view: u64, now_ms: MonotonicMs) -> bool {
        let is_first = view > self.finalized_view && !self.proposed_at_ms.contains_key(&view);
        if is_first {
            self.proposed_at_ms.insert(view, now_ms);
        }
        is_first
    }

    pub fn abandon_view(&mut self, view: u64) {
        if view == self.view {
            self.abandoned_view = view;
        }
    }

    /// When the next nullify vote for the current view is due.
    pub fn get_deadline_ms(&self, conditions: Conditions) -> MonotonicMs {
        if self.abandoned_view == self.view || self.attempt_count > 0 {
            return self.retry_at_ms;
        }
        let factor = (1 + self.slow_term_count / 2).min(MAX_TIMEOUT_FACTOR);
        let oldest_proposal = (self.proposed_at_ms)
            .range(compute_term_start(self.view)..=self.view)
            .next();
        let is_suspected =
            conditions.is_leader_suspected && self.nullified_term_count < MAX_SKIPPED_TERMS;
        let deadline_ms = if let Some((_, &proposed_at_ms)) = oldest_proposal {
            proposed_at_ms.max(self.progress_at_ms) + FINALIZATION_TIMEOUT_MS * factor
        } else if is_suspected {
            // No slower network makes a failed leader propose.
            return self.progress_at_ms + SUSPECT_TIMEOUT_MS;
        } else if self.nullified_term_count > 0 {
            self.progress_at_ms + FIRST_PROPOSAL_TIMEOUT_MS * factor
        } else {
            self.progress_at_ms + PROPOSAL_TIMEOUT_MS
        };
        // Slow votes are no reason to wait in a view that cannot be finalized.
        let vote_slack_ms = match is_suspected || conditions.lacks_quorum {
            true => 0,
            // Within a term, a proposal's sync overlaps those of its parent's finalization.
            false if oldest_proposal.is_none() && self.view != compute_term_start(self.view) => {
                self.vote_slack_ms
            }
            false => self.get_vote_slack_ms(),
        };
        deadline_ms + conditions.slack_ms.max(vote_slack_ms)
    }

    /// Returns how to send a nullify vote for the current view, if one is due.
    pub fn poll_nullify(&mut self, conditions: Conditions, now_ms: MonotonicMs) -> Option<Routing> {
        if now_ms < self.get_deadline_ms(conditions) {
            return None;
        }
        let is_broadcast = self.attempt_count % ATTEMPTS_PER_BROADCAST == FIRST_BROADCAST_ATTEMPT;
        self.attempt_count += 1;
        self.timed_out_at_ms.get_or_insert(now_ms);
        self.retry_at_ms = now_ms + RETRY_INTERVAL_MS + conditions.slack_ms / 4;
        Some(match is_broadcast {
            true => Routing::Broadcast,
            false => Routing::Collectors,
        })
    }
}
