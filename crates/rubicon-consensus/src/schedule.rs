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
/// A smaller set keeps its shuffled order. It may have no valid stride, and a site that it can lose
/// has at most four validators.
const MIN_STRIDED_VALIDATOR_COUNT: usize = 16;

/// The lowest view whose messages a process in `view` drops. This bounds what a faulty peer can
/// make it hold.
pub(crate) fn compute_window_end(view: u64) -> u64 {
    view.saturating_add(VIEW_WINDOW)
}

/// The view that a validator enters with a certificate for `subject`.
pub(crate) fn compute_entered_view(subject: &VoteSubject) -> u64 {
    subject.view().saturating_add(1)
}

/// A rotation through all validators, in which those that tend to share a site or a host rarely
/// lead consecutive views. When they fail together, each such view costs a round of nullify votes.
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
            order: create_strided_order(&order).unwrap_or(order).into(),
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

/// Steps through the validator indexes by a stride that is coprime to their count, and between one and two
/// thirds of it. The first index and the stride are the first suitable values of `shuffled`.
///
/// Processes need not agree on site labels, so the order separates the two usual assignments of indexes:
///
/// - **In rotation** over any number of sites, as in a generated genesis. Any three steps include one of
///   `stride` and one of `stride - count`, which have no common divisor. So at most three consecutive
///   leaders share a site, and no two if the number of sites divides `count`.
/// - **In ranges** of up to a third of the indexes. No two consecutive leaders share one.
fn create_strided_order(shuffled: &[u16]) -> Option<Vec<u16>> {
    let count = shuffled.len();
    if count < MIN_STRIDED_VALIDATOR_COUNT {
        return None;
    }
    let stride = shuffled.iter().copied().map(usize::from).find(|&stride| {
        (count + 1..2 * count).contains(&(3 * stride)) && compute_gcd(stride, count) == 1
    })?;
    let get_index = |step| ((usize::from(shuffled[0]) + step * stride) % count) as u16;
    Some((0..count).map(get_index).collect())
}

fn compute_gcd(left: usize, right: usize) -> usize {
    match right {
        0 => left,
        _ => compute_gcd(right, left % right),
    }
}

/// The validator indexes that lead views 1 to `validator_count` of the genesis's epoch, if none is excluded.
/// The simulation uses it to place faults and sites.
pub fn list_first_leaders(chain_id: Hash, validator_count: usize) -> Vec<u16> {
    Schedule::new(chain_id, validator_count).order.to_vec()
}

/// The output function of SplitMix64. Routing looks up leaders at every event, so a hash would be too slow.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two rotations of the leaders of each of several epochs and numbers of validators.
    fn list_leader_sequences() -> impl Iterator<Item = Vec<usize>> {
        let counts = (MIN_STRIDED_VALIDATOR_COUNT..=160).chain([1_000, 1_024]);
        counts.flat_map(|count| {
            (0..8).map(move |id_byte| {
                let schedule = Schedule::new(Hash([id_byte; 32]), count);
                Vec::from_iter((1..=2 * count as u64).map(|view| schedule.get_leader(view).into()))
            })
        })
    }

    fn find_longest_run(leaders: &[usize], get_site: impl Fn(usize) -> usize) -> usize {
        let runs = leaders.chunk_by(|left, right| get_site(*left) == get_site(*right));
        runs.map(<[usize]>::len).max().unwrap()
    }

    #[test]
    fn each_validator_leads_once_per_rotation() {
        for count in (1..=160).chain([1_024, u16::MAX]) {
            let mut leaders = list_first_leaders(Hash([count as u8; 32]), count.into());
            leaders.sort_unstable();
            assert!(leaders.into_iter().eq(0..count), "{count} validators");
        }
    }

    #[test]
    fn sites_that_are_assigned_in_rotation_lead_at_most_three_consecutive_views() {
        for leaders in list_leader_sequences() {
            let count = leaders.len() / 2;
            for site_count in 2..=12 {
                let max_length = if count % site_count == 0 { 1 } else { 3 };
                let length = find_longest_run(&leaders, |index| index % site_count);
                assert!(
                    length <= max_length,
                    "one of {site_count} sites of {count} validators leads {length} consecutive views"
                );
            }
        }
    }

    #[test]
    fn sites_that_are_ranges_of_indexes_lead_no_consecutive_views() {
        for leaders in list_leader_sequences() {
            let count = leaders.len() / 2;
            let length = find_longest_run(&leaders, |index| index / (count / 3));
            assert_eq!(length, 1, "{count} validators");
        }
    }

    #[test]
    fn epoch_id_decides_the_first_leader_and_the_stride() {
        let orders = (0..=255).map(|id_byte| list_first_leaders(Hash([id_byte; 32]), 20));
        let (first_leaders, strides): (BTreeSet<_>, BTreeSet<_>) =
            (orders.map(|order| (order[0], (order[1] + 20 - order[0]) % 20))).unzip();
        assert_eq!(first_leaders.len(), 20);
        assert_eq!(strides, [7, 9, 11, 13].into());
    }
}
