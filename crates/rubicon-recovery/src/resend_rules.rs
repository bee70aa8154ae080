//! Selects the dropped externals whose resend could pay twice.
//!
//! A sender replaces a failed or superseded payment with one that has a higher sequence number. A
//! failed one is known, and may never run. A superseded one is in no block, so the dropped payments
//! that can be its replacement may run only after the same predecessor as before.

use std::{cmp::Reverse, collections::BTreeMap, num::NonZeroU64};

use rubicon_engine::{ExternalSummary, OutcomeClass};
use rubicon_types::{EpochStart, MAX_DROPPED_BLOCKS, ResendRule};

/// An external of a dropped block.
pub(crate) struct DroppedExternal {
    pub summary: ExternalSummary,
    /// Its result in that block.
    pub class: OutcomeClass,
    /// The next number of its sequence counter in the restored state.
    pub next_sequence: u64,
}

/// Adds the rules for the `externals` that have not expired at `parent_time_ms`, the earliest chain time
/// after the recovery. If not all fit, it returns the latest expiry of those without a rule.
pub(crate) fn add_resend_rules(
    start: &mut EpochStart,
    externals: Vec<DroppedExternal>,
    parent_time_ms: u64,
) -> Option<u64> {
    let mut rules = list_rules(externals);
    rules.retain(|(expires_at_ms, _)| *expires_at_ms >= parent_time_ms);
    rules.sort_by_key(|&(expires_at_ms, rule)| (Reverse(expires_at_ms), rule));
    let capacity = MAX_DROPPED_BLOCKS - start.dropped_blocks.len();
    start.set_resend_rules(rules.iter().take(capacity).map(|(_, rule)| *rule));
    rules.get(capacity).map(|(expires_at_ms, _)| *expires_at_ms)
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
    use rubicon_types::{Address, Hash};

    use super::*;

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
