//! One source shard's share of what congested destinations still admit.

use std::collections::BTreeMap;

use rubicon_types::{Address, TICK_MS};

use crate::{
    Congested, Congestion,
    congestion::{Backlog, Restriction},
};

/// How far ahead of its rate a backlog's admission may run.
const BURST_US: u64 = TICK_MS * 1000 / 4;

/// Paces transfers to each backlog at its published `admit_count` per tick, divided evenly among
/// the source shards. One instance serves one source shard, across master states.
#[derive(Clone, Debug, Default)]
pub struct Throttle {
    /// For each backlog, the time until which the admitted transfers have used up its rate.
    busy_until_us: BTreeMap<Backlog, u64>,
    pruned_at_ms: u64,
}

impl Throttle {
    /// Fails if a payment to all of `destinations` would be refused now. It charges nothing.
    pub fn check_payment(
        &self,
        congestion: &Congestion,
        destinations: impl IntoIterator<Item = Address>,
        now_ms: u64,
    ) -> Result<(), Congested> {
        let limit_us = now_ms.saturating_mul(1000).saturating_add(BURST_US);
        let is_exhausted = |restriction: &&Restriction| {
            let busy_until_us = self.busy_until_us.get(&restriction.backlog);
            restriction.admit_count == 0
                || busy_until_us.is_some_and(|&time_us| time_us >= limit_us)
        };
        let mut restrictions = destinations
            .into_iter()
            .flat_map(|destination| congestion.list_restrictions(&destination));
        restrictions
            .find(is_exhausted)
            .map_or(Ok(()), |restriction| Err(restriction.reason.into()))
    }

    /// Admits a payment to all of `destinations` and charges for it, or refuses it and charges
    /// nothing. Call it last, for a payment that has passed every other check.
    pub fn admit_payment(
        &mut self,
        congestion: &Congestion,
        destinations: impl IntoIterator<Item = Address>,
        now_ms: u64,
    ) -> Result<(), Congested> {
        let mut charges: Vec<&Restriction> = Vec::new();
        for destination in destinations {
            self.check_payment(congestion, [destination], now_ms)?;
            charges.extend(congestion.list_restrictions(&destination));
        }
        let now_us = now_ms.saturating_mul(1000);
        for restriction in charges {
            // Each source shard may send at least one transfer per tick.
            let allowance = restriction
                .admit_count
                .div_ceil(congestion.shard_count().into());
            let cost_us = (TICK_MS * 1000).div_ceil(allowance.into());
            let busy_until_us = self.busy_until_us.entry(restriction.backlog).or_default();
            *busy_until_us = now_us.max(*busy_until_us).saturating_add(cost_us);
        }
        if now_ms.abs_diff(self.pruned_at_ms) >= TICK_MS {
            self.pruned_at_ms = now_ms;
            self.busy_until_us
                .retain(|_, busy_until_us| *busy_until_us > now_us);
        }
        Ok(())
    }
}
