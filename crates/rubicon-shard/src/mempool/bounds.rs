//! The `min_next_sequence` with which an external was submitted, for its copies on other sessions.
//!
//! A bound is not signed, so a copy without it would skip the predecessors that its stream still resends.
//! A copy can also arrive before its original, so it waits if its sender has just sent ordered externals.

use foldhash::HashMap;
use rubicon_types::{Address, Hash, MonotonicMs};

use super::candidate::{Candidate, SessionId};

/// How long a bound applies after it was last stated. It outlasts its session, because the stream may
/// be reconnecting, and ends because its predecessor may have been given up.
const BOUND_LIFETIME_MS: u64 = 60_000;
/// How long after a sender's last ordered external another session's external without a bound waits
/// for a gap to be filled. It is half of a payment's default lifetime.
const ORDERED_SENDER_WAIT_MS: u64 = 15_000;
/// Further senders are not recorded.
const MAX_ORDERED_SENDER_COUNT: usize = 7 << 13;
/// A table of 2^17 buckets holds this many entries, in 7 MiB.
const MAX_BOUND_COUNT: usize = 7 << 14;

/// The default has expired.
#[derive(Clone, Copy, Default)]
struct Bound {
    session: SessionId,
    min_next_sequence: u64,
    expires_at_ms: MonotonicMs,
}

/// When a sender's last externals that could skip no number arrived.
struct OrderedSender {
    session: SessionId,
    arrived_ms: MonotonicMs,
    /// That of any other session. A copy that inherited its bound at a gateway has one of its own.
    other_arrived_ms: Option<MonotonicMs>,
}

impl OrderedSender {
    fn get_foreign_arrival_ms(&self, session: SessionId) -> Option<MonotonicMs> {
        match self.session == session {
            true => self.other_arrived_ms,
            false => Some(self.arrived_ms),
        }
    }
}

/// The bounds of two sessions for each external that is in no final block, by the first bytes of its id.
#[derive(Default)]
pub(super) struct SequenceBounds {
    bounds: HashMap<u64, [Bound; 2]>,
    next_sweep_ms: MonotonicMs,
    ordered_senders: HashMap<Address, OrderedSender>,
    next_sender_sweep_ms: MonotonicMs,
}

fn get_key(id: &Hash) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

impl SequenceBounds {
    /// Records the bound of `candidate`. Only the session that stated a bound can lower it, or one
    /// that has stated it again after that session closed.
    #[inline]
    pub fn record_bound<X>(
        &mut self,
        now_ms: MonotonicMs,
        candidate: &Candidate<X>,
        is_open: impl Fn(SessionId) -> bool,
    ) {
        let (key, min_next_sequence) =
            (get_key(&candidate.summary.id), candidate.min_next_sequence);
        if !candidate.summary.allows_gaps
            || (min_next_sequence == 0 && !self.bounds.contains_key(&key))
        {
            return;
        }
        if now_ms >= self.next_sweep_ms {
            self.next_sweep_ms = now_ms + BOUND_LIFETIME_MS;
            (self.bounds)
                .retain(|_, bounds| bounds.iter().any(|bound| now_ms < bound.expires_at_ms));
        }
        if self.bounds.len() >= MAX_BOUND_COUNT {
            self.evict_largest_sessions();
        }
        let (session, bounds) = (
            candidate.submission.session,
            self.bounds.entry(key).or_default(),
        );
        for bound in bounds.iter_mut() {
            if bound.session == session
                || now_ms >= bound.expires_at_ms
                || (bound.min_next_sequence <= min_next_sequence && !is_open(bound.session))
            {
                *bound = Bound::default();
            }
        }
        let lowest =
            &mut bounds[usize::from(bounds[1].min_next_sequence < bounds[0].min_next_sequence)];
        if lowest.min_next_sequence < min_next_sequence {
            *lowest = Bound {
                session,
                min_next_sequence,
                expires_at_ms: now_ms + BOUND_LIFETIME_MS,
            };
        }
    }

    /// Frees at least a quarter of the table, so that a flood displaces its own bounds first.
    fn evict_largest_sessions(&mut self) {
        let mut counts = HashMap::<SessionId, usize>::default();
        for [first, _] in self.bounds.values() {
            *counts.entry(first.session).or_default() += 1;
        }
        let mut sessions = Vec::from_iter(counts.iter().map(|(&session, &count)| (count, session)));
        sessions.sort_unstable();
        let mut freed_count = 0;
        while freed_count < MAX_BOUND_COUNT / 4
            && let Some((count, session)) = sessions.pop()
        {
            freed_count += count;
            counts.remove(&session);
        }
        (self.bounds).retain(|_, [first, _]| counts.contains_key(&first.session));
    }

    #[inline]
    pub fn remove_bound(&mut self, id: &Hash) {
        if !self.bounds.is_empty() {
            self.bounds.remove(&get_key(id));
        }
    }

    /// The highest bound that any session has stated for the external with `id`, or 0.
    pub fn get_highest_bound(&self, id: &Hash) -> u64 {
        (self.bounds.get(&get_key(id)).into_iter().flatten())
            .fold(0, |highest, bound| bound.min_next_sequence.max(highest))
    }

    /// The bound that another session has stated for the external of `candidate`, or 0.
    #[inline]
    fn get_foreign_bound<X>(&self, now_ms: MonotonicMs, candidate: &Candidate<X>) -> u64 {
        (self
            .bounds
            .get(&get_key(&candidate.summary.id))
            .into_iter()
            .flatten())
        .filter(|bound| bound.session != candidate.submission.session)
        .filter(|bound| now_ms < bound.expires_at_ms)
        .fold(0, |highest, bound| bound.min_next_sequence.max(highest))
    }

    /// Records the sender of `candidate`, whose signature is valid, if its bound excludes any gap.
    #[inline]
    pub fn record_sender<X>(&mut self, candidate: &Candidate<X>) {
        let (summary, now_ms) = (&candidate.summary, candidate.arrived_ms);
        if !summary.allows_gaps || candidate.min_next_sequence < summary.sequence.max(1) {
            return;
        }
        if now_ms >= self.next_sender_sweep_ms {
            self.next_sender_sweep_ms = now_ms + ORDERED_SENDER_WAIT_MS;
            (self.ordered_senders)
                .retain(|_, sender| now_ms < sender.arrived_ms + ORDERED_SENDER_WAIT_MS);
        }
        if self.ordered_senders.len() < MAX_ORDERED_SENDER_COUNT
            || self.ordered_senders.contains_key(&summary.sender)
        {
            let (session, previous) = (
                candidate.submission.session,
                self.ordered_senders.get(&summary.sender),
            );
            let sender = OrderedSender {
                session,
                arrived_ms: now_ms,
                other_arrived_ms: previous
                    .and_then(|sender| sender.get_foreign_arrival_ms(session)),
            };
            self.ordered_senders.insert(summary.sender, sender);
        }
    }

    /// The time from which the wait of `candidate` for a gap counts. It is its arrival, unless it may
    /// be a copy from an ordered stream that is cut off.
    #[inline]
    pub fn get_wait_start_ms<X>(&self, candidate: &Candidate<X>) -> MonotonicMs {
        let (summary, arrived_ms) = (&candidate.summary, candidate.arrived_ms);
        (self.ordered_senders.get(&summary.sender))
            .and_then(|sender| sender.get_foreign_arrival_ms(candidate.submission.session))
            .filter(|_| summary.allows_gaps && candidate.min_next_sequence == 0)
            .map_or(arrived_ms, |ordered_ms| {
                arrived_ms.max(arrived_ms.min(ordered_ms) + ORDERED_SENDER_WAIT_MS)
            })
    }

    /// Whether `candidate` may skip the sequence numbers from `next_sequence` to its own.
    #[inline]
    pub fn may_skip_from<X>(&self, candidate: &Candidate<X>, next_sequence: u64) -> bool {
        candidate.summary.allows_gaps
            && next_sequence >= candidate.min_next_sequence
            && next_sequence >= self.get_foreign_bound(candidate.arrived_ms, candidate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mempool::candidate::create_candidate;

    fn create_copy(sequence: u64, session: SessionId, min_next_sequence: u64) -> Candidate<u64> {
        Candidate {
            min_next_sequence,
            ..create_candidate(1, sequence, session, 0)
        }
    }

    #[test]
    fn only_its_session_or_its_expiry_lowers_a_bound() {
        let mut bounds = SequenceBounds::default();
        let mut may_skip_after = |session, min_next_sequence, time_ms| {
            let arrived_ms = MonotonicMs::from_origin(time_ms);
            bounds.record_bound(
                arrived_ms,
                &create_copy(9, session, min_next_sequence),
                |session| session != 3,
            );
            let copy = Candidate {
                arrived_ms,
                ..create_copy(9, 99, 0)
            };
            bounds.may_skip_from(&copy, 3)
        };
        assert!(!may_skip_after(1, 9, 0));
        assert!(!may_skip_after(2, 0, 0) && !may_skip_after(2, 3, 0));
        assert!(may_skip_after(1, 0, 0));
        // A copy that inherited the bound at a gateway, before or after the original, cannot remove it.
        for sessions in [[1, 2], [2, 1]] {
            assert!(
                sessions
                    .iter()
                    .all(|&session| !may_skip_after(session, 9, 0))
            );
            assert!(!may_skip_after(2, 0, 0) && may_skip_after(1, 0, 0));
        }
        // A stream that has reconnected takes over the bound of its closed session 3.
        assert!(!may_skip_after(3, 9, 0) && !may_skip_after(2, 9, 0));
        assert!(may_skip_after(2, 3, 0));
        assert!(!may_skip_after(1, 9, 0) && !may_skip_after(2, 0, BOUND_LIFETIME_MS - 1));
        assert!(may_skip_after(2, 0, BOUND_LIFETIME_MS));
    }

    #[test]
    fn copy_with_an_inherited_bound_does_not_exempt_its_session_from_the_wait() {
        let mut bounds = SequenceBounds::default();
        bounds.record_sender(&create_copy(5, 1, 5));
        assert_eq!(
            bounds.get_wait_start_ms(&create_copy(9, 1, 0)),
            MonotonicMs::ZERO
        );
        bounds.record_sender(&create_copy(5, 2, 5));
        bounds.record_sender(&create_copy(6, 2, 6));
        let expected = MonotonicMs::from_origin(ORDERED_SENDER_WAIT_MS);
        assert_eq!(bounds.get_wait_start_ms(&create_copy(9, 2, 0)), expected);
    }

    #[test]
    fn flood_does_not_displace_the_bound_of_another_session() {
        let mut bounds = SequenceBounds::default();
        bounds.record_bound(MonotonicMs::ZERO, &create_copy(9, 1, 9), |_| true);
        for sequence in 10..10 + 2 * MAX_BOUND_COUNT as u64 {
            bounds.record_bound(MonotonicMs::ZERO, &create_copy(sequence, 2, 1), |_| true);
        }
        assert!(bounds.bounds.len() <= MAX_BOUND_COUNT);
        assert!(!bounds.may_skip_from(&create_copy(9, 3, 0), 0));
    }
}
