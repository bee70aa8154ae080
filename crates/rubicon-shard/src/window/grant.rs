//! Grants, and the one that a quorum allows.

use std::collections::BTreeMap;

use rubicon_master::compute_quorum;
use rubicon_types::{MonotonicMs, NodeId};

/// A process that has been silent for this long no longer counts: neither its grant nor its demand.
pub(super) const SILENCE_TIMEOUT_MS: u64 = 5_000;
/// A change of less than this part of a grant is not worth a message.
const TOLERANCE_DIVISOR: u32 = 8;

/// The work that one process accepts in each block of each of its shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The limit on the [total work](super::Size::total_work) of the externals.
    pub external_work: u32,
    /// The limit on the work of the inbound messages.
    pub inbound_work: u32,
}

impl Grant {
    /// No limit.
    pub const MAX: Self = Self::from_bits(u64::MAX);

    /// Decodes the form of [`Self::to_bits`].
    pub const fn from_bits(bits: u64) -> Self {
        Self {
            external_work: (bits >> 32) as u32,
            inbound_work: bits as u32,
        }
    }

    /// Whether both limits are within an eighth of those of `other`.
    pub fn is_close_to(self, other: Self) -> bool {
        let is_close = |work: u32, other_work: u32| {
            work.abs_diff(other_work) <= other_work / TOLERANCE_DIVISOR
        };
        is_close(self.external_work, other.external_work)
            && is_close(self.inbound_work, other.inbound_work)
    }

    /// The form in messages: `external_work` in the upper half, `inbound_work` in the lower.
    pub fn to_bits(self) -> u64 {
        u64::from(self.external_work) << 32 | u64::from(self.inbound_work)
    }
}

/// The last grant of each verifier, with the monotonic time of its arrival.
#[derive(Default)]
pub struct GrantTable(BTreeMap<NodeId, (Grant, MonotonicMs)>);

impl GrantTable {
    /// Replaces the grant of `verifier`.
    pub fn record_grant(&mut self, now_ms: MonotonicMs, verifier: NodeId, grant: Grant) {
        self.0.insert(verifier, (grant, now_ms));
    }

    /// The highest grant that a quorum of `members` allows. Silent members do not count toward it,
    /// so if too few are left, all of those must allow it.
    pub fn get_quorum_grant(&self, now_ms: MonotonicMs, members: &[NodeId]) -> Grant {
        let select_work = |get_work: fn(&Grant) -> u32| {
            let mut works: Vec<u32> = (members.iter())
                .filter_map(|verifier| self.0.get(verifier))
                .filter(|(_, received_at_ms)| now_ms < *received_at_ms + SILENCE_TIMEOUT_MS)
                .map(|(grant, _)| get_work(grant))
                .collect();
            works.sort_unstable();
            let index = works.len().saturating_sub(compute_quorum(members.len()));
            works.get(index).copied().unwrap_or(u32::MAX)
        };
        Grant {
            external_work: select_work(|grant| grant.external_work),
            inbound_work: select_work(|grant| grant.inbound_work),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_low_grant_binds_only_when_the_quorum_needs_its_verifier() {
        let mut table = GrantTable::default();
        assert_eq!(
            table.get_quorum_grant(MonotonicMs::ZERO, &[0, 1, 2, 3].map(NodeId)),
            Grant::MAX
        );
        for (verifier, work, at_ms) in
            [(0, 10, 1), (1, 200, 1), (2, 300, 1), (3, 400, 0), (9, 0, 1)]
        {
            table.record_grant(
                MonotonicMs::ZERO + at_ms,
                NodeId(verifier),
                Grant::from_bits(work << 32),
            );
        }
        let works = [1, SILENCE_TIMEOUT_MS].map(|now_ms| {
            table
                .get_quorum_grant(MonotonicMs::ZERO + now_ms, &[0, 1, 2, 3].map(NodeId))
                .external_work
        });
        assert_eq!(works, [200, 10]);
    }

    #[test]
    fn external_work_is_the_upper_half() {
        let grant = Grant {
            external_work: 1,
            inbound_work: 2,
        };
        assert_eq!(grant.to_bits(), 0x1_0000_0002);
        assert_eq!(Grant::from_bits(grant.to_bits()), grant);
    }
}
