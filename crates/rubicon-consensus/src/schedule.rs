//! Which validator leads which view.

use std::sync::Arc;

use rubicon_master::VoteSubject;
use rubicon_types::Hash;

/// The number of consecutive views under one leader: 6 to 20 s at three to one blocks per tick.
pub const TERM_LENGTH: u64 = 32;

/// The number of views, from the next term's start, for which a process keeps messages.
const VIEW_WINDOW: u64 = 32;

/// The first view of the term that contains `view`. Views start at 1.
pub(crate) fn compute_term_start(view: u64) -> u64 {
    view.saturating_sub(1) / TERM_LENGTH * TERM_LENGTH + 1
}

/// The first view of the term after the one that contains `view`.
pub(crate) fn compute_next_term_start(view: u64) -> u64 {
    compute_term_start(view).saturating_add(TERM_LENGTH)
}

/// The lowest view whose messages a process in `view` drops. This bounds what a faulty peer can
/// make it hold.
pub(crate) fn compute_window_end(view: u64) -> u64 {
    compute_next_term_start(view).saturating_add(VIEW_WINDOW)
}

/// The view that a validator enters with a certificate for `subject`.
pub(crate) fn compute_entered_view(subject: &VoteSubject) -> u64 {
    match subject {
        VoteSubject::Nullify(view) => compute_next_term_start(*view),
        _ => subject.view().saturating_add(1),
    }
}

/// A rotation through all validators, shuffled so that neighbouring indexes, which tend to share
/// a host, rarely lead consecutive terms.
#[derive(Clone, Debug)]
pub(crate) struct Schedule(Arc<[u16]>);

impl Schedule {
    pub fn new(epoch_id: Hash, validator_count: usize) -> Self {
        let mut order: Vec<u16> = (0..).take(validator_count).collect();
        order.sort_by_cached_key(|index| Hash::of_value("rubicon/leaders", &(epoch_id, index)));
        Self(order.into())
    }

    /// The schedule of the epoch that a reconfiguration starts after `previous_id`. It is known
    /// before the last block, whose leader therefore cannot choose it.
    pub fn for_successor(previous_id: Hash, validator_count: usize) -> Self {
        Self::new(
            Hash::of_value("rubicon/next-leaders", &previous_id),
            validator_count,
        )
    }

    pub fn validator_count(&self) -> usize {
        self.0.len()
    }

    pub fn get_leader(&self, view: u64) -> u16 {
        let term = view.saturating_sub(1) / TERM_LENGTH;
        self.0[(term % self.0.len() as u64) as usize]
    }

    /// Every validator once, in the order in which they lead the terms after that of `view`.
    pub fn list_next_leaders(&self, view: u64) -> impl Iterator<Item = u16> {
        (1..=self.0.len() as u64)
            .map(move |offset| self.get_leader(view.saturating_add(offset * TERM_LENGTH)))
    }
}
