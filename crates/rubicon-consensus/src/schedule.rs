//! Which validator leads which view.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_master::VoteSubject;
use rubicon_types::Hash;

/// The number of views, from the current one, for which a process keeps messages.
const VIEW_WINDOW: u64 = 32;
/// See [`Schedule::list_statement_recipients`].
const NEAR_VIEW_COUNT: u64 = 4;
const DISTANT_VIEW_STEP: u64 = 8;

/// The lowest view whose messages a process in `view` drops. This bounds what a faulty peer can
/// make it hold.
pub(crate) fn compute_window_end(view: u64) -> u64 {
    view.saturating_add(VIEW_WINDOW)
}

/// The view that a validator enters with a certificate for `subject`.
pub(crate) fn compute_entered_view(subject: &VoteSubject) -> u64 {
    subject.view().saturating_add(1)
}

/// A rotation through all validators, shuffled so that neighbouring indexes, which tend to share
/// a host, rarely lead consecutive views.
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

    pub fn get_leader(&self, view: u64) -> u16 {
        self.0[(view.saturating_sub(1) % self.0.len() as u64) as usize]
    }

    /// The recipients of a statement that is repeated each tick, after a head in `view`: the next leaders,
    /// and some later ones. Those hold the statements long enough to end an epoch in any case.
    pub fn list_statement_recipients(&self, view: u64) -> BTreeSet<u16> {
        let views = (view + 1..compute_window_end(view))
            .filter(|later| later - view <= NEAR_VIEW_COUNT || later % DISTANT_VIEW_STEP == 0);
        views.map(|view| self.get_leader(view)).collect()
    }

    /// Every validator once, in the order in which they lead the views after `view`.
    pub fn list_next_leaders(&self, view: u64) -> impl Iterator<Item = u16> {
        (1..=self.0.len() as u64).map(move |offset| self.get_leader(view.saturating_add(offset)))
    }
}
