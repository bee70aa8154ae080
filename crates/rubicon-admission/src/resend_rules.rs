//! Keeps a resend after a recovery from executing both a void payment and its replacement.

use std::{collections::BTreeMap, ops::RangeInclusive};

use rubicon_engine::ExternalSummary;
use rubicon_shard::mempool::Rejection;
use rubicon_types::{Hash, ResendRule, SenderFilter};

use crate::refusal::{DROPPED, Refusal};

/// The restrictions of the chain's recoveries.
#[derive(Default)]
pub(crate) struct ResendRules {
    /// By shortened id.
    externals: BTreeMap<u64, DroppedExternal>,
    /// They cover the dropped externals that have no [`ResendRule`] for lack of space.
    refused_expiries: Vec<(Vec<RangeInclusive<u64>>, SenderFilter)>,
}

#[derive(Default)]
struct DroppedExternal {
    /// Known once the external has been resent to this owner.
    id: Option<Hash>,
    /// One per rule.
    predecessor_ids: Vec<Option<u64>>,
}

impl ResendRules {
    pub fn new(
        rules: impl IntoIterator<Item = ResendRule>,
        refused_expiries: Vec<(Vec<RangeInclusive<u64>>, SenderFilter)>,
    ) -> Self {
        let mut externals = BTreeMap::<_, DroppedExternal>::new();
        for rule in rules {
            let predecessor_id = rule.predecessor_id.map(u64::from);
            (externals.entry(rule.id).or_default().predecessor_ids).push(predecessor_id);
            if let Some(id) = predecessor_id {
                externals.entry(id).or_default();
            }
        }
        Self {
            externals,
            refused_expiries,
        }
    }

    /// The refusal of `summary`, if a rule forbids it. `next_sequence` is its sender's in the final
    /// state, and `is_accepted` says whether an external is in the mempool or has run.
    pub fn check_external(
        &mut self,
        summary: &ExternalSummary,
        next_sequence: u64,
        is_accepted: impl Fn(&Hash) -> bool,
    ) -> Option<Refusal> {
        if self.refused_expiries.iter().any(|(ranges, filter)| {
            (ranges.iter()).any(|range| range.contains(&summary.expires_at_ms))
                && filter.contains_external(&summary.sender, &summary.id)
        }) {
            return Some(DROPPED);
        }
        let short_id = ResendRule::shorten_id(&summary.id);
        self.externals.get_mut(&short_id)?.id = Some(summary.id);
        (self.externals[&short_id].predecessor_ids.iter()).find_map(|predecessor_id| {
            match predecessor_id {
                Some(id) if self.externals[id].id.as_ref().is_some_and(&is_accepted) => None,
                Some(_) if summary.sequence > next_sequence => Some(Rejection::SequenceGap.into()),
                _ => Some(DROPPED),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use super::*;
    use crate::test_payments::{create_payment, summarize_payment};

    #[test]
    fn dropped_payment_runs_only_after_its_own_predecessor() {
        let [first, second, failed, other] =
            [0, 1, 2, 3].map(|sequence| summarize_payment(&create_payment(1, sequence)));
        let create_rule = |summary: &ExternalSummary, predecessor_id| ResendRule {
            id: ResendRule::shorten_id(&summary.id),
            predecessor_id: NonZeroU64::new(predecessor_id),
        };
        let mut filter = SenderFilter::new(1, [other.sender]);
        filter.set_ids(1, [other.id]);
        let mut rules = ResendRules::new(
            [
                create_rule(&second, ResendRule::shorten_id(&first.id)),
                create_rule(&failed, 0),
            ],
            vec![(vec![5..=7], filter)],
        );
        let gap = Some(Rejection::SequenceGap.into());
        assert_eq!(rules.check_external(&second, 0, |_| false), gap);
        assert_eq!(rules.check_external(&first, 0, |_| false), None);
        assert_eq!(rules.check_external(&second, 0, |id| *id == first.id), None);
        assert_eq!(rules.check_external(&second, 1, |_| false), Some(DROPPED));
        assert_eq!(rules.check_external(&failed, 2, |_| true), Some(DROPPED));
        assert_eq!(rules.check_external(&other, 3, |_| false), None);
        let refusals = [4, 5, 7, 8].map(|expires_at_ms| {
            let summary = ExternalSummary {
                expires_at_ms,
                ..other
            };
            rules.check_external(&summary, 3, |_| false)
        });
        assert_eq!(refusals, [None, Some(DROPPED), Some(DROPPED), None]);
        let uninvolved = ExternalSummary {
            expires_at_ms: 5,
            ..summarize_payment(&create_payment(2, 0))
        };
        assert_eq!(rules.check_external(&uninvolved, 0, |_| false), None);
        let new_payment = ExternalSummary {
            expires_at_ms: 5,
            ..summarize_payment(&create_payment(1, 4))
        };
        assert_eq!(rules.check_external(&new_payment, 4, |_| false), None);
    }
}
