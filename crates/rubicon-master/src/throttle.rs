//! One source shard's share of what congested destinations still admit.

use std::collections::BTreeMap;

use rubicon_types::{Address, TICK_MS};

use crate::{Congested, Congestion, congestion::Backlog};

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
    /// Admits a payment to all of `destinations` and charges for it, or refuses it and charges
    /// nothing. Call it last, for a payment that has passed every other check.
    pub fn admit_payment(
        &mut self,
        congestion: &Congestion,
        destinations: impl IntoIterator<Item = Address>,
        now_ms: u64,
    ) -> Result<(), Congested> {
        let now_us = now_ms.saturating_mul(1000);
        let mut charges = Vec::new();
        for destination in destinations {
            for restriction in congestion.list_restrictions(&destination) {
                let busy_until_us = self
                    .busy_until_us
                    .get(&restriction.backlog)
                    .copied()
                    .unwrap_or(0);
                if restriction.admit_count == 0 || busy_until_us.saturating_sub(now_us) >= BURST_US
                {
                    return Err(restriction.reason.into());
                }
                charges.push(restriction);
            }
        }
        for restriction in charges {
            let rate_divisor = TICK_MS * 1000 * u64::from(congestion.shard_count());
            let cost_us = rate_divisor
                .div_ceil(restriction.admit_count.into())
                .min(TICK_MS * 1000);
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
