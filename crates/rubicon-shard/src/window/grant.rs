//! Grants, and the one that a quorum allows.

use std::collections::BTreeMap;

use rubicon_master::compute_quorum;

/// A process that has been silent for this long no longer counts: neither its grant nor its demand.
pub(super) const SILENCE_TIMEOUT_MS: u64 = 5_000;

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

    /// The form in messages: `external_work` in the upper half, `inbound_work` in the lower.
    pub fn to_bits(self) -> u64 {
        u64::from(self.external_work) << 32 | u64::from(self.inbound_work)
    }
}

/// The last grant of each validator, with the monotonic time of its arrival.
#[derive(Default)]
pub struct GrantTable(BTreeMap<u16, (Grant, u64)>);

impl GrantTable {
    /// Replaces the grant of `validator`.
    pub fn record_grant(&mut self, now_ms: u64, validator: u16, grant: Grant) {
        self.0.insert(validator, (grant, now_ms));
    }

    /// The highest grant that a quorum of `members` allows. Silent members do not count toward it,
    /// so if too few are left, all of those must allow it.
    pub fn get_quorum_grant(&self, now_ms: u64, members: &[u16]) -> Grant {
        let select_work = |get_work: fn(&Grant) -> u32| {
            let mut works: Vec<u32> = (members.iter())
                .filter_map(|validator| self.0.get(validator))
                .filter(|(_, received_at_ms)| now_ms < received_at_ms + SILENCE_TIMEOUT_MS)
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
    fn one_low_grant_binds_only_when_the_quorum_needs_its_validator() {
        let mut table = GrantTable::default();
        assert_eq!(table.get_quorum_grant(0, &[0, 1, 2, 3]), Grant::MAX);
        for (validator, work, at_ms) in
            [(0, 10, 1), (1, 200, 1), (2, 300, 1), (3, 400, 0), (9, 0, 1)]
        {
            table.record_grant(at_ms, validator, Grant::from_bits(work << 32));
        }
        let works = [1, SILENCE_TIMEOUT_MS]
            .map(|now_ms| table.get_quorum_grant(now_ms, &[0, 1, 2, 3]).external_work);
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
