//! Decides when a validator abandons the current leader (`journal/decisions/consensus/anchored-timeouts.md`).
//!
//! A proposal is *due* when an honest leader would make it: once this validator has voted for most
//! blocks of a tick, and otherwise at the longest gap after its parent. The timeouts add margins to that
//! time, so they follow load and distance at once, and no leader can move them.

use std::collections::BTreeMap;

use rubicon_master::{MasterBlock, RoundTripEstimator, TIMING, VoteSubject};
use rubicon_types::MonotonicMs;

use super::{backoff::OptimisticBackoff, disk_allowance::DiskAllowance};

const PROPOSAL_ROUND_TRIPS: u64 = 2;
const NOTARIZATION_ROUND_TRIPS: u64 = 2;
/// Suspicion is ignored after this many views without a finalization, in case it is wrong.
const MAX_SKIPPED_VIEWS: u64 = 16;

/// A failed view adds 1 to the failure score, and a finalization removes this much. The score thus grows
/// only while over two thirds of the views fail. Byzantine validators lead at most half of them.
const FINALIZATION_SCORE: u64 = 2;
/// The score that adds the margins once more.
const SCORE_PER_FACTOR: u64 = 4;
const MAX_MARGIN_FACTOR: u64 = 4;
/// While blocks become final, the margins at most double, even if every leader fails in turn.
const MAX_RUNNING_SCORE: u64 = 2 * SCORE_PER_FACTOR - 2;

const RETRY_ROUND_TRIPS: u64 = 2;
/// The first attempt, counted from 0, at which a nullify vote goes to every validator.
const FIRST_BROADCAST_ATTEMPT: u64 = 4;
const ATTEMPTS_PER_BROADCAST: u64 = 10;

/// What the probes, the network and the shards report.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub is_leader_suspected: bool,
    /// Whether the validators that are reachable and have not abandoned the view are no quorum.
    pub lacks_quorum: bool,
    /// Whether so few are reachable that a few early nullify votes would prevent a finalization.
    pub has_bare_quorum: bool,
    pub round_trip: RoundTripEstimator,
    /// See [`Context::voted_tick`](crate::machine::context::Context::voted_tick).
    pub voted_tick: Option<(u64, MonotonicMs)>,
}

/// How to send a due nullify vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Routing {
    Collectors,
    Broadcast,
}

#[derive(Clone, Copy)]
struct ProposalTimes {
    arrived_at_ms: MonotonicMs,
    /// When it was due, if that was earlier. A late proposal thus gains no time for its votes.
    started_at_ms: MonotonicMs,
    /// The latest tick of its shard blocks, or 0.
    tick_ms: u64,
    is_optimistic: bool,
}

impl ProposalTimes {
    fn new(now_ms: MonotonicMs) -> Self {
        Self {
            arrived_at_ms: now_ms,
            started_at_ms: now_ms,
            tick_ms: 0,
            is_optimistic: false,
        }
    }
}

/// All times are on the monotonic clock.
pub(super) struct Pacemaker {
    view: u64,
    finalized_view: u64,
    finalized_at_ms: MonotonicMs,
    /// When the view was entered, or this validator began to vote in it.
    entered_at_ms: MonotonicMs,
    /// The proposal of each unfinalized view.
    proposals: BTreeMap<u64, ProposalTimes>,
    /// The proposal with whose certificate a view was last entered.
    parent: ProposalTimes,
    /// The view that is abandoned without waiting.
    abandoned_view: u64,
    failure_score: u64,
    attempt_count: u64,
    retry_at_ms: MonotonicMs,
    pub disk: DiskAllowance,
    pub backoff: OptimisticBackoff,
}

impl Pacemaker {
    pub fn new(now_ms: MonotonicMs) -> Self {
        Self {
            view: 1,
            finalized_view: 0,
            finalized_at_ms: now_ms,
            entered_at_ms: now_ms,
            proposals: BTreeMap::new(),
            parent: ProposalTimes::new(now_ms),
            abandoned_view: 0,
            failure_score: 0,
            attempt_count: 0,
            retry_at_ms: MonotonicMs::ZERO,
            disk: DiskAllowance::default(),
            backoff: OptimisticBackoff::default(),
        }
    }

    pub fn view(&self) -> u64 {
        self.view
    }

    /// Call it after the log's nullifications, which do not show whether their views were slow.
    pub fn reset_failure_score(&mut self) {
        self.failure_score = 0;
    }

    pub fn get_stalled_ms(&self, now_ms: MonotonicMs) -> u64 {
        now_ms - self.finalized_at_ms
    }

    /// Enters the view after that of `subject`, which has a certificate.
    pub fn enter_view(
        &mut self,
        subject: &VoteSubject,
        was_leader_suspected: bool,
        now_ms: MonotonicMs,
    ) {
        let is_nullified = matches!(subject, VoteSubject::Nullify(_));
        if !is_nullified {
            let times = self.proposals.get(&subject.view()).copied();
            self.parent = times.unwrap_or(ProposalTimes::new(now_ms));
        }
        // A notarization that follows a timeout shows as well that the margins are too short.
        if is_nullified || self.attempt_count > 0 {
            self.disk.handle_failed_view(now_ms);
            if (self.proposals.get(&subject.view())).is_some_and(|times| times.is_optimistic) {
                self.backoff.record_failure(subject.view());
            }
            let score = self.failure_score + u64::from(!was_leader_suspected);
            self.failure_score = score.min(MAX_MARGIN_FACTOR * SCORE_PER_FACTOR - 1);
        }
        (self.view, self.entered_at_ms) = (subject.view() + 1, now_ms);
        (self.attempt_count, self.retry_at_ms) = (0, MonotonicMs::ZERO);
        self.disk.timed_out_at_ms = None;
    }

    /// Gives the leader the longest gap between blocks, because this validator has just begun to vote.
    pub fn restart_timeout(&mut self, now_ms: MonotonicMs) {
        (self.entered_at_ms, self.parent) = (now_ms, ProposalTimes::new(now_ms));
    }

    pub fn handle_finalization(&mut self, view: u64, now_ms: MonotonicMs) {
        let proposal = self.proposals.get(&view);
        (self.disk).handle_finalization(proposal.map_or(0, |times| now_ms - times.arrived_at_ms));
        (self.finalized_view, self.finalized_at_ms) = (view, now_ms);
        self.failure_score =
            (self.failure_score.saturating_sub(FINALIZATION_SCORE)).min(MAX_RUNNING_SCORE);
        self.proposals = self.proposals.split_off(&(view + 1));
    }

    /// Returns whether `block` is the first proposal of `view`.
    pub fn handle_proposal(
        &mut self,
        view: u64,
        block: &MasterBlock,
        conditions: Conditions,
        now_ms: MonotonicMs,
    ) -> bool {
        let is_first = view > self.finalized_view && !self.proposals.contains_key(&view);
        if is_first {
            let ticks_ms = block.headers.iter().map(|entry| entry.header.chain_time_ms);
            let times = ProposalTimes {
                arrived_at_ms: now_ms,
                started_at_ms: match view == self.view {
                    true => self.get_due_time_ms(conditions).min(now_ms),
                    false => now_ms,
                },
                tick_ms: ticks_ms.max().unwrap_or(0),
                is_optimistic: !block.tick_votes.optimistic_indexes.is_empty(),
            };
            self.proposals.insert(view, times);
        }
        is_first
    }

    pub fn abandon_view(&mut self, view: u64) {
        if view == self.view {
            self.abandoned_view = view;
        }
    }

    /// When the proposal of the current view is due.
    fn get_due_time_ms(&self, conditions: Conditions) -> MonotonicMs {
        let parent = self.parent;
        let voted_at_ms = (conditions.voted_tick)
            .filter(|&(tick_ms, at_ms)| tick_ms > parent.tick_ms && at_ms > parent.arrived_at_ms)
            .map_or(MonotonicMs::MAX, |(_, voted_at_ms)| voted_at_ms);
        (voted_at_ms.min(parent.arrived_at_ms + TIMING.max_block_gap_ms))
            .max(self.get_earliest_start_ms())
    }

    /// No timeout starts before the view, or before the parent's finalization, which shows that a quorum
    /// has ended the sync that its next votes wait for.
    fn get_earliest_start_ms(&self) -> MonotonicMs {
        self.entered_at_ms.max(self.finalized_at_ms)
    }

    /// When the next nullify vote for the current view is due.
    pub fn get_deadline_ms(&self, conditions: Conditions) -> MonotonicMs {
        if self.abandoned_view == self.view || self.attempt_count > 0 {
            return self.retry_at_ms;
        }
        let is_suspected =
            conditions.is_leader_suspected && self.view - self.finalized_view <= MAX_SKIPPED_VIEWS;
        let (start_ms, margin_ms, round_trip_count) = match self.proposals.get(&self.view) {
            Some(times) => (
                times.started_at_ms.max(self.get_earliest_start_ms()),
                TIMING.proposal_margin_ms + TIMING.notarization_margin_ms,
                PROPOSAL_ROUND_TRIPS + NOTARIZATION_ROUND_TRIPS,
            ),
            // No slower network makes a failed leader propose.
            None if is_suspected => return self.entered_at_ms + TIMING.suspect_timeout_ms,
            None => (
                self.get_due_time_ms(conditions),
                TIMING.proposal_margin_ms,
                PROPOSAL_ROUND_TRIPS,
            ),
        };
        let factor =
            (1 + self.failure_score / SCORE_PER_FACTOR) << u8::from(conditions.has_bare_quorum);
        // Slow votes are no reason to wait in a view that cannot be finalized.
        let disk_allowance_ms = match is_suspected || conditions.lacks_quorum {
            true => 0,
            false => self.disk.get_allowance_ms(),
        };
        let network_allowance_ms = conditions.round_trip.get_allowance_ms(round_trip_count);
        start_ms
            + margin_ms * factor.min(MAX_MARGIN_FACTOR)
            + network_allowance_ms.max(disk_allowance_ms)
    }

    /// Returns how to send a nullify vote for the current view, if one is due.
    pub fn poll_nullify(&mut self, conditions: Conditions, now_ms: MonotonicMs) -> Option<Routing> {
        if now_ms < self.get_deadline_ms(conditions) {
            return None;
        }
        let is_broadcast = self.attempt_count % ATTEMPTS_PER_BROADCAST == FIRST_BROADCAST_ATTEMPT;
        self.attempt_count += 1;
        self.disk.timed_out_at_ms.get_or_insert(now_ms);
        let allowance_ms = conditions.round_trip.get_allowance_ms(RETRY_ROUND_TRIPS);
        self.retry_at_ms = now_ms + TIMING.nullify_interval_ms + allowance_ms;
        Some(match is_broadcast {
            true => Routing::Broadcast,
            false => Routing::Collectors,
        })
    }
}
