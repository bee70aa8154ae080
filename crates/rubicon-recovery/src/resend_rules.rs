//! Selects the dropped externals whose resend could pay twice.
//!
//! A sender replaces a failed or superseded payment with one that has a higher sequence number. A
//! failed one is known, and may never run. A superseded one is in no block, so the dropped payments
//! that can be its replacement may run only after the same predecessor as before.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    ops::RangeInclusive,
};

use rubicon_engine::{ExternalSummary, OutcomeClass};
use rubicon_types::{EpochStart, MAX_START_ENTRIES, ResendRule, SenderFilter};

/// The maximum number of expiry ranges that replace the rules which do not fit.
pub(crate) const MAX_REFUSED_RANGES: usize = 64;
/// With 5,000 senders or ids, a filter also contains about 1% of the others.
const MAX_FILTER_WORDS: usize = 1024;

/// An external of a dropped block.
pub(crate) struct DroppedExternal {
    pub summary: ExternalSummary,
    /// Its result in that block.
    pub class: OutcomeClass,
    /// The next number of its sequence counter in the restored state.
    pub next_sequence: u64,
}

/// Adds the rules for the `externals` that have not expired at `parent_time_ms`, the earliest chain time
/// after the recovery. If not all fit, it refuses the others by sender, id and expiry time.
pub(crate) fn add_resend_rules(
    start: &mut EpochStart,
    externals: Vec<DroppedExternal>,
    parent_time_ms: u64,
) {
    let summaries = Vec::from_iter(externals.iter().map(|external| external.summary));
    let mut rules = list_rules(externals);
    rules.retain(|(expires_at_ms, _)| *expires_at_ms >= parent_time_ms);
    rules.sort_by_key(|&(expires_at_ms, rule)| (Reverse(expires_at_ms), rule));
    let capacity = MAX_START_ENTRIES - MAX_REFUSED_RANGES - start.count_entries();
    let (mut sender_word_count, mut id_word_count) = (0, 0);
    if rules.len() > capacity {
        let sender_count =
            BTreeSet::from_iter(summaries.iter().map(|summary| summary.sender)).len();
        sender_word_count = capacity.min(MAX_FILTER_WORDS).min(sender_count);
        id_word_count = (capacity - sender_word_count).min(MAX_FILTER_WORDS);
    }
    let rule_count = capacity - sender_word_count - id_word_count;
    let (listed, excess) = rules.split_at(rule_count.min(rules.len()));
    let excess_ids = BTreeSet::from_iter(excess.iter().map(|(_, rule)| rule.id));
    let refused = (summaries.iter())
        .filter(|summary| excess_ids.contains(&ResendRule::shorten_id(&summary.id)));
    let mut filter = SenderFilter::new(
        sender_word_count,
        refused.clone().map(|summary| summary.sender),
    );
    filter.set_ids(id_word_count, refused.map(|summary| summary.id));
    start.recovery.sender_filter = filter;
    start.recovery.resend_rules = listed.iter().map(|(_, rule)| *rule).collect();
    let times_ms = excess.iter().rev().map(|(expires_at_ms, _)| *expires_at_ms);
    start.recovery.refused_expiries = cover_times(times_ms.collect())
        .into_iter()
        .map(RangeInclusive::into_inner)
        .collect();
}

/// The ranges that contain the ascending `times_ms`, and the fewest other times.
fn cover_times(mut times_ms: Vec<u64>) -> Vec<RangeInclusive<u64>> {
    times_ms.dedup();
    let mut gaps = Vec::from_iter(times_ms.windows(2));
    gaps.sort_by_key(|pair| Reverse(pair[1] - pair[0]));
    gaps.truncate(MAX_REFUSED_RANGES - 1);
    gaps.sort();
    let first_times = (times_ms.first().into_iter()).chain(gaps.iter().map(|pair| &pair[1]));
    let last_times = gaps.iter().map(|pair| &pair[0]).chain(times_ms.last());
    (first_times.zip(last_times))
        .map(|(first, last)| *first..=*last)
        .collect()
}

/// Each rule, with the expiry of its external.
fn list_rules(mut externals: Vec<DroppedExternal>) -> Vec<(u64, ResendRule)> {
    externals.retain(|external| external.class != OutcomeClass::Skipped);
    externals.sort_by_key(|DroppedExternal { summary, .. }| (summary.sender, summary.sequence));
    let mut rules = Vec::new();
    for externals in externals.chunk_by(|left, right| left.summary.sender == right.summary.sender) {
        // The id that may use each sequence number again. Two branches can disagree on it.
        let mut allowed_ids = BTreeMap::new();
        for DroppedExternal {
            summary,
            class,
            next_sequence,
        } in externals
        {
            let id = ResendRule::shorten_id(&summary.id);
            // Otherwise it skipped numbers, or its predecessors are lost, or the kept branch has others.
            let is_first = [externals[0].summary.sequence, *next_sequence] == [summary.sequence; 2];
            let predecessor_id = (summary.sequence.checked_sub(1))
                .and_then(|sequence| *allowed_ids.get(&sequence)?)
                .filter(|_| *class == OutcomeClass::Succeeded);
            let is_free = is_first && *class == OutcomeClass::Succeeded;
            if !is_free {
                rules.push((summary.expires_at_ms, ResendRule { id, predecessor_id }));
            }
            let allowed_id = NonZeroU64::new(id).filter(|_| is_free || predecessor_id.is_some());
            (allowed_ids.entry(summary.sequence).or_insert(allowed_id))
                .take_if(|known| Some(*known) != allowed_id);
        }
    }
    rules
}

#[cfg(test)]
mod tests {
    use rubicon_types::{Address, EpochConfig, Hash, StartReason};

    use super::*;

    fn create_start(summaries: &[ExternalSummary]) -> EpochStart {
        let externals = summaries.iter().map(|summary| DroppedExternal {
            summary: *summary,
            class: OutcomeClass::Failed,
            next_sequence: 0,
        });
        let mut start = EpochStart {
            previous_id: Hash::ZERO,
            reason: StartReason::Recovery,
            config: EpochConfig::new(1).into(),
            parent_height: 1,
            parent_hash: Hash::ZERO,
            dropped_blocks: Vec::new(),
            recovery: Default::default(),
            upgrade: None,
        };
        add_resend_rules(&mut start, externals.collect(), 0);
        start
    }

    /// How many of 1,000 new payments are refused to a sender of whom `dropped_count` with that expiry were dropped.
    fn count_false_refusals(dropped_count: u64) -> usize {
        let create_summary = |index: u64| ExternalSummary {
            id: Hash::of(&index.to_le_bytes()),
            sender: Address([1; 32]),
            sequence: index,
            allows_gaps: false,
            expires_at_ms: 1,
        };
        let start = create_start(&Vec::from_iter((0..dropped_count).map(create_summary)));
        assert!(start.recovery.iter_refused_expiries().eq([1..=1]));
        let filter = start.recovery.sender_filter.clone();
        ((dropped_count..dropped_count + 1_000).map(create_summary))
            .filter(|summary| filter.contains_external(&summary.sender, &summary.id))
            .count()
    }

    #[test]
    fn new_payments_of_a_sender_with_dropped_ones_are_rarely_refused() {
        assert!(count_false_refusals(6_000) <= 10);
    }

    /// Expected failures for `docs/known-issues.md`.
    mod known_issues {
        /// branches-2: the start has too few bits to tell that many ids from new ones.
        #[test]
        #[should_panic(expected = "new payments are refused as dropped")]
        fn no_new_payment_is_refused_after_a_large_loss() {
            let count = super::count_false_refusals(50_000);
            assert!(count == 0, "{count} new payments are refused as dropped");
        }
    }

    #[test]
    fn every_failure_is_restricted_although_the_rules_do_not_fit() {
        const DAY_MS: u64 = 86_400_000;
        let create_sender = |index: u64| Address(Hash::of(&index.to_be_bytes()).0);
        // Half expire within 5 s, and half a day later.
        let summaries = Vec::from_iter((0..10_000).map(|index: u64| ExternalSummary {
            id: Hash::of(&index.to_le_bytes()),
            sender: create_sender(index % 2_000),
            sequence: index,
            allows_gaps: false,
            expires_at_ms: index % 2 * DAY_MS + index / 2,
        }));
        let start = create_start(&summaries);
        assert!(start.count_entries() <= MAX_START_ENTRIES);
        let rules = BTreeMap::from_iter(
            start
                .recovery
                .resend_rules
                .iter()
                .copied()
                .map(|rule| (rule.id, rule)),
        );
        let filter = start.recovery.sender_filter.clone();
        let others = (2_000..3_000).map(create_sender);
        assert!(
            others
                .filter(|sender| filter.contains_sender(sender))
                .count()
                <= 5
        );
        let is_refused = |time_ms| {
            (start.recovery.iter_refused_expiries()).any(|range| range.contains(&time_ms))
        };
        assert!(summaries.iter().all(|summary| {
            rules.contains_key(&ResendRule::shorten_id(&summary.id))
                || (is_refused(summary.expires_at_ms)
                    && filter.contains_external(&summary.sender, &summary.id))
        }));
        assert_eq!(
            [5_000, DAY_MS - 1, DAY_MS + 4_999].map(is_refused),
            [false; 3]
        );
    }

    #[test]
    fn rules_cover_every_failure_and_possible_replacement() {
        use OutcomeClass::{Failed, Skipped, Succeeded};
        // The id, sender, sequence, allows_gaps and outcome; then the expected predecessor, or 0 for none.
        let cases = [
            (1, 1, 5, false, Succeeded, None),
            (2, 1, 6, false, Succeeded, Some(1)),
            (3, 1, 6, false, Skipped, None),
            (4, 1, 7, true, Succeeded, Some(2)),
            (5, 1, 8, false, Failed, Some(0)),
            (6, 1, 9, false, Succeeded, Some(0)),
            (7, 2, 3, true, Succeeded, Some(0)),
            (8, 3, 0, false, Succeeded, None),
            (9, 3, 0, false, Succeeded, None),
            (10, 3, 1, false, Succeeded, Some(0)),
            (11, 4, 4, true, Succeeded, None),
            (12, 4, 5, true, Succeeded, Some(11)),
            (13, 5, 2, false, Succeeded, Some(0)),
        ];
        let shorten_id = |id| ResendRule::shorten_id(&Hash([id; 32]));
        let externals = cases.map(|(id, sender, sequence, allows_gaps, class, _)| {
            let summary = ExternalSummary {
                id: Hash([id; 32]),
                sender: Address([sender; 32]),
                sequence,
                allows_gaps,
                expires_at_ms: 1,
            };
            let next_sequence = [0, 5, 1, 0, 4, 1][usize::from(sender)];
            DroppedExternal {
                summary,
                class,
                next_sequence,
            }
        });
        let expected = cases.iter().filter_map(|case| {
            let (id, predecessor_id) = (shorten_id(case.0), NonZeroU64::new(shorten_id(case.5?)));
            Some((1, ResendRule { id, predecessor_id }))
        });
        assert_eq!(list_rules(externals.into()), Vec::from_iter(expected));
    }
}
