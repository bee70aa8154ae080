//! Which validator leads which view.

use std::{collections::BTreeSet, sync::Arc};

use rubicon_master::{Exclusions, VoteSubject, WINDOW_VIEW_COUNT};
use rubicon_types::Hash;

/// The number of views, from the current one, for which a process keeps messages.
const VIEW_WINDOW: u64 = 32;
/// See [`Schedule::list_statement_recipients`].
const NEAR_VIEW_COUNT: u64 = 4;
const DISTANT_VIEW_STEP: u64 = 8;
/// At most a third of the validators are excluded, so one view in 3^16 needs more.
const MAX_SUBSTITUTE_DRAWS: u64 = 16;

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
///
/// A view of an excluded validator goes to a substitute, and no other view changes. So a process whose
/// head lacks the last update still knows most leaders.
#[derive(Clone, Debug)]
pub(crate) struct Schedule {
    order: Arc<[u16]>,
    pub exclusions: Exclusions,
}

impl Schedule {
    pub fn new(epoch_id: Hash, validator_count: usize) -> Self {
        let mut order: Vec<u16> = (0..).take(validator_count).collect();
        order.sort_by_cached_key(|index| Hash::of_value("rubicon/leaders", &(epoch_id, index)));
        Self {
            order: order.into(),
            exclusions: Exclusions::default(),
        }
    }

    /// The schedule of the epoch that a reconfiguration starts after `previous_id`. It is known
    /// before the last block, whose leader therefore cannot choose it.
    pub fn for_successor(previous_id: Hash, validator_count: usize) -> Self {
        Self::new(
            Hash::of_value("rubicon/next-leaders", &previous_id),
            validator_count,
        )
    }

    /// The same rotation with `exclusions`.
    pub fn with_exclusions(&self, exclusions: Exclusions) -> Self {
        Self {
            order: Arc::clone(&self.order),
            exclusions,
        }
    }

    pub fn get_leader(&self, view: u64) -> u16 {
        let get_validator = |number: u64| self.order[(number % self.order.len() as u64) as usize];
        let draws = (0..MAX_SUBSTITUTE_DRAWS).map(|draw| mix_bits(view.rotate_left(8) ^ draw));
        let mut candidates = ([view.saturating_sub(1)].into_iter().chain(draws))
            .map(get_validator)
            .chain(self.order.iter().copied());
        let window = view / WINDOW_VIEW_COUNT;
        (candidates.find(|&candidate| !self.exclusions.is_excluded(window, candidate)))
            .unwrap_or(self.order[0])
    }

    /// The recipients of a statement that is repeated each tick, after a head in `view`: the next leaders,
    /// and some later ones. Those hold the statements long enough to end an epoch in any case.
    pub fn list_statement_recipients(&self, view: u64) -> BTreeSet<u16> {
        let views = (view + 1..compute_window_end(view))
            .filter(|later| later - view <= NEAR_VIEW_COUNT || later % DISTANT_VIEW_STEP == 0);
        views.map(|view| self.get_leader(view)).collect()
    }

    /// Every validator once: those that lead the views after `view` in that order, and then the excluded.
    pub fn list_next_leaders(&self, view: u64) -> impl Iterator<Item = u16> {
        let mut is_listed = vec![false; self.order.len()];
        (1..=self.order.len() as u64)
            .map(move |offset| self.get_leader(view.saturating_add(offset)))
            .chain(self.order.iter().copied())
            .filter(move |&leader| !std::mem::replace(&mut is_listed[usize::from(leader)], true))
    }
}

/// The output function of SplitMix64. Routing looks up leaders at every event, so a hash would be too slow.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
